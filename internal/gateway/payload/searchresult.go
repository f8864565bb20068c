package payload

import (
	"math"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/plan"
)

// AppendResponse appends the response to the request. lists is parallel to Searches, which have their own columns.
func (r *SearchRequest) AppendResponse(destination []byte, lists [][]query.Row, _ Include, options RenderOptions) []byte {
	destination = appendColumn(append(destination, `{"ids":`...), lists, columnIDsOnly, true, options)
	// appendList returns nil if its search does not select the column.
	appendField := func(name string, appendList func(index int) []byte) {
		destination = append(append(append(destination, `,"`...), name...), `":[`...)
		for index := range lists {
			if extended := appendList(index); extended != nil {
				destination = append(extended, ',')
			} else {
				destination = append(destination, "null,"...)
			}
		}
		destination = closeArray(destination)
	}
	for _, column := range [...]Include{includeDocuments, includeEmbeddings, includeMetadatas} {
		appendField(includeNames[bits.TrailingZeros(uint(column))], func(index int) []byte {
			if r.Searches[index].Include&column.GetStoredColumns() == 0 {
				return nil
			}
			return appendCells(destination, lists[index], column, options)
		})
	}
	appendField("scores", func(index int) []byte {
		if !slices.Contains(r.selectedKeys[index], plan.ScoreKey) {
			return nil
		}
		return appendScores(destination, lists[index])
	})
	appendField("select", func(index int) []byte {
		text := append(destination, '[')
		for _, key := range r.selectedKeys[index] {
			text = append(jsoncodec.AppendString(text, []byte(key)), ',')
		}
		return closeArray(text)
	})
	return append(destination, '}')
}

// appendScores appends null for a score that is not finite.
func appendScores(destination []byte, rows []query.Row) []byte {
	destination = append(destination, '[')
	for index := range rows {
		if score := rows[index].Distance; math.Abs(float64(score)) <= math.MaxFloat32 {
			destination = append(jsoncodec.AppendFloat32(destination, score), ',')
		} else {
			destination = append(destination, "null,"...)
		}
	}
	return closeArray(destination)
}
