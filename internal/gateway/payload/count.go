package payload

import (
	"strconv"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/query"
)

var countFieldNames = []string{"ids", "where", "where_document", "group_by"}

// ParseCount decodes the body of a count. The caller sets Collection.
func (p *Parser) ParseCount(body []byte) (request query.CountRequest, err error) {
	var selection Selection
	err = p.parseSelection(body, &selection, countFieldNames, func(name []byte) bool {
		if string(name) != "group_by" {
			return false
		}
		request.GroupKey = append([]byte{}, p.readText(maxMetadataKeyBytes)...)
		if len(request.GroupKey) == 0 || request.GroupKey[0] == '#' {
			p.decoder.Failf("expected a metadata key, got %.40q", request.GroupKey)
		}
		return true
	})
	request.Selector = selection.Selector
	return request, err
}

// EstimateCountResponseBytes returns the approximate length of the response for result.
func EstimateCountResponseBytes(result *query.CountResult) int {
	const bytesPerObject = 48
	sizeBytes := bytesPerObject
	for _, group := range result.Groups {
		sizeBytes += bytesPerObject + len(group.Value) + jsoncodec.CountEscapeBytes(group.Value)
	}
	return sizeBytes
}

// AppendCountResponse appends the response to a count, with the field groups if hasGroups is set.
func AppendCountResponse(destination []byte, result *query.CountResult, hasGroups bool) []byte {
	destination = strconv.AppendInt(append(destination, `{"count":`...), int64(result.RecordCount), 10)
	if !hasGroups {
		return append(destination, '}')
	}
	destination = append(destination, `,"groups":[`...)
	for _, group := range result.Groups {
		destination = append(destination, `{"value":`...)
		if len(group.Value) == 0 {
			destination = append(destination, "null"...)
		} else {
			destination = appendScalar(destination, group.Value)
		}
		destination = append(strconv.AppendInt(append(destination, `,"count":`...), int64(group.RowCount), 10), "},"...)
	}
	return append(closeArray(destination), '}')
}
