package history

import (
	"errors"
	"net/http"
)

// sendPlannedRead sends a third of the gets with an order and a cursor, and a third of the queries as a search. It returns
// false for the others, and if the cluster's upgrade is not finalized. The caller then sends the ordinary request.
func (r *Recorder) sendPlannedRead(endpoint, collectionPath string, groupIndex int, op *operation) (isAnswered bool, err error) {
	if op.writer%3 != 0 || op.kind != kindGet && op.kind != kindQuery {
		return false, nil
	}
	var rows getAnswer
	var searched struct {
		queryAnswer
		Scores [1][]float64
	}
	if inGroup := (jsonObject{"group": groupIndex}); op.kind == kindGet {
		op.outcome, err = r.sendRequest(endpoint, http.MethodPost, collectionPath+"/get", jsonObject{
			"where": inGroup, "include": []string{"embeddings", "documents", "metadatas"},
			"order_by": []jsonObject{{"key": "group", "direction": "desc"}}, "cursor": "", "limit": groupSize + 1,
		}, &rows)
	} else {
		op.outcome, err = r.sendRequest(endpoint, http.MethodPost, collectionPath+"/search", jsonObject{"searches": []jsonObject{{
			"filter": inGroup, "rank": jsonObject{"$knn": jsonObject{"query": r.createVector(op.writer)}},
			"select": jsonObject{"keys": []string{"#embedding", "#document", "#metadata", "#score"}},
		}}}, &searched)
		rows = getAnswer{searched.IDs[0], searched.Embeddings[0], searched.Documents[0], searched.Metadatas[0]}
	}
	if failure, isStatus := errors.AsType[*statusError](err); isStatus && failure.status == http.StatusNotImplemented {
		return false, nil
	}
	if err == nil {
		op.returned, err = r.convertToRows(&rows, groupIndex)
	}
	if err == nil && op.kind == kindQuery {
		err = checkDistances(r.createVector(op.writer), rows.Embeddings, searched.Scores[0])
	}
	return true, err
}
