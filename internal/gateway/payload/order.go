package payload

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

var orderSourcesByKey = map[string]table.OrderSource{"#id": table.OrderByID, "#inserted": table.OrderByInsertion, "#written": table.OrderByLastWrite}

func (p *Parser) readOrderKeys() (keys []table.OrderKey) {
	for index := range p.decoder.IterateArray() {
		if index == maxOrderKeyCount {
			p.decoder.Failf("the order exceeds the limit of %d keys", maxOrderKeyCount)
		}
		keys = append(keys, p.readOrderKey())
	}
	if len(keys) == 0 {
		p.decoder.Failf("the array is empty")
	}
	return keys
}

func (p *Parser) readOrderKey() (key table.OrderKey) {
	p.readFields(fieldReaders{
		"key": func() {
			text := p.decoder.ReadString()
			if key.Source = orderSourcesByKey[string(text)]; key.Source == table.OrderByMetadata {
				p.checkMetadataKey(text)
				key.MetadataKey = text
			}
		},
		"direction": func() {
			direction := p.decoder.ReadString()
			if key.IsDescending = string(direction) == "desc"; !key.IsDescending && string(direction) != "asc" {
				p.decoder.Failf(`expected "asc" or "desc", got %.40q`, direction)
			}
		},
	}, "key")
	return key
}

// A cursor is the URL-safe base64 of a digest and a sort key. The digest covers the format, the collection, its
// mutation.Codec's scope, the selector, the order and the sort key.
// It detects mistakes and is no secret: any sort key is a valid start of a page.
const cursorFormat, cursorDigestBytes = 1, 12

func (s *Selection) computeCursorDigest(id collection.ID, scope, sortKey []byte) []byte {
	digest := sha256.New()
	header := wire.AppendUvarint(wire.AppendBool(append([]byte{cursorFormat}, id[:]...), s.IDs != nil), uint64(len(s.IDs)))
	digest.Write(header)
	for _, fields := range [...][][]byte{s.IDs, {s.Filter, wire.Marshal(s.OrderKeys), sortKey}} {
		for _, field := range fields {
			digest.Write(wire.AppendUvarint(header[:0], uint64(len(field))))
			digest.Write(field)
		}
	}
	if s.isOrderedByOffset() {
		digest.Write(scope)
	}
	return digest.Sum(nil)[:cursorDigestBytes]
}

// isOrderedByOffset reports whether a position in the order depends on log offsets, which also break ties.
func (s *Selection) isOrderedByOffset() bool {
	for _, key := range s.OrderKeys {
		switch key.Source {
		case table.OrderByID:
			return false
		case table.OrderByInsertion, table.OrderByLastWrite:
			return true
		default:
		}
	}
	return true
}

// validateCursor checks the fields beside a cursor, and sets the default order.
func (s *Selection) validateCursor(hasOffset bool) error {
	switch {
	case hasOffset:
		return newInvalidError("offset: cannot be combined with cursor")
	case s.Limit < 1:
		return newInvalidError("cursor: requires a limit of at least 1")
	case s.OrderKeys == nil:
		s.OrderKeys = []table.OrderKey{{Source: table.OrderByInsertion}}
	}
	return nil
}

// DecodeOrder returns the order of a get of the collection id, or nil for insertion order without a cursor.
func (s *Selection) DecodeOrder(id collection.ID, scope []byte) (*table.Order, error) {
	if s.OrderKeys == nil {
		return nil, nil
	}
	if len(s.Cursor) == 0 {
		return &table.Order{Keys: s.OrderKeys}, nil
	}
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, s.Cursor)
	hasScope := func(scope []byte) bool {
		return bytes.Equal(decoded[:cursorDigestBytes], s.computeCursorDigest(id, scope, decoded[cursorDigestBytes:]))
	}
	// A cursor of release 7af6b8b has no scope, and stays valid.
	if err != nil || len(decoded) <= cursorDigestBytes || !hasScope(scope) && !hasScope(nil) {
		return nil, newInvalidError("cursor: %.40q is not a next_cursor of this collection with these ids, where, where_document and order_by, "+
			"or it precedes a restore of the cluster or an accepted loss", s.Cursor)
	}
	return &table.Order{Keys: s.OrderKeys, After: decoded[cursorDigestBytes:]}, nil
}

// EncodeCursorField returns a value of RenderOptions.ExtraFields. lastSortKey is nil if no record follows the page.
func (s *Selection) EncodeCursorField(id collection.ID, scope, lastSortKey []byte) []byte {
	switch {
	case s.Cursor == nil:
		return nil
	case lastSortKey == nil:
		return []byte(`,"next_cursor":null`)
	}
	cursor := append(s.computeCursorDigest(id, scope, lastSortKey), lastSortKey...)
	return append(base64.RawURLEncoding.AppendEncode([]byte(`,"next_cursor":"`), cursor), '"')
}
