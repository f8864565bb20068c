package differential

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// encodeWrite returns the body of a write. It omits each column that has only nulls.
func encodeWrite(operands []row, isBase64 bool) object {
	request := object{}
	addColumn := func(name string, getCell func(*row) (cell any, isPresent bool)) {
		column := make([]any, len(operands))
		for index := range operands {
			if cell, isPresent := getCell(&operands[index]); isPresent {
				column[index], request[name] = cell, column
			}
		}
	}
	addColumn("ids", func(operand *row) (any, bool) { return operand.id, true })
	addColumn("documents", func(operand *row) (any, bool) { return operand.document, operand.document != nil })
	addColumn("uris", func(operand *row) (any, bool) { return operand.uri, operand.uri != nil })
	addColumn("metadatas", func(operand *row) (any, bool) { return operand.metadata, operand.metadata != nil })
	addColumn("embeddings", func(operand *row) (any, bool) {
		if isBase64 { // encoding/json writes bytes as base64.
			data, _ := binary.Append(nil, binary.LittleEndian, operand.vector)
			return data, operand.vector != nil
		}
		return operand.vector, operand.vector != nil
	})
	return request
}

// metadataResponse keeps the text of numbers.
type metadataResponse object

func (m *metadataResponse) UnmarshalJSON(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder.Decode((*object)(m))
}

type getResponse struct {
	IDs             []string
	Embeddings      [][]float32
	Documents, URIs []*string
	Metadatas       []metadataResponse
}

type queryResponse struct {
	IDs             [][]string
	Embeddings      [][][]float32
	Documents, URIs [][]*string
	Metadatas       [][]metadataResponse
	Distances       [][]float64
}

func getList[T any](lists [][]T, index int) []T {
	if index >= len(lists) {
		return nil
	}
	return lists[index]
}

func (q *queryResponse) getColumns(vectorIndex int) *getResponse {
	return &getResponse{
		IDs: getList(q.IDs, vectorIndex), Embeddings: getList(q.Embeddings, vectorIndex),
		Documents: getList(q.Documents, vectorIndex), URIs: getList(q.URIs, vectorIndex), Metadatas: getList(q.Metadatas, vectorIndex),
	}
}

// compareRows returns an error unless the response has exactly the IDs and the included columns of expected.
func (r *getResponse) compareRows(expected []*row, include []string) error {
	compareColumn := func(name string, length int, isEqualCell func(index int) bool) error {
		expectedLength := 0
		if name == "ids" || slices.Contains(include, name) {
			expectedLength = len(expected)
		}
		if length != expectedLength {
			return fmt.Errorf("%s has length=%d, expected %d", name, length, expectedLength)
		}
		for index := range length {
			if !isEqualCell(index) {
				return fmt.Errorf("%s[%d] of id=%q differs from the model's row %+v", name, index, r.IDs[index], *expected[index])
			}
		}
		return nil
	}
	if err := compareColumn("ids", len(r.IDs), func(index int) bool { return r.IDs[index] == expected[index].id }); err != nil {
		return err
	}
	return errors.Join(
		compareColumn("embeddings", len(r.Embeddings), func(index int) bool { return slices.Equal(r.Embeddings[index], expected[index].vector) }),
		compareColumn("documents", len(r.Documents), func(index int) bool { return reflect.DeepEqual(r.Documents[index], expected[index].document) }),
		compareColumn("uris", len(r.URIs), func(index int) bool { return reflect.DeepEqual(r.URIs[index], expected[index].uri) }),
		compareColumn("metadatas", len(r.Metadatas), func(index int) bool {
			return maps.EqualFunc(r.Metadatas[index], expected[index].metadata, isIdenticalValue)
		}))
}

// isIdenticalValue compares the type and the bits.
func isIdenticalValue(actual, expected any) bool {
	switch value := expected.(type) {
	case int64:
		return actual == json.Number(strconv.FormatInt(value, 10))
	case floatValue:
		text, _ := actual.(json.Number)
		number, err := text.Float64()
		return err == nil && math.Float64bits(number) == math.Float64bits(float64(value)) && strings.ContainsAny(string(text), ".eE")
	case []any:
		list, _ := actual.([]any)
		return slices.EqualFunc(list, value, isIdenticalValue)
	}
	return actual == expected
}
