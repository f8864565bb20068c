package payload

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/mutation"
)

// Include is a set of response columns. Bit i stands for includeNames[i].
type Include uint8

const (
	includeEmbeddings Include = 1 << iota
	includeDocuments
	includeURIs
	includeMetadatas
	includeDistances
	includeVersions
	// base64Embeddings is no column. It selects the encoding of includeEmbeddings.
	base64Embeddings
)

var includeNames = [...]string{"embeddings", "documents", "uris", "metadatas", "distances", "versions"}

// GetStoredColumns returns the columns that the query service must read.
func (i Include) GetStoredColumns() query.Include {
	var columns query.Include
	for bit, column := range [...]query.Include{query.IncludeVector, query.IncludeDocument, query.IncludeURI, query.IncludeMetadata} {
		if i&(1<<bit) != 0 {
			columns |= column
		}
	}
	if i.HasVersions() {
		columns |= query.IncludeVersion
	}
	return columns
}

// HasVersions reports whether the response has the column versions.
func (i Include) HasVersions() bool { return i&includeVersions != 0 }

// Selection is the body of a get, query or delete.
type Selection struct {
	query.Selector
	// SentIDCount includes the empty IDs, which IDs omits because no record has one.
	SentIDCount int
	Include     Include
	// Limit is n_results for a query, and otherwise limit or query.NoLimit.
	Limit   int
	Offset  int
	Vectors [][]float32
	// CollectionIDs is set by ParseCollectionsQuery.
	CollectionIDs []collection.ID
	// OrderKeys is nil for insertion order without a cursor.
	OrderKeys []table.OrderKey
	// Cursor is nil if the request has none, and empty for the first page.
	Cursor []byte
	// Token is the read_token of a transaction's get, or 0.
	Token mutation.EncodedToken
}

// defaultResultCount is the n_results of a query that has none.
const defaultResultCount = 10

const encodingName = "embedding_encoding"

var (
	getFieldNames    = []string{"ids", "where", "where_document", "include", "limit", "offset", "order_by", "cursor", encodingName}
	queryFieldNames  = []string{"query_embeddings", "n_results", "ids", "where", "where_document", "include", encodingName}
	deleteFieldNames = []string{"ids", "where", "where_document", "limit", ifVersionsName}
)

// ParseGet decodes the body of a get.
func (p *Parser) ParseGet(body []byte) (Selection, error) { return p.parseGet(body, getFieldNames) }

func (p *Parser) parseGet(body []byte, validNames []string) (Selection, error) {
	selection := Selection{Include: includeDocuments | includeMetadatas, Limit: query.NoLimit}
	hasOffset := false
	err := p.parseSelection(body, &selection, validNames, func(name []byte) bool {
		switch string(name) {
		case "include":
			selection.Include = selection.Include&base64Embeddings | p.readInclude()
		case encodingName:
			selection.Include = selection.Include&^base64Embeddings | p.readEmbeddingEncoding()
		case "limit":
			selection.Limit = p.readRowCount()
		case "offset":
			selection.Offset, hasOffset = p.readRowCount(), true
		case readTokenName:
			if !slices.Contains(validNames, readTokenName) {
				return false
			}
			selection.Token = p.readToken()
		case "order_by":
			selection.OrderKeys = p.readOrderKeys()
		case "cursor":
			selection.Cursor = p.decoder.ReadString()
		default:
			return false
		}
		return true
	})
	if err == nil && selection.Cursor != nil {
		err = selection.validateCursor(hasOffset)
	}
	return selection, err
}

// ParseQuery decodes the body of a query.
func (p *Parser) ParseQuery(body []byte) (Selection, error) {
	return p.parseQuery(body, queryFieldNames)
}

func (p *Parser) parseQuery(body []byte, validNames []string) (Selection, error) {
	selection := Selection{Include: includeDocuments | includeMetadatas | includeDistances, Limit: defaultResultCount}
	hasVectors := false
	err := p.parseSelection(body, &selection, validNames, func(name []byte) bool {
		switch string(name) {
		case "include":
			selection.Include = selection.Include&base64Embeddings | p.readInclude()
		case encodingName:
			selection.Include = selection.Include&^base64Embeddings | p.readEmbeddingEncoding()
		case "n_results":
			selection.Limit = p.decoder.ReadCount(maxResultCount)
		case "query_embeddings":
			selection.Vectors, hasVectors = p.readQueryVectors(), true
		case collectionsName:
			if !slices.Contains(validNames, collectionsName) {
				return false
			}
			selection.CollectionIDs = p.readCollectionIDs()
		default:
			return false
		}
		return true
	})
	switch {
	case err != nil:
	case !hasVectors:
		err = newInvalidError("query_embeddings: the field is required")
	case selection.Limit*len(selection.Vectors) > maxResultCount:
		err = newInvalidError("n_results: %d results for each of %d query vectors exceed the limit of %d in total",
			selection.Limit, len(selection.Vectors), maxResultCount)
	}
	return selection, err
}

// ParseDelete decodes the body of a delete. It sets the result of GetPreconditions.
func (p *Parser) ParseDelete(body []byte) (Selection, error) {
	selection := Selection{Limit: query.NoLimit}
	err := p.parseSelection(body, &selection, deleteFieldNames, func(name []byte) bool {
		if string(name) == "limit" {
			selection.Limit = p.readRowCount()
		}
		return string(name) == "limit" || p.readVersionsField(name)
	})
	switch {
	case err != nil:
	case len(selection.Filter) == 0 && selection.Limit != query.NoLimit:
		err = newInvalidError("limit: %d requires where or where_document", selection.Limit)
	case len(selection.Filter) == 0 && selection.IDs != nil && selection.SentIDCount == 0:
		err = newInvalidError("ids: the array is empty")
	case p.preconditions != nil && (len(selection.Filter) > 0 || len(selection.IDs) != max(1, selection.SentIDCount)):
		err = newInvalidError("%s: requires ids that are not empty, and neither where nor where_document", ifVersionsName)
	default:
		err = p.bindPreconditions(len(selection.IDs), func(index int) []byte { return selection.IDs[index] })
	}
	return selection, err
}

// parseSelection decodes ids, where and where_document into selection, and passes other fields to readField.
func (p *Parser) parseSelection(
	body []byte, selection *Selection, validNames []string, readField func(name []byte) bool,
) error {
	var where, whereDocument *filter.Filter
	err := p.parseBody(body, validNames, func(name []byte) bool {
		switch string(name) {
		case "ids":
			selection.IDs, selection.SentIDCount = p.readSelectorIDs()
		case "where":
			where = p.readFilter(false, 1)
		case "where_document":
			whereDocument = p.readFilter(true, 1)
		default:
			return readField(name)
		}
		return true
	})
	if err != nil {
		return err
	}
	p.encodedFilter = filter.AppendFilter(p.encodedFilter[:0], filter.NewAnd(where, whereDocument))
	if selection.Filter = p.encodedFilter; len(selection.Filter) > maxFilterBytes {
		return newInvalidError("where and where_document: %d encoded bytes exceed the limit of %d", len(selection.Filter), maxFilterBytes)
	}
	return nil
}

// readSelectorIDs never returns nil, which would select every record.
func (p *Parser) readSelectorIDs() (ids [][]byte, sentCount int) {
	sizeBytes := 0
	for index := range p.decoder.IterateArray() {
		if p.checkRecordIndex(index) {
			id := p.readText(maxIDBytes)
			if sentCount++; len(id) > 0 {
				p.ids = append(p.ids, id)
			}
			if sizeBytes += len(id); sizeBytes > maxSelectorIDBytes {
				p.decoder.Fail(errcode.Errorf(errcode.TooLarge, "the IDs exceed the limit of %d bytes in total", maxSelectorIDBytes))
			}
		}
	}
	if p.ids == nil {
		return [][]byte{}, sentCount
	}
	return p.ids, sentCount
}

// readRowCount reads a limit or an offset. No collection has enough rows for the clamp to matter, and
// it keeps their sum from overflowing.
func (p *Parser) readRowCount() int { return min(p.decoder.ReadCount(math.MaxInt), math.MaxInt32) }

func (p *Parser) readQueryVectors() [][]float32 {
	dimension := 0
	for index := range p.decoder.IterateArray() {
		if index == maxQueryVectorCount {
			p.decoder.Failf("the request exceeds the limit of %d query vectors", maxQueryVectorCount)
		}
		p.vectors = append(p.vectors, p.readVector(&dimension))
	}
	return p.vectors
}

func (p *Parser) readInclude() Include {
	var include Include
	for range p.decoder.IterateArray() {
		name := p.decoder.ReadString()
		if bit := slices.Index(includeNames[:], string(name)); bit >= 0 {
			include |= 1 << bit
		} else {
			p.decoder.Failf("expected one of %v, got %.40q", includeNames, name)
		}
	}
	return include
}

func (p *Parser) readEmbeddingEncoding() Include {
	name := p.decoder.ReadString()
	if string(name) == "base64" {
		return base64Embeddings
	}
	if string(name) != "float" {
		p.decoder.Failf("expected float or base64, got %.40q", name)
	}
	return 0
}
