package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	groupCount = 5
	allGroups  = -1
)

type modelRow struct {
	id       string
	vector   []float32
	group    int
	sequence int
}

// modelCollection writes to a collection, and keeps its expected content in a map.
type modelCollection struct {
	t            testing.TB
	shards       *shardclient.Client
	reference    collection.Reference
	dimension    int
	random       *rand.Rand
	rows         map[string]modelRow
	nextSequence int
	// gateway, if not nil, is told of each write.
	gateway *testNode
}

func (c *testCluster) createCollection(tenant string, dimension int) *modelCollection {
	c.collectionCount++
	model := &modelCollection{
		t: c.t, shards: c.shards, reference: collection.Reference{Tenant: tenant, Database: "database"}, dimension: dimension,
		random: rand.New(rand.NewPCG(1, uint64(c.collectionCount))), rows: map[string]modelRow{},
	}
	binary.LittleEndian.PutUint64(model.reference.ID[:], uint64(c.collectionCount))
	spec := shardproto.CollectionSpec{Reference: model.reference}
	copy(spec.DatabaseID[:], tenant)
	requireNoError(c.t, c.shards.CreateCollection(context.Background(), spec))
	return model
}

func createGroupFilter(group int) []byte {
	if group == allGroups {
		return nil
	}
	return filter.AppendFilter(nil, filter.NewEquals([]byte("group"), record.AppendIntValue(nil, int64(group))))
}

func (m *modelCollection) createVector() []float32 {
	values := make([]float32, m.dimension)
	for index := range values {
		values[index] = m.random.Float32() - 0.5
	}
	return values
}

func formatIDs(start, end int) (ids []string) {
	for number := start; number < end; number++ {
		ids = append(ids, fmt.Sprint("id", number))
	}
	return ids
}

// writeRows appends one batch, and returns its size in bytes.
func (m *modelCollection) writeRows(operation record.Operation, ids []string) int {
	m.t.Helper()
	builder := record.StartBatch(nil, operation, nil)
	for _, id := range ids {
		previous, isPresent := m.rows[id]
		if operation == record.OperationDelete {
			builder.AddRecord(&record.Record{ID: []byte(id)})
			delete(m.rows, id)
			continue
		}
		row := modelRow{id: id, vector: m.createVector(), group: m.random.IntN(groupCount), sequence: previous.sequence}
		builder.AddRecord(&record.Record{
			ID: []byte(id), Vector: row.vector, Document: []byte("document of " + id),
			Metadata: record.AppendMetadata(nil, []record.Field{{Key: []byte("group"), Value: record.AppendIntValue(nil, int64(row.group))}}),
		})
		if !isPresent {
			m.nextSequence++
			row.sequence = m.nextSequence
		}
		if (isPresent && operation != record.OperationAdd) || (!isPresent && operation != record.OperationUpdate) {
			m.rows[id] = row
		}
	}
	batch := builder.FinishBatch()
	var write PendingWrite
	if m.gateway != nil {
		write = m.gateway.BeginWrite(m.reference, batch)
	}
	offsets, err := m.shards.Append(context.Background(), m.reference, batch)
	if requireNoError(m.t, err); m.gateway != nil {
		m.gateway.FinishWrite(write, offsets)
	}
	return len(batch)
}

func (m *modelCollection) insertRows(rowCount int) int {
	m.t.Helper()
	return m.writeRows(record.OperationUpsert, formatIDs(m.nextSequence, m.nextSequence+rowCount))
}

func (m *modelCollection) sampleIDs(count, idLimit int) (ids []string) {
	for range count {
		ids = append(ids, fmt.Sprint("id", m.random.IntN(idLimit)))
	}
	return ids
}

// selectRows returns the selector for a group and IDs, and its matches in insertion order.
func (m *modelCollection) selectRows(group int, ids []string) (selector Selector, rows []modelRow) {
	selector.Filter = createGroupFilter(group)
	for _, id := range ids {
		selector.IDs = append(selector.IDs, []byte(id))
	}
	for _, row := range m.rows {
		if (group == allGroups || row.group == group) && (ids == nil || slices.Contains(ids, row.id)) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(left, right modelRow) int { return cmp.Compare(left.sequence, right.sequence) })
	return selector, rows
}

func limitRows(rows []modelRow, limit int) []modelRow {
	if limit == NoLimit {
		return rows
	}
	return rows[:min(limit, len(rows))]
}

func (m *modelCollection) checkCount(node *testNode) Tier {
	m.t.Helper()
	count, tier, err := node.Count(context.Background(), m.reference)
	requireNoError(m.t, err)
	if count != len(m.rows) {
		m.t.Fatalf("count = %d, expected %d", count, len(m.rows))
	}
	return tier
}

func (m *modelCollection) checkTier(node *testNode, expected Tier) {
	m.t.Helper()
	if tier := m.checkCount(node); tier != expected {
		m.t.Fatalf("tier = %v, expected %v", tier, expected)
	}
}

func (m *modelCollection) checkGet(node *testNode, group int, ids []string, offset, limit int) {
	m.t.Helper()
	selector, expected := m.selectRows(group, ids)
	expected = limitRows(expected[min(offset, len(expected)):], limit)
	var result Result
	requireNoError(m.t, node.Get(context.Background(), &GetRequest{
		Collection: m.reference, Selector: selector, Offset: offset, Limit: limit, Include: IncludeVector | IncludeDocument,
	}, &result))
	if !slices.EqualFunc(result.Lists[0], expected, func(row Row, expected modelRow) bool {
		return string(row.ID) == expected.id && slices.Equal(row.Vector, expected.vector) && string(row.Document) == "document of "+expected.id
	}) {
		m.t.Fatalf("get with group=%d, offset=%d, limit=%d returned %d rows, which are not the expected %d",
			group, offset, limit, len(result.Lists[0]), len(expected))
	}
}

// checkSearch searches for a stored vector and a random one. It requires current rows, exact distances and
// the full result count, and allows approximate search to miss a fifth of the neighbors.
func (m *modelCollection) checkSearch(node *testNode, group int, ids []string, resultCount int) {
	m.t.Helper()
	selector, candidates := m.selectRows(group, ids)
	vectors := [][]float32{m.createVector()}
	if len(candidates) > 0 {
		vectors = append(vectors, candidates[len(candidates)-1].vector)
	}
	var result Result
	requireNoError(m.t, node.Search(context.Background(), &SearchRequest{
		Collection: m.reference, Selector: selector, Vectors: vectors, ResultCount: resultCount,
	}, &result))
	if len(result.Lists) != len(vectors) {
		m.t.Fatalf("search returned %d lists, expected %d", len(result.Lists), len(vectors))
	}
	for vectorIndex, rows := range result.Lists {
		distances, sortedDistances := map[string]float32{}, []float32{}
		for _, candidate := range candidates {
			distances[candidate.id] = vector.ComputeDistance(collection.SpaceL2, vectors[vectorIndex], candidate.vector)
			sortedDistances = append(sortedDistances, distances[candidate.id])
		}
		slices.Sort(sortedDistances)
		if len(rows) != min(resultCount, len(candidates)) || (vectorIndex == 1 && rows[0].Distance != 0) {
			m.t.Fatalf("search returned %d of %d candidates for result_count=%d, or missed a stored vector", len(rows), len(candidates), resultCount)
		}
		missCount := 0
		for rowIndex, row := range rows {
			if distance, isCandidate := distances[string(row.ID)]; !isCandidate || distance != row.Distance || rows[max(0, rowIndex-1)].Distance > distance {
				m.t.Fatalf("result %d has id=%s, distance=%v; expected is_candidate=%v, distance=%v, in order", rowIndex, row.ID, row.Distance, isCandidate, distance)
			}
			delete(distances, string(row.ID))
			if row.Distance > sortedDistances[len(rows)-1] {
				missCount++
			}
		}
		if missCount > len(rows)/5 {
			m.t.Fatalf("search missed %d of %d neighbors", missCount, len(rows))
		}
	}
}

func (m *modelCollection) checkDeleteWhere(node *testNode, group int, ids []string, limit int) {
	m.t.Helper()
	selector, expected := m.selectRows(group, ids)
	expected = limitRows(expected, limit)
	removedCount, err := node.DeleteWhere(context.Background(), &DeleteRequest{Collection: m.reference, Selector: selector, Limit: limit})
	requireNoError(m.t, err)
	if removedCount != len(expected) {
		m.t.Fatalf("delete with group=%d, limit=%d removed %d rows, expected %d", group, limit, removedCount, len(expected))
	}
	for _, row := range expected {
		delete(m.rows, row.id)
	}
}
