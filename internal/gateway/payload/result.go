package payload

import (
	"math"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/query"
)

// columnIDsOnly selects the ids column in appendCell, which every response has.
const columnIDsOnly Include = 0

// AppendGetResponse appends the response to a get. lists has exactly one element.
func AppendGetResponse(destination []byte, lists [][]query.Row, include Include, runParts PartRunner) []byte {
	return appendResult(destination, lists, include, false, runParts)
}

// AppendQueryResponse appends the response to a query, whose columns have one list per query vector.
func AppendQueryResponse(destination []byte, lists [][]query.Row, include Include, runParts PartRunner) []byte {
	return appendResult(destination, lists, include, true, runParts)
}

func appendResult(destination []byte, lists [][]query.Row, include Include, isQuery bool, runParts PartRunner) []byte {
	destination = appendColumn(append(destination, `{"ids":`...), lists, columnIDsOnly, isQuery, runParts)
	for bit, name := range includeNames {
		column := Include(1 << bit)
		if column == includeDistances && !isQuery {
			continue
		}
		destination = append(append(append(destination, `,"`...), name...), `":`...)
		if include&column == 0 {
			destination = append(destination, "null"...)
		} else {
			destination = appendColumn(destination, lists, column, isQuery, runParts)
		}
	}
	destination = append(destination, `,"include":[`...)
	for bit, name := range includeNames {
		if include&(1<<bit) != 0 {
			destination = append(append(append(destination, '"'), name...), `",`...)
		}
	}
	return append(closeArray(destination), '}')
}

func appendColumn(destination []byte, lists [][]query.Row, column Include, isQuery bool, runParts PartRunner) []byte {
	if !isQuery {
		return appendCells(destination, lists[0], column, runParts)
	}
	destination = append(destination, '[')
	for _, rows := range lists {
		destination = append(appendCells(destination, rows, column, runParts), ',')
	}
	return closeArray(destination)
}

func appendCells(destination []byte, rows []query.Row, column Include, runParts PartRunner) []byte {
	destination = append(destination, '[')
	if column == includeEmbeddings && runParts != nil && len(rows) > 0 && len(rows)*len(rows[0].Vector) >= 2*floatsPerPart {
		return closeArray(appendEmbeddingsInParts(destination, rows, runParts))
	}
	return closeArray(appendElements(destination, rows, column))
}

// appendElements appends the cell of each row and a comma.
func appendElements(destination []byte, rows []query.Row, column Include) []byte {
	for index := range rows {
		destination = append(appendCell(destination, &rows[index], column), ',')
	}
	return destination
}

func appendCell(destination []byte, row *query.Row, column Include) []byte {
	switch column {
	case includeEmbeddings:
		return jsoncodec.AppendVector(destination, row.Vector)
	case includeDocuments:
		return appendNullableString(destination, row.Document)
	case includeURIs:
		return appendNullableString(destination, row.URI)
	case includeMetadatas:
		return appendMetadata(destination, row.Metadata)
	case includeDistances:
		return jsoncodec.AppendFloat(destination, clampDistance(float64(row.Distance)), 32)
	default:
		return jsoncodec.AppendString(destination, row.ID)
	}
}

// clampDistance keeps a distance finite, which it need not be for finite vectors near the float32 limit.
func clampDistance(distance float64) float64 {
	if math.IsNaN(distance) {
		return math.MaxFloat32
	}
	return max(-math.MaxFloat32, min(distance, math.MaxFloat32))
}

func appendNullableString(destination, text []byte) []byte {
	if text == nil {
		return append(destination, "null"...)
	}
	return jsoncodec.AppendString(destination, text)
}

// closeArray ends an array in which a comma follows every element.
func closeArray(destination []byte) []byte {
	if destination[len(destination)-1] == ',' {
		destination = destination[:len(destination)-1]
	}
	return append(destination, ']')
}

// EstimateResponseBytes returns the approximate length of the response for lists.
func EstimateResponseBytes(lists [][]query.Row) int {
	const bytesPerRow = 48
	sizeBytes := 0
	for _, rows := range lists {
		for index := range rows {
			row := &rows[index]
			sizeBytes += bytesPerRow + len(row.ID) + bytesPerFloat*len(row.Vector) + len(row.Document) + len(row.URI) + 2*len(row.Metadata)
		}
	}
	return sizeBytes
}
