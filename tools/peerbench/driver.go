package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	json "github.com/goccy/go-json"
)

const requestTimeout = 60 * time.Second

// searchHit is one query result, reduced to the fields that the benchmark verifies.
type searchHit struct {
	id, version    uint32
	documentLength int
	// kind is set by the drivers that support -filter.
	kind string
}

// nearestQuery selects the resultCount records that are nearest to vector.
type nearestQuery struct {
	vector []float32
	// kind, if not empty, is the required value of the metadata key "kind".
	kind string
}

// driver adapts one database. Collections are addressed by index, 0..collectionCount-1.
type driver interface {
	createCollection(ctx context.Context, collectionIndex int) error
	// loadRecords inserts new records through the database's bulk path.
	loadRecords(ctx context.Context, collectionIndex int, records []record) error
	// finishLoad runs the maintenance that the database requires after a load.
	finishLoad(ctx context.Context) error
	upsertRecords(ctx context.Context, collectionIndex int, records []record) error
	deleteRecords(ctx context.Context, collectionIndex int, records []record) error
	// queryNearest returns the resultCount nearest records with documents and metadata.
	queryNearest(ctx context.Context, collectionIndex int, query nearestQuery) ([]searchHit, error)
}

// driverOptions holds the flags that the mixed and bulk subcommands share.
type driverOptions struct {
	name, endpoints, grpcEndpoint, token, tenant, database, indexType, prefix string
	collectionConfig                                                          string
	isRouted                                                                  bool
	connectionCount, shardKeyCount                                            int
	serverPIDs                                                                pidList
}

func (options *driverOptions) registerFlags(flags *flag.FlagSet) {
	flags.StringVar(&options.name, "driver", "", "chroma, postgres, qdrant or weaviate")
	flags.StringVar(&options.endpoints, "endpoints", "", "chroma: comma-separated base URLs; postgres: connection URL; qdrant: comma-separated gRPC host:port; weaviate: REST base URL")
	flags.StringVar(&options.grpcEndpoint, "grpc-endpoint", "", "weaviate: gRPC host:port")
	flags.StringVar(&options.token, "token", "", "chroma: x-chroma-token header value")
	flags.StringVar(&options.tenant, "tenant", "default_tenant", "chroma: tenant name")
	flags.StringVar(&options.database, "database", "default_database", "chroma: database name")
	flags.StringVar(&options.indexType, "index", "flat", "postgres, qdrant and weaviate: flat (exact scan) or hnsw (default parameters)")
	flags.StringVar(&options.prefix, "prefix", fmt.Sprintf("bench%d", time.Now().Unix()), "lowercase alphanumeric prefix of collection, table and class names")
	flags.IntVar(&options.connectionCount, "connections", 64, "maximum HTTP or PostgreSQL connections per endpoint")
	flags.BoolVar(&options.isRouted, "route", false, "chroma: follow logvec's routing table, as a load balancer does; -token must be the admin key")
	flags.IntVar(&options.shardKeyCount, "shard-keys", 0, "qdrant: number of custom shard keys (requires cluster mode); 0 shards by point id")
	flags.StringVar(&options.collectionConfig, "collection-config", "{}", "qdrant: CreateCollection fields to override, as protobuf JSON")
	flags.Var(&options.serverPIDs, "pids", "comma-separated server process ids; descendants are included")
}

func openDriver(ctx context.Context, options *driverOptions, collectionCount int) (driver, error) {
	if options.endpoints == "" {
		return nil, errors.New("-endpoints is required")
	}
	if options.indexType != "flat" && options.indexType != "hnsw" {
		return nil, fmt.Errorf("-index=%q: expected flat or hnsw", options.indexType)
	}
	if options.prefix == "" || strings.Trim(options.prefix, "abcdefghijklmnopqrstuvwxyz0123456789") != "" {
		return nil, fmt.Errorf("-prefix=%q: expected lowercase letters and digits", options.prefix)
	}
	switch options.name {
	case "chroma":
		return openChromaDriver(ctx, options, collectionCount)
	case "postgres":
		return openPostgresDriver(ctx, options)
	case "qdrant":
		return openQdrantDriver(ctx, options)
	case "weaviate":
		return openWeaviateDriver(ctx, options)
	}
	return nil, fmt.Errorf("-driver=%q: expected chroma, postgres, qdrant or weaviate", options.name)
}

func createHTTPClient(connectionCount int) *http.Client {
	return &http.Client{Timeout: requestTimeout, Transport: &http.Transport{
		MaxConnsPerHost: connectionCount, MaxIdleConnsPerHost: connectionCount,
		DisableCompression: true, WriteBufferSize: 32 << 10, ReadBufferSize: 16 << 10,
	}}
}

// sendJSON sends requestBody and decodes the reply into responseBody. Either may be nil.
// A non-empty chromaToken is sent as the x-chroma-token header.
func sendJSON(ctx context.Context, client *http.Client, method, url, chromaToken string, requestBody, responseBody any) error {
	var payload []byte
	if requestBody != nil {
		var err error
		if payload, err = json.Marshal(requestBody); err != nil {
			return fmt.Errorf("encode request for %s: %w", url, err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(payload))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if chromaToken != "" {
		request.Header.Set("x-chroma-token", chromaToken)
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("read response of %s %s: %w", method, url, err)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: status %d: %.300s", method, url, response.StatusCode, content)
	}
	if responseBody == nil {
		return nil
	}
	return json.Unmarshal(content, responseBody)
}
