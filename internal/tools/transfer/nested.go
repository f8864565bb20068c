package transfer

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// NestedMetadata is what an import does with a value that metadata cannot hold: an object other than a sparse vector, or an
// array whose elements are not scalars of one type.
type NestedMetadata string

// The treatments of nested values. The zero value is RejectNested.
const (
	RejectNested NestedMetadata = "error"
	// SerializeNested stores the value as a string of JSON.
	SerializeNested NestedMetadata = "json"
	// FlattenNested stores each member of an object under a key such as loc.from, and serializes the rest.
	FlattenNested NestedMetadata = "flatten"
)

// nestedRewriter converts the nested values of one record.
type nestedRewriter struct {
	options *ImportOptions
	// keys are those of the record's metadata.
	keys       map[string]bool
	hasChanged bool
	err        error
}

// rewriteNestedValues returns line with its nested values converted, or nil if it has none or is not valid JSON.
func rewriteNestedValues(line []byte, options *ImportOptions) ([]byte, error) {
	r := nestedRewriter{options: options, keys: map[string]bool{}}
	rewritten := appendMembers([]byte("{"), line, func(destination []byte, name string, value []byte) []byte {
		if name == options.Fields[4] {
			var unquoted string
			if json.Unmarshal(value, &unquoted) == nil && unquoted != "" {
				value = []byte(unquoted)
			}
			if members := appendMembers([]byte("{"), value, r.appendMetadataMember); members != nil {
				value = closeObject(members)
			}
		} else if options.storesAsMetadata(name) {
			return r.appendMetadataMember(destination, name, value)
		}
		return appendMember(destination, name, value)
	})
	if rewritten == nil || !r.hasChanged {
		return nil, nil
	}
	return closeObject(rewritten), r.err
}

// appendMembers calls appendOne for each member of object. It returns nil if object is not a JSON object.
func appendMembers(destination, object []byte, appendOne func(destination []byte, name string, value []byte) []byte) []byte {
	var decoder jsoncodec.Decoder
	decoder.Reset(object)
	for name := range decoder.IterateObject() {
		if value := decoder.SkipValueWithNaN(); value != nil {
			destination = appendOne(destination, string(name), value)
		}
	}
	if decoder.Finish() != nil {
		return nil
	}
	return destination
}

func appendMember(destination []byte, name string, value []byte) []byte {
	return append(append(append(jsoncodec.AppendString(destination, []byte(name)), ':'), value...), ',')
}

func closeObject(members []byte) []byte { return append(bytes.TrimSuffix(members, []byte(",")), '}') }

func (r *nestedRewriter) appendMetadataMember(destination []byte, key string, value []byte) []byte {
	if isNested(value) {
		r.hasChanged = true
		if r.options.NestedMetadata == FlattenNested {
			if flattened := appendMembers(destination, value, func(destination []byte, name string, member []byte) []byte {
				return r.appendMetadataMember(destination, key+"."+name, member)
			}); len(flattened) > len(destination) {
				return flattened
			}
		}
		r.options.reportNotice("The nested values of the metadata key %.80q are stored as strings of JSON.", key)
		var compact bytes.Buffer
		if json.Compact(&compact, value) == nil { // It refuses NaN.
			value = compact.Bytes()
		}
		value = jsoncodec.AppendString(nil, value)
	}
	if r.keys[key] {
		r.err = fmt.Errorf("%.80s: the record has two values for this metadata key", key)
	}
	r.keys[key] = true
	return appendMember(destination, key, value)
}

// isNested takes a valid JSON value. An invalid sparse vector is not nested, so that it stays an error.
func isNested(value []byte) (hasNesting bool) {
	var decoder jsoncodec.Decoder
	switch decoder.Reset(value); decoder.PeekKind() {
	case jsoncodec.KindObject:
		sparseFieldCount := 0
		for name := range decoder.IterateObject() {
			if decoder.SkipValueWithNaN(); string(name) == "indices" || string(name) == "values" {
				sparseFieldCount++
			}
		}
		return sparseFieldCount < 2
	case jsoncodec.KindArray:
		var firstKind jsoncodec.Kind
		for index := range decoder.IterateArray() {
			kind := decoder.PeekKind()
			if decoder.SkipValueWithNaN(); index == 0 {
				firstKind = kind
			}
			hasNesting = hasNesting || kind != firstKind || kind != jsoncodec.KindBool && kind != jsoncodec.KindNumber && kind != jsoncodec.KindString
		}
	default:
	}
	return hasNesting
}
