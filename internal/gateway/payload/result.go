package payload

import (
	"math"
	"strconv"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/query"
)

// columnIDsOnly selects the ids column in appendCell, which every response has.
const columnIDsOnly Include = 0

// RenderOptions selects how a response is rendered.
type RenderOptions struct {
	// ExtraFields is the JSON text of further fields, each after a comma.
	ExtraFields []byte
	// At most one of these is set, for a large response.
	RunParts PartRunner
	Stream   *Stream
}

// Stream takes the text of a response while it is rendered, so that only its end is returned.
type Stream struct {
	WriteText func(text []byte) error
	// Err is the first error of WriteText, which ends the rendering.
	Err error
}

// flushText keeps the last byte, which closeArray may remove.
func (s *Stream) flushText(text []byte) []byte {
	const minFlushBytes = 256 << 10
	if len(text) < minFlushBytes || s.Err != nil {
		return text
	}
	s.Err = s.WriteText(text[:len(text)-1])
	return append(text[:0], text[len(text)-1])
}

// AppendGetResponse appends the response to a get. lists has exactly one element.
func AppendGetResponse(destination []byte, lists [][]query.Row, include Include, options RenderOptions) []byte {
	return appendResult(destination, lists, include, false, options)
}

// AppendQueryResponse appends the response to a query, whose columns have one list per query vector.
func AppendQueryResponse(destination []byte, lists [][]query.Row, include Include, options RenderOptions) []byte {
	return appendResult(destination, lists, include, true, options)
}

func appendResult(destination []byte, lists [][]query.Row, include Include, isQuery bool, options RenderOptions) []byte {
	destination = appendColumn(append(destination, `{"ids":`...), lists, columnIDsOnly, isQuery, options)
	for bit, name := range includeNames {
		column := Include(1 << bit)
		if column == includeDistances && !isQuery || column == includeVersions && !include.HasVersions() {
			continue
		}
		destination = append(append(append(destination, `,"`...), name...), `":`...)
		if include&column == 0 {
			destination = append(destination, "null"...)
			continue
		}
		if column == includeEmbeddings && include&base64Embeddings != 0 {
			column = base64Embeddings
		}
		destination = appendColumn(destination, lists, column, isQuery, options)
	}
	destination = append(destination, `,"include":[`...)
	for bit, name := range includeNames {
		if include&(1<<bit) != 0 {
			destination = append(append(append(destination, '"'), name...), `",`...)
		}
	}
	return append(append(closeArray(destination), options.ExtraFields...), '}')
}

func appendColumn(destination []byte, lists [][]query.Row, column Include, isQuery bool, options RenderOptions) []byte {
	if !isQuery {
		return appendCells(destination, lists[0], column, options)
	}
	destination = append(destination, '[')
	for _, rows := range lists {
		destination = append(appendCells(destination, rows, column, options), ',')
	}
	return closeArray(destination)
}

func appendCells(destination []byte, rows []query.Row, column Include, options RenderOptions) []byte {
	destination = append(destination, '[')
	if column == includeEmbeddings && options.RunParts != nil && len(rows) > 0 && len(rows)*len(rows[0].Vector) >= 2*floatsPerPart {
		return closeArray(appendEmbeddingsInParts(destination, rows, options.RunParts))
	}
	return closeArray(appendElements(destination, rows, column, options.Stream))
}

// appendElements appends the cell of each row and a comma.
func appendElements(destination []byte, rows []query.Row, column Include, stream *Stream) []byte {
	for index := range rows {
		if stream != nil {
			if destination = stream.flushText(destination); stream.Err != nil {
				break
			}
		}
		destination = append(appendCell(destination, &rows[index], column), ',')
	}
	return destination
}

func appendCell(destination []byte, row *query.Row, column Include) []byte {
	switch column {
	case includeEmbeddings:
		return jsoncodec.AppendVector(destination, row.Vector)
	case base64Embeddings:
		return jsoncodec.AppendBase64Vector(destination, row.Vector)
	case includeDocuments:
		return appendNullableString(destination, row.Document)
	case includeURIs:
		return appendNullableString(destination, row.URI)
	case includeMetadatas:
		return appendMetadata(destination, row.Metadata)
	case includeDistances:
		return jsoncodec.AppendFloat32(destination, float32(clampDistance(float64(row.Distance))))
	case includeVersions:
		return strconv.AppendUint(destination, uint64(row.Version), 10)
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

// EstimateResponseBytes returns the approximate length of the response for lists, without escapes.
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

// EstimateEscapeBytes returns an upper bound of what JSON escapes add to the response for lists. It reads all their text.
func EstimateEscapeBytes(lists [][]query.Row) (sizeBytes int) {
	for _, rows := range lists {
		for index := range rows {
			for _, text := range [...][]byte{rows[index].ID, rows[index].Document, rows[index].URI, rows[index].Metadata} {
				sizeBytes += jsoncodec.CountEscapeBytes(text)
			}
		}
	}
	return sizeBytes
}
