package history

import (
	"slices"
	"testing"
)

func TestAnswersWithWrongContentAreMalformed(t *testing.T) {
	recorder, ids := NewRecorder(Config{}), listFillerIDs(0)
	convertBatch := func(change func(*getAnswer)) error {
		answer := getAnswer{IDs: slices.Clone(ids)}
		for index := range ids {
			answer.Embeddings = append(answer.Embeddings, recorder.createVector(uint32(7+index)))
		}
		change(&answer)
		_, err := recorder.convertFillerBatch(&answer, ids)
		return err
	}
	queryVector, vectors := []float32{0, 0}, [][]float32{{1, 0}, {0, 2}}
	for _, testCase := range []struct {
		name    string
		isValid bool
		err     error
	}{
		{"whole batch", true, convertBatch(func(*getAnswer) {})},
		{"missing record", false, convertBatch(func(a *getAnswer) { a.IDs, a.Embeddings = a.IDs[1:], a.Embeddings[1:] })},
		{"record of an older write", false, convertBatch(func(a *getAnswer) { a.Embeddings[9] = recorder.createVector(1) })},
		{"changed last component", false, convertBatch(func(a *getAnswer) { a.Embeddings[0][7]++ })},
		{"exact distances", true, checkDistances(queryVector, vectors, []float64{1, 4})},
		{"approximate distance", false, checkDistances(queryVector, vectors, []float64{1, 4.01})},
		{"descending distances", false, checkDistances(queryVector, [][]float32{vectors[1], vectors[0]}, []float64{4, 1})},
	} {
		if (testCase.err == nil) != testCase.isValid {
			t.Errorf("%s: expected valid=%t, got %v", testCase.name, testCase.isValid, testCase.err)
		}
	}
}
