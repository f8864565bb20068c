package payload

import (
	"iter"
	"maps"
	"slices"
)

// fieldReaders maps the name of each valid field of an object to the function that consumes its value.
type fieldReaders map[string]func()

// readFields reads an object in which a null field counts as absent. It rejects unknown, repeated and missing fields.
func (p *Parser) readFields(readers fieldReaders, requiredNames ...string) {
	var readNames []string
	for name := range p.iterateNonNullFields() {
		switch readValue := readers[string(name)]; {
		case readValue == nil:
			p.decoder.Failf("unknown field; expected %s", FormatAlternatives(slices.Sorted(maps.Keys(readers))))
		case slices.Contains(readNames, string(name)):
			p.decoder.Failf("the field occurs twice")
		default:
			readNames = append(readNames, string(name))
			readValue()
		}
	}
	for _, name := range requiredNames {
		if !slices.Contains(readNames, name) {
			p.decoder.Failf("the field %s is required", name)
		}
	}
}

func (p *Parser) iterateNonNullFields() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for name := range p.decoder.IterateObject() {
			if !p.decoder.SkipNull() && !yield(name) {
				return
			}
		}
	}
}
