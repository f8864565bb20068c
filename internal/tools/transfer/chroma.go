package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/catalog"
)

const (
	// A migration holds recordPageLength records of each side in memory, and all IDs of one collection.
	collectionPageLength, idPageLength, recordPageLength = 100, 20_000, 1000
	// maxPassCount lets a migration catch up with a few concurrent writes. Its last pass must find no difference.
	maxPassCount = 4
)

// ChromaCollection is a collection as Chroma's API describes it.
type ChromaCollection struct {
	ID, Name      string
	Dimension     int
	Metadata      jsonObject
	Configuration struct {
		HNSW, SPANN       jsonObject
		EmbeddingFunction jsonObject `json:"embedding_function"`
	} `json:"configuration_json"`
	Schema struct {
		Defaults jsonObject `json:"defaults,omitempty"`
		Keys     jsonObject `json:"keys,omitempty"`
	}
}

// ListCollections returns all collections of the database. A deletion between two pages makes a listing skip another
// collection, so it is repeated until one finds no further collection.
func (c *Client) ListCollections(ctx context.Context) (collections []ChromaCollection, _ error) {
	isListed := map[string]bool{}
	for passCount := 1; ; passCount++ {
		previousCount := len(collections)
		listed, err := c.listCollectionPages(ctx)
		for _, collection := range listed {
			if !isListed[collection.ID] {
				collections, isListed[collection.ID] = append(collections, collection), true
			}
		}
		if err != nil || len(collections) == previousCount || passCount == maxPassCount {
			return collections, err
		}
	}
}

func (c *Client) listCollectionPages(ctx context.Context) (collections []ChromaCollection, _ error) {
	for {
		var page []ChromaCollection
		path := fmt.Sprintf("?limit=%d&offset=%d", collectionPageLength, len(collections))
		response, err := c.sendFirstRequest(ctx, apiRequest{method: http.MethodGet, path: path, isRead: true})
		if err == nil {
			err = json.Unmarshal(response, &page)
		}
		if collections = append(collections, page...); err != nil || len(page) == 0 {
			return collections, err
		}
	}
}

// customIndex matches the part of a schema that differs from the built-in indexes.
var customIndex = regexp.MustCompile(`"(sparse_vector_index":\{"enabled":true|(string|int|float|bool)_inverted_index":\{"enabled":false)`)

func (c *ChromaCollection) convertSettings() (settings Settings, err error) {
	settings = Settings{Metadata: c.Metadata, EmbeddingFunction: c.Configuration.EmbeddingFunction, HNSW: c.Configuration.HNSW}
	space := c.Configuration.HNSW["space"]
	if space == nil {
		space = c.Configuration.SPANN["space"]
	}
	_ = json.Unmarshal(space, &settings.Space) // Chroma 1.0.0 names none.
	// logvec reports the name spann only in the schema.
	settings.IsSPANN = c.Configuration.SPANN != nil || bytes.Contains(c.Schema.Defaults["float_list"], []byte(`"spann":{`))
	// The configuration has the vector index. Chroma lists every key that was ever written, with the default indexes.
	schema := c.Schema
	schema.Defaults, schema.Keys = maps.Clone(schema.Defaults), maps.Clone(schema.Keys)
	delete(schema.Defaults, "float_list")
	delete(schema.Keys, "#embedding")
	if !slices.ContainsFunc(slices.Collect(maps.Values(schema.Defaults)), func(value json.RawMessage) bool { return customIndex.Match(value) }) {
		maps.DeleteFunc(schema.Keys, func(key string, value json.RawMessage) bool { return key != "#document" && !customIndex.Match(value) })
	}
	if len(schema.Defaults)+len(schema.Keys) > 0 {
		settings.Schema, err = json.Marshal(schema)
	}
	return settings, err
}

// Migration makes collections of Destination equal to those of Source. It keeps no state, because it writes only the
// records that differ: a repetition resumes it.
type Migration struct {
	Source, Destination *Client
	// Merges allows writes to a collection that has had records. Otherwise each difference is an error, because it may be a
	// later write or delete in Destination.
	Merges bool
	// DeletesMissing implies Merges, and deletes the records that only Destination has. Otherwise they are an error.
	DeletesMissing bool
	// Progress, which may be nil, starts again with each pass.
	Progress Progress

	// extraRecordErr names a record of the current pass that only Destination has. It does not stop the copy of the others.
	extraRecordErr error
	// copiedName is empty, or names a collection whose records in Destination show that this is a repetition.
	copiedName string
	// writer is Destination, or without Merges an ExclusiveWriter for it.
	writer interface {
		Destination
		sendWrite(ctx context.Context, route string, body []byte) error
	}
	// exclusiveWriter has no IDs unless it is writer.
	exclusiveWriter *ExclusiveWriter
}

// DetectRepetition precedes the copy of collections. If one of them has had records in Destination, a client may have deleted
// or recreated the others since, so without Merges all of them are only compared.
func (m *Migration) DetectRepetition(ctx context.Context, collections []ChromaCollection) error {
	if m.Merges || m.DeletesMissing || len(collections) == 1 {
		return nil
	}
	listed, err := m.Destination.ListCollections(ctx)
	if err != nil {
		return fmt.Errorf("list the collections in logvec: %w", err)
	}
	hasHadRecords := map[string]bool{}
	for _, collection := range listed {
		hasHadRecords[collection.Name] = collection.Dimension != 0
	}
	if index := slices.IndexFunc(collections, func(collection ChromaCollection) bool { return hasHadRecords[collection.Name] }); index >= 0 {
		m.copiedName = collections[index].Name
	}
	return nil
}

// lookUpDestination returns an error with status 404 if Destination has no collection name.
func (m *Migration) lookUpDestination(ctx context.Context, name string) error {
	_, err := m.Destination.sendFirstRequest(ctx, apiRequest{method: http.MethodGet, path: "/" + url.PathEscape(name), isRead: true})
	return err
}

func (m *Migration) createRepetitionError() error {
	return fmt.Errorf("it is missing or empty in logvec, where a client may have deleted it after the earlier copy that wrote %q; "+
		"set --collection to copy it alone, or set --merge to resume the whole copy", m.copiedName)
}

// MigrationResult counts the records of one collection.
type MigrationResult struct{ RecordCount, WrittenCount, DeletedCount int }

// CopyCollection succeeds once a pass over both sides has found equal IDs, vectors, documents, URIs and metadata.
func (m *Migration) CopyCollection(ctx context.Context, source *ChromaCollection) (result MigrationResult, _ error) {
	if m.copiedName != "" {
		if err := m.lookUpDestination(ctx, source.Name); hasStatus(err, http.StatusNotFound) {
			return result, m.createRepetitionError()
		} else if err != nil {
			return result, err
		}
	}
	m.Source.collection.ID = source.ID
	settings, err := source.convertSettings()
	if err == nil {
		settings.Space, err = m.findSpace(ctx, source, settings.Space)
	}
	if err == nil {
		err = m.Destination.OpenCollection(ctx, source.Name, settings)
	}
	if err != nil {
		return result, err
	}
	m.exclusiveWriter = NewExclusiveWriter(m.Destination)
	if m.writer = m.exclusiveWriter; m.Merges || m.DeletesMissing {
		m.writer = m.Destination
	} else if err := m.exclusiveWriter.ReadInitialOffset(ctx); err != nil {
		return result, err
	}
	for range maxPassCount {
		previous := result
		m.extraRecordErr = nil
		if err := m.runPass(ctx, &result); err != nil {
			return result, err
		}
		if result.WrittenCount == previous.WrittenCount && result.DeletedCount == previous.DeletedCount {
			return result, m.extraRecordErr
		}
	}
	return result, cmp.Or(m.extraRecordErr,
		fmt.Errorf("each of %d passes found differences; stop the writes to both sides, and repeat the command with --merge", maxPassCount))
}

func (m *Migration) runPass(ctx context.Context, result *MigrationResult) error {
	sourceIDs, err := m.Source.listIDs(ctx)
	if err != nil {
		return fmt.Errorf("list the IDs in Chroma: %w", err)
	}
	extraIDs, err := m.Destination.listIDs(ctx)
	if err != nil {
		return err
	}
	sortedIDs := slices.Sorted(slices.Values(sourceIDs))
	extraIDs = slices.DeleteFunc(extraIDs, func(id string) bool {
		_, exists := slices.BinarySearch(sortedIDs, id)
		return exists
	})
	// The extra IDs are last, so that their deletion follows every write. They are looked up in Source too, because a
	// concurrent deletion makes a listing skip IDs.
	allIDs, position := slices.Concat(sourceIDs, extraIDs), int64(0)
	for ids := range slices.Chunk(allIDs, recordPageLength) {
		if err := m.copyRecords(ctx, ids, result); err != nil {
			return err
		}
		if position += int64(len(ids)); m.Progress != nil {
			m.Progress(position, position, int64(len(allIDs)))
		}
	}
	result.RecordCount = len(sourceIDs)
	return nil
}

func (m *Migration) copyRecords(ctx context.Context, ids []string, result *MigrationResult) error {
	sourceLines, err := m.Source.getLines(ctx, ids)
	if err != nil {
		return fmt.Errorf("read from Chroma: %w", err)
	}
	destinationLines, err := m.Destination.getLines(ctx, ids)
	if err != nil {
		return err
	}
	if m.writer == m.exclusiveWriter {
		// A record that another client has written counts as sent, so that no later pass undoes its deletion.
		m.exclusiveWriter.addSentIDs(slices.Collect(maps.Keys(destinationLines)))
	}
	mayWrite := m.Merges || m.DeletesMissing || m.copiedName == "" && !m.Destination.HasHadRecords()
	var writtenIDs, changedIDs, expiredIDs, extraIDs []string
	for _, id := range ids {
		sourceLine, destinationLine := sourceLines[id], destinationLines[id]
		if bytes.Equal(sourceLine, destinationLine) {
			continue
		}
		switch isExpired, err := inspectReservedKeys(sourceLine); {
		case err != nil:
			return fmt.Errorf("record %.80q: %w", id, err)
		case isExpired && destinationLine == nil:
			if mayWrite && !m.exclusiveWriter.hasSentID(id) {
				expiredIDs = append(expiredIDs, id)
			}
		case sourceLine != nil && !mayWrite && !m.Destination.HasHadRecords():
			return m.createRepetitionError()
		case sourceLine != nil && !mayWrite:
			return fmt.Errorf("the record %.80q differs or is missing in logvec, whose collection has had records; "+
				"set --merge to resume the copy, which undoes the writes and deletes that logvec has received since", id)
		case sourceLine != nil:
			if writtenIDs = append(writtenIDs, id); destinationLine != nil {
				changedIDs = append(changedIDs, id)
			}
		case m.DeletesMissing:
			extraIDs = append(extraIDs, id)
		default:
			m.extraRecordErr = fmt.Errorf("the record %.80q is not in Chroma; set --delete-missing to delete such records", id)
		}
	}
	writtenCount, err := m.upsertRecords(ctx, writtenIDs, sourceLines)
	if result.WrittenCount += writtenCount; err != nil {
		return err
	}
	// Destination drops these records, so they are no difference. They are sent because its clock decides that.
	if _, err := m.upsertRecords(ctx, expiredIDs, sourceLines); err != nil {
		return err
	}
	if err := m.replaceMergedRecords(ctx, changedIDs, sourceLines, result); err != nil {
		return err
	}
	return m.deleteRecords(ctx, extraIDs, result)
}

// inspectReservedKeys validates the logvec: keys of a line of Source, which may be nil, and reports whether its expiry time has passed.
func inspectReservedKeys(line []byte) (isExpired bool, _ error) {
	if !bytes.Contains(line, []byte(`"logvec:`)) {
		return false, nil
	}
	var parser payload.Parser
	parsed, err := parser.ParseLine(line, &payload.DefaultLineFields, nil)
	expiry := parsed.Metadata.FindValue([]byte(record.ExpiresAtKey))
	return expiry.IsNumber() && expiry.GetNumber() <= float64(time.Now().Unix()), cmp.Or(err, parser.CheckReservedKeys(parsed.Metadata))
}

// replaceMergedRecords follows an upsert of ids, which keeps the keys and the document that Source has removed. It deletes
// such records and writes them again. So a record is deleted only after Destination has accepted its replacement.
func (m *Migration) replaceMergedRecords(ctx context.Context, ids []string, sourceLines map[string][]byte, result *MigrationResult) error {
	if len(ids) == 0 {
		return nil
	}
	mergedLines, err := m.Destination.getLines(ctx, ids)
	if err != nil {
		return err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return bytes.Equal(sourceLines[id], mergedLines[id]) })
	if err := m.deleteRecords(ctx, ids, result); err != nil {
		return err
	}
	writtenCount, err := m.upsertRecords(ctx, ids, sourceLines)
	// A record that was not written again counts as deleted instead of written.
	result.DeletedCount, result.WrittenCount = result.DeletedCount-writtenCount, result.WrittenCount-len(ids)+writtenCount
	return err
}

// upsertRecords returns the number of acknowledged records, also with an error.
func (m *Migration) upsertRecords(ctx context.Context, ids []string, linesByID map[string][]byte) (int, error) {
	if len(ids) == 0 {
		return 0, nil
	}
	var lines []byte
	for _, id := range ids {
		lines = append(lines, linesByID[id]...)
	}
	// A TTL would add an expiry time that the record does not have in Source.
	options := &ImportOptions{Fields: payload.DefaultLineFields, IgnoresTTL: bytes.Contains(m.Destination.collection.Metadata, []byte(`"`+catalog.TTLKey+`":`))}
	summary, err := Import(ctx, OpenJSONLines(bytes.NewReader(lines), -1), m.writer, options)
	return int(summary.RecordCount + summary.ExpiredCount), err
}

func (m *Migration) deleteRecords(ctx context.Context, ids []string, result *MigrationResult) error {
	if len(ids) == 0 {
		return nil
	}
	body, _ := json.Marshal(map[string][]string{"ids": ids}) // Strings always encode.
	if err := m.writer.sendWrite(ctx, "delete", body); err != nil {
		return fmt.Errorf("delete record_count=%d: %w", len(ids), err)
	}
	result.DeletedCount += len(ids)
	return nil
}

// recordPage is the response to a get.
type recordPage struct {
	IDs                                    []string
	Embeddings, Documents, URIs, Metadatas []json.RawMessage
}

// sendRead decodes the response into result. It retries status 500, with which Chroma answers a read of a record that is
// being deleted.
func (c *Client) sendRead(ctx context.Context, route string, request map[string]any, result any) error {
	const maxAttemptCount = 4
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		response, err := c.sendRequest(ctx, &apiRequest{path: c.formatPath(route), body: body, isRead: true})
		if err == nil {
			return json.Unmarshal(response, result)
		} else if !hasStatus(err, http.StatusInternalServerError) || attemptCount == maxAttemptCount || !clock.SleepFor(ctx, minRetryDelay) {
			return err
		}
	}
}

func (c *Client) getRecords(ctx context.Context, request map[string]any) (page recordPage, _ error) {
	err := c.sendRead(ctx, "get", request, &page)
	return page, err
}

func (c *Client) listIDs(ctx context.Context) (ids []string, _ error) {
	for {
		page, err := c.getRecords(ctx, map[string]any{"include": []string{}, "limit": idPageLength, "offset": len(ids)})
		if ids = append(ids, page.IDs...); err != nil || len(page.IDs) == 0 {
			return ids, err
		}
	}
}

// getLines returns the existing records by ID, each in the one form that an export gives it.
func (c *Client) getLines(ctx context.Context, ids []string) (map[string][]byte, error) {
	page, err := c.getRecords(ctx, map[string]any{"ids": ids, "include": []string{"embeddings", "documents", "uris", "metadatas"}})
	if hasStatus(err, http.StatusRequestEntityTooLarge, http.StatusInternalServerError) && len(ids) > 1 {
		lines, err := c.getLines(ctx, ids[:len(ids)/2])
		if err != nil {
			return nil, err
		}
		remainingLines, err := c.getLines(ctx, ids[len(ids)/2:])
		maps.Copy(lines, remainingLines)
		return lines, err
	} else if err != nil {
		return nil, err
	}
	return page.convertToLines()
}

func (p *recordPage) convertToLines() (map[string][]byte, error) {
	for _, column := range [][]json.RawMessage{p.Embeddings, p.Documents, p.URIs, p.Metadatas} {
		if len(column) != len(p.IDs) {
			return nil, fmt.Errorf("the response has %d IDs, but a column of %d values", len(p.IDs), len(column))
		}
	}
	lines := make(map[string][]byte, len(p.IDs))
	var parser payload.Parser
	var line []byte
	for index, id := range p.IDs {
		line = fmt.Appendf(jsoncodec.AppendString(append(line[:0], `{"id":`...), []byte(id)), `,"embedding":%s,"document":%s,"uri":%s,"metadata":%s}`,
			[]byte(p.Embeddings[index]), []byte(p.Documents[index]), []byte(p.URIs[index]), []byte(p.Metadatas[index]))
		parsed, err := parser.ParseLine(line, &payload.DefaultLineFields, nil)
		if err != nil {
			return nil, fmt.Errorf("record %.80q: %s", id, bytePosition.ReplaceAllString(err.Error(), ""))
		}
		lines[id] = payload.AppendLine(nil, &parsed)
	}
	return lines, nil
}
