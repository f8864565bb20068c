package payload

import (
	"slices"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query"
)

const collectionsName = "collections"

var collectionsQueryFieldNames = append([]string{collectionsName}, queryFieldNames...)

// ParseCollectionsQuery decodes the body of a query over several collections. Each collection receives the whole
// query, so the limits on its size apply to the sum.
func (p *Parser) ParseCollectionsQuery(body []byte) (Selection, error) {
	selection, err := p.parseQuery(body, collectionsQueryFieldNames)
	if err != nil {
		return selection, err
	}
	collectionCount, idBytes := len(selection.CollectionIDs), 0
	if collectionCount == 0 {
		return selection, newInvalidError("%s: expected 1 to %d collection IDs", collectionsName, maxQueriedCollectionCount)
	}
	for _, id := range selection.IDs {
		idBytes += len(id)
	}
	for _, size := range [...]struct {
		field, unit  string
		value, limit int
	}{
		{"query_embeddings", "query vectors", len(selection.Vectors), maxQueryVectorCount},
		{"n_results", "results", selection.Limit * len(selection.Vectors), maxResultCount},
		{"where and where_document", "encoded bytes", len(selection.Filter), maxFilterBytes},
		{"ids", "bytes", idBytes, maxSelectorIDBytes},
	} {
		if size.value*collectionCount > size.limit {
			return selection, newInvalidError("%s: %d %s for each of %d collections exceed the limit of %d in total",
				size.field, size.value, size.unit, collectionCount, size.limit)
		}
	}
	return selection, nil
}

func (p *Parser) readCollectionIDs() (ids []collection.ID) {
	for index := range p.decoder.IterateArray() {
		text := p.decoder.ReadString()
		switch id, err := uuid.ParseBytes(text); {
		case index == maxQueriedCollectionCount:
			p.decoder.Failf("the request exceeds the limit of %d collections", maxQueriedCollectionCount)
		case err != nil:
			p.decoder.Failf("expected a collection ID, which is a UUID, got %.60q", text)
		case slices.Contains(ids, collection.ID(id)):
			p.decoder.Failf("the collection ID %s occurs twice", id)
		default:
			ids = append(ids, collection.ID(id))
		}
	}
	return ids
}

// CollectionIDCellBytes is the size of one row in the result of EncodeCollectionIDsField.
const CollectionIDCellBytes = len(`"00000000-0000-0000-0000-000000000000",`)

// EncodeCollectionIDsField returns the RenderOptions.ExtraFields for a result of query.Service.SearchCollections.
func EncodeCollectionIDsField(lists [][]query.Row, ids []collection.ID, idIndexes []byte) []byte {
	cells := make([]string, len(ids))
	for index, id := range ids {
		cells[index] = `"` + id.String() + `",`
	}
	field := append(make([]byte, 0, CollectionIDCellBytes*(len(idIndexes)+1)+3*len(lists)), `,"collection_ids":[`...)
	for _, rows := range lists {
		field = append(field, '[')
		for _, idIndex := range idIndexes[:len(rows)] {
			field = append(field, cells[idIndex]...)
		}
		field, idIndexes = append(closeArray(field), ','), idIndexes[len(rows):]
	}
	return closeArray(field)
}

// FormatSpace returns the quoted name of space in the API.
func FormatSpace(space collection.Space) string { return spaceTexts[space] }
