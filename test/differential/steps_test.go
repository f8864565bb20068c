package differential

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// maxRecallResultCount is the largest n_results whose recall is counted.
const maxRecallResultCount = 25

// driver sends the requests of one collection, each to a random query node. It never retries.
type driver struct {
	*generator
	cluster     *nodetest.Cluster
	path, space string
	model       model
	// lastRequest is reported with a failure.
	lastRequest object
	// hitCount of resultCount query results were among the exact nearest rows.
	hitCount, resultCount int
}

func (d *driver) sendRequest(ctx context.Context, method, route string, request object, response any) error {
	var body any
	if d.lastRequest = request; request != nil {
		body = request
	}
	_, err := d.cluster.GetAPI(d.random.IntN(len(d.cluster.Endpoints))).SendRequest(ctx, method, d.path+"/"+route, body, response)
	return err
}

func (d *driver) runStep(ctx context.Context) error {
	switch choice := d.random.IntN(20); {
	case choice < 5:
		return d.writeRecords(ctx)
	case choice < 6:
		return d.deleteByID(ctx)
	case choice < 7:
		return d.deleteByFilter(ctx)
	case choice < 14:
		return d.checkGet(ctx)
	case choice < 19:
		return d.checkQuery(ctx)
	}
	return d.checkCount(ctx)
}

func (d *driver) writeRecords(ctx context.Context) error {
	maxCount := 1 + d.generateCount(3, 3, 20, 20, d.idCount/100+2, d.idCount/10+2)
	if len(d.model.rows) < d.idCount/2 && d.isOneIn(2) {
		maxCount = 1 + d.random.IntN(d.idCount)
	}
	operation := chooseElement(d.generator, "add", "upsert", "upsert", "update")
	operands := d.generateOperands(operation, maxCount)
	d.model.applyWrite(operation, operands)
	return d.sendRequest(ctx, http.MethodPost, operation, encodeWrite(operands, d.isOneIn(2)), nil)
}

func (d *driver) deleteByID(ctx context.Context) error {
	ids := d.generateIDs(1 + d.generateCount(3, 20, d.idCount/10+1))
	d.model.deleteRows(d.model.selectRows(createIDPredicate(ids)))
	return d.sendRequest(ctx, http.MethodPost, "delete", object{"ids": ids}, nil)
}

func (d *driver) deleteByFilter(ctx context.Context) error {
	request := object{}
	matches := d.model.selectRows(d.generateSelector(request, true)...)
	// Most deletes of a large share get a limit, so that the collection stays large.
	if d.isOneIn(3) || (len(matches) > len(d.model.rows)/5+2 && !d.isOneIn(10)) {
		limit := d.generateCount(4, d.idCount/10+1)
		request["limit"], matches = limit, matches[:min(limit, len(matches))]
	}
	d.model.deleteRows(matches)
	var response struct{ Deleted int }
	err := d.sendRequest(ctx, http.MethodPost, "delete", request, &response)
	if err == nil && response.Deleted != len(matches) {
		err = fmt.Errorf("deleted=%d, expected %d", response.Deleted, len(matches))
	}
	return err
}

func (d *driver) checkCount(ctx context.Context) error {
	var rowCount int
	err := d.sendRequest(ctx, http.MethodGet, "count", nil, &rowCount)
	if err == nil && rowCount != len(d.model.rows) {
		err = fmt.Errorf("count=%d, expected %d", rowCount, len(d.model.rows))
	}
	return err
}

func (d *driver) generateInclude() []string {
	return slices.DeleteFunc([]string{"documents", "uris", "metadatas", "embeddings"}, func(string) bool { return d.isOneIn(3) })
}

func (d *driver) checkGet(ctx context.Context) error {
	include := d.generateInclude()
	request := object{"include": include}
	matches := d.model.selectRows(d.generateSelector(request, false)...)
	if d.isOneIn(2) {
		offset := d.generateCount(5, 300, len(matches)+3)
		request["offset"], matches = offset, matches[min(offset, len(matches)):]
	}
	if d.isOneIn(2) {
		limit := d.generateCount(5, 100, 2000)
		request["limit"], matches = limit, matches[:min(limit, len(matches))]
	}
	var response getResponse
	if err := d.sendRequest(ctx, http.MethodPost, "get", request, &response); err != nil {
		return err
	}
	return response.compareRows(matches, include)
}

func (d *driver) checkQuery(ctx context.Context) error {
	include, limit := d.generateInclude(), chooseElement(d.generator, 1, 3, 10, 10, 10, 25, 100, 700)
	request := object{"include": append([]string{"distances"}, include...), "n_results": limit}
	matches := d.model.selectRows(d.generateSelector(request, false)...)
	vectors := make([][]float32, 1+d.generateCount(1, 5))
	for index := range vectors {
		if vectors[index] = d.generateVector(); len(matches) > 0 && d.isOneIn(2) {
			vectors[index] = chooseElement(d.generator, matches...).vector
		}
	}
	request["query_embeddings"] = vectors
	var response queryResponse
	if err := d.sendRequest(ctx, http.MethodPost, "query", request, &response); err != nil {
		return err
	}
	for index, vector := range vectors {
		columns := response.getColumns(index)
		results, err := resolveResults(columns.IDs, matches, limit)
		if err == nil {
			err = columns.compareRows(results, include)
		}
		if err == nil {
			err = d.checkRanking(vector, matches, results, getList(response.Distances, index))
		}
		if err != nil {
			return fmt.Errorf("query_embeddings[%d]: %w", index, err)
		}
	}
	return nil
}

// resolveResults returns the rows of ids, which must be min(limit, len(matches)) distinct elements of matches.
func resolveResults(ids []string, matches []*row, limit int) (results []*row, _ error) {
	if expectedCount := min(limit, len(matches)); len(ids) != expectedCount {
		return nil, fmt.Errorf("result_count=%d, expected %d", len(ids), expectedCount)
	}
	remaining := make(map[string]*row, len(matches))
	for _, match := range matches {
		remaining[match.id] = match
	}
	for _, id := range ids {
		if remaining[id] == nil {
			return nil, fmt.Errorf("id=%q is deleted, is repeated or does not match the selector", id)
		}
		results = append(results, remaining[id])
		delete(remaining, id)
	}
	return results, nil
}

// checkRanking checks the distances and their order, and counts the recall.
func (d *driver) checkRanking(vector []float32, matches, results []*row, distances []float64) error {
	if len(distances) != len(results) || !slices.IsSorted(distances) {
		return fmt.Errorf("distances=%v, expected %d ascending values", distances, len(results))
	}
	exactDistances, isStored := make([]float64, len(matches)), false
	for index, match := range matches {
		exactDistances[index], isStored = computeDistance(d.space, vector, match.vector), isStored || slices.Equal(vector, match.vector)
	}
	slices.Sort(exactDistances)
	for index, result := range results {
		expected := computeDistance(d.space, vector, result.vector)
		if math.Abs(distances[index]-expected) > 1e-3*(1+math.Abs(expected)) {
			return fmt.Errorf("distances[%d]=%v, expected %v", index, distances[index], expected)
		}
		if index == 0 && isStored && d.space != "ip" && expected > exactDistances[0]+1e-5 {
			return fmt.Errorf("the query for a stored vector has distances[0]=%v, expected %v", expected, exactDistances[0])
		}
		if len(results) <= maxRecallResultCount {
			if d.resultCount++; expected <= exactDistances[len(results)-1]+1e-6*(1+math.Abs(expected)) {
				d.hitCount++
			}
		}
	}
	return nil
}

// checkConcurrentRead runs beside another driver's writes, so it has no model. It checks that no ID is repeated.
func (d *driver) checkConcurrentRead(ctx context.Context) error {
	request := object{"include": d.generateInclude()}
	d.generateSelector(request, false)
	var columns getResponse
	var err error
	if d.isOneIn(2) {
		request["limit"], request["offset"] = 1+d.random.IntN(400), d.generateCount(1, d.idCount)
		err = d.sendRequest(ctx, http.MethodPost, "get", request, &columns)
	} else {
		var response queryResponse
		request["query_embeddings"], request["n_results"] = [][]float32{d.generateVector()}, 1+d.random.IntN(60)
		err = d.sendRequest(ctx, http.MethodPost, "query", request, &response)
		columns = *response.getColumns(0)
	}
	if distinctCount := len(slices.Compact(slices.Sorted(slices.Values(columns.IDs)))); err == nil && distinctCount != len(columns.IDs) {
		err = fmt.Errorf("a concurrent read has %d IDs, of which %d are distinct", len(columns.IDs), distinctCount)
	}
	return err
}
