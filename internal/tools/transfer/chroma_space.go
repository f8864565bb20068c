package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
)

// probeNeighborCount is the number of records whose distances one query compares.
const probeNeighborCount = 10

// probeNorms are the lengths of the query vectors. Cosine and ip agree where the product of two vectors' lengths is 1, so
// there are several, and none suits a normalized record.
var probeNorms = []float64{3, 0.125, 40}

// findSpace returns the distance function by which Source ranks, or "" for that of an existing collection of Destination.
// Chroma reports l2 for every collection that a release before 1.0 has created, and the metadata can be wrong or absent.
func (m *Migration) findSpace(ctx context.Context, source *ChromaCollection, reportedSpace string) (string, error) {
	if reportedSpace = cmp.Or(reportedSpace, "l2"); reportedSpace != "l2" {
		return reportedSpace, nil
	}
	candidates, err := m.Source.measureSpaces(ctx)
	if err != nil {
		return "", fmt.Errorf("measure the distance function in Chroma: %w", err)
	}
	metadataSpace := reportedSpace
	_ = json.Unmarshal(source.Metadata[legacySpaceKey], &metadataSpace) // The key is optional.
	// A release before 1.0 stores no embedding function, and its modify replaces the metadata that had the key.
	if source.Metadata[legacySpaceKey] == nil && len(source.Metadata) > 0 && source.Configuration.EmbeddingFunction == nil {
		metadataSpace = "none"
	}
	switch {
	case len(candidates) == 1:
		return candidates[0], nil
	case metadataSpace == reportedSpace && slices.Contains(candidates, reportedSpace):
		return reportedSpace, nil
	}
	if err = m.lookUpDestination(ctx, source.Name); hasStatus(err, http.StatusNotFound) {
		err = fmt.Errorf("its distance function is unknown: the configuration has space=%s, the metadata has %s, and its records fit %q; "+
			"create the collection in logvec with the intended space, and repeat the command", reportedSpace, metadataSpace, candidates)
	}
	return "", err
}

// measureSpaces returns the distance functions that give the distances of the open collection's queries. Without a record, all do.
func (c *Client) measureSpaces(ctx context.Context) ([]string, error) {
	candidates := slices.Clone(spaceNames[:])
	var sample struct{ Embeddings [][]float64 }
	err := c.sendRead(ctx, "get", map[string]any{"include": []string{"embeddings"}, "limit": 1}, &sample)
	if err != nil || len(sample.Embeddings) == 0 {
		return candidates, err
	}
	direction := sample.Embeddings[0]
	if len(direction) == 0 {
		return nil, errors.New("a record has no embedding")
	} else if computeDotProduct(direction, direction) == 0 {
		direction[0] = 1
	}
	for _, norm := range probeNorms {
		query, scale := make([]float64, len(direction)), norm/math.Sqrt(computeDotProduct(direction, direction))
		for index, element := range direction {
			query[index] = element * scale
		}
		var result struct {
			Embeddings [][][]float64
			Distances  [][]*float64
		}
		request := map[string]any{"query_embeddings": [][]float64{query}, "n_results": probeNeighborCount, "include": []string{"embeddings", "distances"}}
		if err := c.sendRead(ctx, "query", request, &result); err != nil {
			return nil, err
		}
		vectors, distances := slices.Concat(result.Embeddings...), slices.Concat(result.Distances...)
		for index := range min(len(vectors), len(distances)) {
			if distances[index] == nil || len(vectors[index]) != len(query) {
				continue
			}
			candidates = slices.DeleteFunc(candidates, func(space string) bool { return !matchesDistance(space, query, vectors[index], *distances[index]) })
		}
		if len(candidates) <= 1 {
			break
		}
	}
	return candidates, nil
}

// matchesDistance allows for the rounding of float32 sums.
func matchesDistance(space string, query, vector []float64, distance float64) bool {
	const tolerance = 1e-3
	product, querySquare, vectorSquare := computeDotProduct(query, vector), computeDotProduct(query, query), computeDotProduct(vector, vector)
	switch normProduct := math.Sqrt(querySquare * vectorSquare); space {
	case "l2":
		return math.Abs(querySquare+vectorSquare-2*product-distance) <= tolerance*(querySquare+vectorSquare)
	case "ip":
		return math.Abs(1-product-distance) <= tolerance*(1+normProduct)
	default:
		return math.Abs(1-product/cmp.Or(normProduct, 1)-distance) <= tolerance
	}
}

func computeDotProduct(left, right []float64) (sum float64) {
	for index := range left {
		sum += left[index] * right[index]
	}
	return sum
}
