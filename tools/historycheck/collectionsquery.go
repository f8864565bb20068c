package main

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// queryGroupOfTwoCollections reads one group number in c and in another collection of its space, if there is one. The
// result has room for both groups, so it counts as one query of each collection. It records that of the other.
func (w *workload) queryGroupOfTwoCollections(c *collection, endpoint int) *Operation {
	queried := []*collection{c}
	others := slices.DeleteFunc(slices.Clone(w.collections), func(other *collection) bool { return other == c || !other.hasGroups || other.space != c.space })
	if len(others) > 0 {
		queried = append(queried, others[rand.IntN(len(others))])
	}
	o := w.createOperation(c.name, "group", c.groups.selectKey(false), "query", endpoint)
	o.Label, o.Query = rand.Int64N(2), &Row{Vector: o.ID}
	var ids []string
	for _, member := range queried {
		ids = append(ids, member.id)
	}
	body := buildQuery(generateVector(o.Query.Vector, o.Query.Index, w.dimension), buildGroupFilter(o))
	body["collections"] = ids
	var response queryResponse
	if !w.sendRequest(o, "POST", strings.TrimSuffix(collectionsPath, "collections")+"query", body, &response) {
		return o
	}
	for _, columnLength := range []int{
		len(response.CollectionIDs[0]), len(response.Embeddings[0]), len(response.Documents[0]), len(response.Metadatas[0]), len(response.Distances[0]),
	} {
		if columnLength != len(response.IDs[0]) {
			o.Malformed = "columns have different lengths"
			return o
		}
	}
	if slices.ContainsFunc(response.CollectionIDs[0], func(id string) bool { return !slices.Contains(ids, id) }) {
		o.setViolation("corrupt_response", "collection_ids=%v, expected only %v", response.CollectionIDs[0], ids)
	} else if !slices.IsSorted(response.Distances[0]) {
		o.setViolation("unsorted_results", "distances=%v", response.Distances[0])
	}
	for _, other := range queried[1:] {
		read := *o
		read.ID, read.Collection = w.createOperation(other.name, o.Workload, o.Key, o.Kind, endpoint).ID, other.name
		w.decodeCollectionRows(&read, &response, other.id)
		w.recordOperation(&read)
	}
	w.decodeCollectionRows(o, &response, c.id)
	return o
}

// decodeCollectionRows sets o.Returned to the rows of one collection.
func (r *recorder) decodeCollectionRows(o *Operation, response *queryResponse, collectionID string) {
	var own getResponse
	var distances []float64
	for index, id := range response.CollectionIDs[0] {
		if id == collectionID {
			own.IDs, own.Embeddings = append(own.IDs, response.IDs[0][index]), append(own.Embeddings, response.Embeddings[0][index])
			own.Documents, own.Metadatas = append(own.Documents, response.Documents[0][index]), append(own.Metadatas, response.Metadatas[0][index])
			distances = append(distances, response.Distances[0][index])
		}
	}
	o.Returned = r.decodeRows(o, own)
	for index := range o.Returned {
		o.Returned[index].Distance = distances[index]
	}
}
