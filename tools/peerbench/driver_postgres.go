package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	json "github.com/goccy/go-json"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// postgresDriver stores all collections in one table with a btree on (collection_id, id).
// It uses prepared statements, with parameters and results in binary format.
type postgresDriver struct {
	pool              *pgxpool.Pool
	prefix, indexType string
}

func openPostgresDriver(ctx context.Context, options *driverOptions) (driver, error) {
	connection, err := pgx.Connect(ctx, options.endpoints)
	if err != nil {
		return nil, err
	}
	defer func() { _ = connection.Close(ctx) }()
	// fillfactor=80 reserves space for one row per page, which permits heap-only tuple updates.
	_, err = connection.Exec(ctx, fmt.Sprintf(`CREATE EXTENSION IF NOT EXISTS vector;
		CREATE TABLE %[1]s_collections (id int PRIMARY KEY, name text UNIQUE NOT NULL);
		CREATE TABLE %[1]s_records (collection_id int, id text COLLATE "C", embedding vector(%[2]d) STORAGE PLAIN NOT NULL,
			document text, metadata jsonb, PRIMARY KEY (collection_id, id))
			WITH (fillfactor = 80, autovacuum_vacuum_scale_factor = 0.05)`, options.prefix, dimensionCount))
	if err != nil {
		return nil, fmt.Errorf("create tables with prefix %s: %w", options.prefix, err)
	}
	var valueRows, idParameters []string
	for index := range recordsPerWrite {
		valueRows = append(valueRows, fmt.Sprintf("($1, $%d, $%d, $%d, $%d)", 4*index+2, 4*index+3, 4*index+4, 4*index+5))
		idParameters = append(idParameters, fmt.Sprintf("$%d", index+2))
	}
	table := options.prefix + "_records"
	statements := map[string]string{
		"create": "INSERT INTO " + options.prefix + "_collections VALUES ($1, $2)",
		"upsert": "INSERT INTO " + table + " VALUES " + strings.Join(valueRows, ", ") + ` ON CONFLICT (collection_id, id)
			DO UPDATE SET embedding = excluded.embedding, document = excluded.document, metadata = excluded.metadata`,
		"delete": "DELETE FROM " + table + " WHERE collection_id = $1 AND id IN (" + strings.Join(idParameters, ", ") + ")",
		"query": fmt.Sprintf(`SELECT id, document, metadata, embedding <#> $2 AS distance FROM %s
			WHERE collection_id = $1 ORDER BY distance LIMIT %d`, table, resultCount),
		"filtered_query": fmt.Sprintf(`SELECT id, document, metadata, embedding <#> $2 AS distance FROM %s
			WHERE collection_id = $1 AND metadata ->> 'kind' = $3 ORDER BY distance LIMIT %d`, table, resultCount),
	}
	config, err := pgxpool.ParseConfig(options.endpoints)
	if err != nil {
		return nil, err
	}
	config.MaxConns = int32(options.connectionCount)
	config.MinConns = config.MaxConns
	config.AfterConnect = func(ctx context.Context, connection *pgx.Conn) error {
		for name, sql := range statements {
			if _, err := connection.PgConn().Prepare(ctx, name, sql, nil); err != nil {
				return fmt.Errorf("prepare statement %s: %w", name, err)
			}
		}
		return nil
	}
	pool, err := pgxpool.NewWithConfig(context.Background(), config)
	if err != nil {
		return nil, err
	}
	return &postgresDriver{pool: pool, prefix: options.prefix, indexType: options.indexType}, nil
}

func (postgres *postgresDriver) executeStatement(ctx context.Context, name string, parameters [][]byte) (*pgconn.Result, error) {
	connection, err := postgres.pool.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer connection.Release()
	binaryFormat := []int16{1}
	result := connection.Conn().PgConn().ExecPrepared(ctx, name, parameters, binaryFormat, binaryFormat).Read()
	return result, result.Err
}

func encodeInt32(value int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(value)) }

// encodePgvector returns the pgvector binary format: uint16 dimension count, uint16 zero, float32 values.
func encodePgvector(vector []float32) []byte {
	encoded := make([]byte, 4, 4+4*len(vector))
	binary.BigEndian.PutUint16(encoded, uint16(len(vector)))
	for _, value := range vector {
		encoded = binary.BigEndian.AppendUint32(encoded, math.Float32bits(value))
	}
	return encoded
}

// encodeColumns returns id, embedding, document and metadata. Binary jsonb starts with version byte 1.
func encodeColumns(item record) [][]byte {
	metadata := fmt.Appendf([]byte{1}, `{"version":%d,"kind":%q,"score":%g}`, item.metadata.Version, item.metadata.Kind, item.metadata.Score)
	return [][]byte{[]byte(formatID(item.id)), encodePgvector(item.vector), []byte(item.document), metadata}
}

func (postgres *postgresDriver) createCollection(ctx context.Context, collectionIndex int) error {
	_, err := postgres.executeStatement(ctx, "create", [][]byte{encodeInt32(collectionIndex), fmt.Appendf(nil, "collection-%d", collectionIndex)})
	return err
}

func (postgres *postgresDriver) loadRecords(ctx context.Context, collectionIndex int, records []record) error {
	stream := append([]byte("PGCOPY\n\xff\r\n\x00"), make([]byte, 8)...)
	for _, item := range records {
		columns := append([][]byte{encodeInt32(collectionIndex)}, encodeColumns(item)...)
		stream = binary.BigEndian.AppendUint16(stream, uint16(len(columns)))
		for _, column := range columns {
			stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(column))), column...)
		}
	}
	stream = append(stream, 0xff, 0xff)
	return postgres.pool.AcquireFunc(ctx, func(connection *pgxpool.Conn) error {
		_, err := connection.Conn().PgConn().CopyFrom(ctx, bytes.NewReader(stream), "COPY "+postgres.prefix+"_records FROM STDIN (FORMAT binary)")
		return err
	})
}

func (postgres *postgresDriver) finishLoad(ctx context.Context) error {
	statements := []string{"VACUUM ANALYZE " + postgres.prefix + "_records"}
	if postgres.indexType == "hnsw" {
		statements = append(statements, "CREATE INDEX ON "+postgres.prefix+"_records USING hnsw (embedding vector_ip_ops)")
	}
	for _, sql := range append(statements, "CHECKPOINT") {
		if _, err := postgres.pool.Exec(ctx, sql); err != nil {
			return fmt.Errorf("execute %q: %w", sql, err)
		}
	}
	return nil
}

func (postgres *postgresDriver) upsertRecords(ctx context.Context, collectionIndex int, records []record) error {
	parameters := [][]byte{encodeInt32(collectionIndex)}
	for _, item := range records {
		parameters = append(parameters, encodeColumns(item)...)
	}
	_, err := postgres.executeStatement(ctx, "upsert", parameters)
	return err
}

func (postgres *postgresDriver) deleteRecords(ctx context.Context, collectionIndex int, records []record) error {
	parameters := [][]byte{encodeInt32(collectionIndex)}
	for _, item := range records {
		parameters = append(parameters, []byte(formatID(item.id)))
	}
	_, err := postgres.executeStatement(ctx, "delete", parameters)
	return err
}

func (postgres *postgresDriver) queryNearest(ctx context.Context, collectionIndex int, query nearestQuery) ([]searchHit, error) {
	statement, parameters := "query", [][]byte{encodeInt32(collectionIndex), encodePgvector(query.vector)}
	if query.kind != "" {
		statement, parameters = "filtered_query", append(parameters, []byte(query.kind))
	}
	result, err := postgres.executeStatement(ctx, statement, parameters)
	if err != nil {
		return nil, err
	}
	hits := make([]searchHit, len(result.Rows))
	for index, row := range result.Rows {
		id, err := strconv.ParseUint(string(row[0]), 10, 32)
		if err != nil {
			return nil, fmt.Errorf("collection %d: parse result id: %w", collectionIndex, err)
		}
		var metadata recordMetadata
		if err := json.Unmarshal(row[2][1:], &metadata); err != nil {
			return nil, fmt.Errorf("collection %d: parse metadata of id %d: %w", collectionIndex, id, err)
		}
		hits[index] = searchHit{uint32(id), metadata.Version, len(row[1]), metadata.Kind}
	}
	return hits, nil
}
