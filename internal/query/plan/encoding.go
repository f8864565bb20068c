package plan

import (
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Encoding says how a message between query nodes states its rank and aggregate. The values are transmitted.
type Encoding uint8

// The first three are shorter, so a plan uses one of them whenever it can. The values 4 to 8 are retired.
const (
	encodingDistance  Encoding = 1
	encodingInsertion Encoding = 2
	encodingCount     Encoding = 3
	// With encodingExtended, the message has a length-prefixed extension.
	encodingExtended Encoding = 9
)

// extension holds the stages that have no fixed field in a message.
type extension struct {
	GroupKey     []byte          `cbor:"1,keyasint,omitempty"`
	Order        *table.Order    `cbor:"2,keyasint,omitempty"`
	Terms        *text.Query     `cbor:"3,keyasint,omitzero"`
	CountedTerms *text.Query     `cbor:"4,keyasint,omitzero"`
	Searches     []Search        `cbor:"5,keyasint,omitempty"`
	ChangesAfter table.ChangeKey `cbor:"6,keyasint,omitempty"`
}

// SelectEncoding returns the oldest Encoding that can state the plan.
func (p *Plan) SelectEncoding() Encoding {
	if len(p.Searches) > 0 {
		return encodingExtended
	}
	switch p.selectStage() {
	case &distanceStage:
		return encodingDistance
	case &insertionStage:
		return encodingInsertion
	case &countStage:
		return encodingCount
	default:
		return encodingExtended
	}
}

// AppendExtension appends nothing for a plan with a fixed encoding.
func (p *Plan) AppendExtension(destination []byte) []byte {
	if p.SelectEncoding() != encodingExtended {
		return destination
	}
	return wire.AppendBytes(destination, wire.Marshal(extension{p.GroupKey, p.Order, p.Terms, p.CountedTerms, p.Searches, p.ChangesAfter}))
}

// ReadExtension completes a plan whose fixed fields are set. It fails reader if they contradict encoding.
func (p *Plan) ReadExtension(reader *wire.Reader, encoding Encoding) {
	if encoding != encodingDistance && len(p.Vectors) == 0 {
		p.Vectors = nil
	}
	if p.CountsRows = encoding == encodingCount; encoding == encodingExtended {
		var decoded extension
		if wire.Unmarshal(reader.ReadBytes(), &decoded) != nil || decoded.Order != nil && len(decoded.Order.Keys) == 0 {
			reader.Fail()
		}
		p.GroupKey, p.Order = decoded.GroupKey, decoded.Order
		p.Terms, p.CountedTerms, p.Searches = decoded.Terms, decoded.CountedTerms, decoded.Searches
		if p.ChangesAfter = decoded.ChangesAfter; p.ChangesAfter != nil && (len(p.ChangesAfter) < table.MinChangeKeyBytes || p.Limit < 1) {
			reader.Fail()
		}
	}
	if p.SelectEncoding() != encoding {
		reader.Fail()
	}
}
