package payload

import (
	"math"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// readFloat32 reads a number that is finite as a float32.
func (p *Parser) readFloat32() float32 {
	text, _ := p.decoder.ReadNumber()
	number, err := strconv.ParseFloat(string(text), 32)
	if err != nil {
		p.decoder.Failf("%.40s is outside the range of float32", text)
	}
	return float32(number)
}

// readSparseList reads an array of a sparse vector. The result is not nil.
func readSparseList[T any](p *Parser, readElement func() T) []T {
	elements := []T{}
	for index := range p.decoder.IterateArray() {
		if p.chargeWork(stringCost); index == maxTermCount {
			p.decoder.Failf("the sparse vector exceeds the limit of %d elements", maxTermCount)
		}
		elements = append(elements, readElement())
	}
	return elements
}

// readSparseVector ignores unknown fields, as Chroma does: its Python client can send labels.
func (p *Parser) readSparseVector() (vector record.SparseVector) {
	for name := range p.iterateNonNullFields() {
		switch string(name) {
		case "#type":
			if typeName := p.decoder.ReadString(); string(typeName) != "sparse_vector" {
				p.decoder.Failf(`expected "sparse_vector", got %.40q`, typeName)
			}
		case "indices":
			vector.Indices = readSparseList(p, func() uint32 { return uint32(p.decoder.ReadCount(math.MaxUint32)) })
		case "values":
			vector.Values = readSparseList(p, p.readFloat32)
		case "tokens":
			vector.Tokens = readSparseList(p, func() []byte { return p.readText(maxMetadataValueBytes) })
		default:
			p.decoder.SkipValue()
		}
	}
	switch elementCount := len(vector.Indices); {
	case vector.Indices == nil || vector.Values == nil:
		p.decoder.Failf("expected a string, number or boolean, an array of those, or a sparse vector with indices and values")
	case len(vector.Values) != elementCount:
		p.decoder.Failf("the sparse vector has %d indices, but %d values", elementCount, len(vector.Values))
	case vector.Tokens != nil && len(vector.Tokens) != elementCount:
		p.decoder.Failf("the sparse vector has %d indices, but %d tokens", elementCount, len(vector.Tokens))
	}
	for position := 1; position < len(vector.Indices); position++ {
		if previous, index := vector.Indices[position-1], vector.Indices[position]; index <= previous {
			p.decoder.Failf("the indices must be strictly ascending, but %d follows %d", index, previous)
		}
	}
	if p.decoder.HasFailed() {
		return record.SparseVector{}
	}
	return vector
}

// readSparseValue appends a sparse vector to valueArena.
func (p *Parser) readSparseValue() {
	startIndex := len(p.valueArena)
	p.valueArena = record.AppendSparseValue(p.valueArena, new(p.readSparseVector()))
	if length := len(p.valueArena) - startIndex; length > maxMetadataValueBytes {
		p.decoder.Failf("the sparse vector of %d bytes exceeds the limit of %d", length, maxMetadataValueBytes)
	}
}

func appendSparseVector(destination []byte, value record.Value) []byte {
	destination = append(destination, `{"#type":"sparse_vector","indices":[`...)
	for index := range value.IterateSparseElements() {
		destination = append(strconv.AppendUint(destination, uint64(index), 10), ',')
	}
	destination = append(closeArray(destination), `,"values":[`...)
	for _, element := range value.IterateSparseElements() {
		destination = append(jsoncodec.AppendFloat32(destination, element), ',')
	}
	if tokens := value.GetSparseTokens(); tokens != nil {
		destination = append(closeArray(destination), `,"tokens":[`...)
		for _, token := range tokens {
			destination = append(jsoncodec.AppendString(destination, token), ',')
		}
	}
	return append(closeArray(destination), '}')
}
