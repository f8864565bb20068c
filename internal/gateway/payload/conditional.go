package payload

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/query/mutation"
)

const (
	ifVersionsName, readTokenName = "if_versions", "read_token"
	// maxSafeInteger bounds versions and tokens, which JavaScript holds in a number.
	maxSafeInteger = 1<<53 - 1
	// anyVersion stands for null until bindPreconditions removes it.
	anyVersion = table.RowVersion(math.MaxUint64)
)

// GetPreconditions returns the elements of the last body's if_versions that are not null.
func (p *Parser) GetPreconditions() []mutation.Precondition { return p.preconditions }

// readVersionsField returns false unless name is if_versions.
func (p *Parser) readVersionsField(name []byte) bool {
	if string(name) != ifVersionsName {
		return false
	}
	p.preconditions = []mutation.Precondition{}
	for index := range p.decoder.IterateArray() {
		precondition := mutation.Precondition{Version: anyVersion}
		if p.checkRecordIndex(index) && !p.decoder.SkipNull() {
			precondition.Version = table.RowVersion(p.decoder.ReadCount(maxSafeInteger))
		}
		p.preconditions = append(p.preconditions, precondition)
	}
	return true
}

// bindPreconditions gives each element of if_versions its ID.
func (p *Parser) bindPreconditions(idCount int, getID func(index int) []byte) error {
	if p.preconditions == nil {
		return nil
	}
	if len(p.preconditions) != idCount {
		return newInvalidError("%s: has %d elements, but ids has %d", ifVersionsName, len(p.preconditions), idCount)
	}
	for index := range p.preconditions {
		p.preconditions[index].ID = getID(index)
	}
	isNull := func(precondition mutation.Precondition) bool { return precondition.Version == anyVersion }
	p.preconditions = slices.DeleteFunc(p.preconditions, isNull)
	return nil
}

var patchFieldNames = []string{"ids", "where", "where_document", "metadata", "increment"}

// ParsePatch decodes the body of a patch.
func (p *Parser) ParsePatch(body []byte) (patch mutation.Patch, _ error) {
	var selection Selection
	err := p.parseSelection(body, &selection, patchFieldNames, func(name []byte) bool {
		switch string(name) {
		case "metadata":
			patch.Metadata = p.readMetadata(metadataRules{allowsNull: true, allowsArray: true, reservedKey: record.ExpiresAtKey})
		case "increment":
			patch.Increments = p.readMetadata(metadataRules{})
		default:
			return false
		}
		return true
	})
	if err != nil {
		return patch, err
	}
	if patch.IDs, patch.Filter = selection.IDs, selection.Filter; patch.IDs == nil && len(patch.Filter) == 0 {
		return patch, newInvalidError("a patch requires ids, where or where_document")
	}
	// Both objects have sorted keys, so the combination is shorter than their sum exactly if they share a key.
	hasSharedKey := len(record.CombineMetadata(nil, patch.Metadata, patch.Increments)) < len(patch.Metadata)+len(patch.Increments)
	for key, value := range patch.Increments.IterateFields() {
		if !value.IsNumber() {
			return patch, newInvalidError("increment: the value of key %.60q is not a number", key)
		}
		if hasSharedKey && patch.Metadata.FindValue(key) != nil {
			return patch, newInvalidError("increment: the key %.60q is also in metadata", key)
		}
	}
	return patch, nil
}
