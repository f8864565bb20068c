package payload

import (
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/platform/version"
)

// filterSize counts the parts of where and where_document together.
type filterSize struct{ nodeCount, valueCount, regexCount, patternBytes, instructionCount int }

// readSingleField reads an object with exactly one key. It returns nil after a failure.
func (p *Parser) readSingleField(readValue func(key []byte) *filter.Filter) *filter.Filter {
	var node *filter.Filter
	for key := range p.decoder.IterateObject() {
		if node != nil {
			p.decoder.Failf("a filter object must have exactly one key; combine conditions with $and")
		} else {
			node = readValue(key)
		}
	}
	if node == nil {
		p.decoder.Failf("a filter object must have exactly one key, got {}")
	}
	if p.decoder.HasFailed() {
		return nil
	}
	return node
}

// readFilter reads a where object, or a where_document object if isDocumentFilter.
func (p *Parser) readFilter(isDocumentFilter bool, depth int) *filter.Filter {
	if depth > maxFilterDepth {
		p.decoder.Failf("the filter exceeds the limit of %d nesting levels", maxFilterDepth)
	}
	return p.readSingleField(func(key []byte) *filter.Filter {
		if string(key) != "$and" && string(key) != "$or" {
			if p.filterSize.nodeCount++; p.filterSize.nodeCount > maxFilterNodeCount {
				p.decoder.Failf("the filter exceeds the limit of %d conditions", maxFilterNodeCount)
			}
		}
		switch {
		case string(key) == "$and":
			return filter.NewAnd(p.readChildren(isDocumentFilter, depth+1)...)
		case string(key) == "$or":
			return filter.NewOr(p.readChildren(isDocumentFilter, depth+1)...)
		case isDocumentFilter:
			return p.readDocumentOperand(key)
		case string(key) == "#document":
			return p.readSingleField(p.readDocumentOperand)
		}
		p.checkMetadataKey(key)
		p.valueArena = p.valueArena[:0]
		if p.decoder.PeekKind() != jsoncodec.KindObject {
			return filter.NewEquals(key, p.readScalar())
		}
		return p.readSingleField(func(operator []byte) *filter.Filter { return p.readMetadataOperand(key, operator) })
	})
}

func (p *Parser) readChildren(isDocumentFilter bool, depth int) []*filter.Filter {
	var children []*filter.Filter
	for range p.decoder.IterateArray() {
		children = append(children, p.readFilter(isDocumentFilter, depth))
	}
	if len(children) == 0 {
		p.decoder.Failf("the array is empty")
	}
	return children
}

var comparisonsByOperator = map[string]filter.Comparison{
	"$lt": filter.Less, "$lte": filter.LessOrEqual, "$gt": filter.Greater, "$gte": filter.GreaterOrEqual,
}

func (p *Parser) readMetadataOperand(key, operator []byte) *filter.Filter {
	switch string(operator) {
	case "$eq":
		return filter.NewEquals(key, p.readScalar())
	case "$ne":
		return filter.Negate(filter.NewEquals(key, p.readScalar()))
	case "$in":
		return p.readValueSet(key)
	case "$nin":
		if leaf := p.readValueSet(key); leaf != nil {
			return filter.Negate(leaf)
		}
		return nil
	case "$contains":
		return filter.NewArrayContains(key, p.readScalar())
	case "$not_contains":
		return filter.Negate(filter.NewArrayContains(key, p.readScalar()))
	}
	comparison, isRange := comparisonsByOperator[string(operator)]
	if !isRange {
		p.decoder.Failf("unknown operator %.40q; expected $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $contains or $not_contains", operator)
		return nil
	}
	if kind := p.decoder.PeekKind(); kind == jsoncodec.KindString {
		p.requireVersion(version.QueryPlans, "a range on strings")
	} else if kind != jsoncodec.KindNumber {
		p.decoder.FailExpected("a number or a string")
	}
	return filter.NewRange(key, comparison, p.readScalar())
}

func (p *Parser) readValueSet(key []byte) *filter.Filter {
	p.readScalarList(maxFilterValueCount)
	if p.filterSize.valueCount += len(p.values); p.filterSize.valueCount > maxFilterValueCount {
		p.decoder.Failf("the filter exceeds the limit of %d values", maxFilterValueCount)
	}
	if p.decoder.HasFailed() {
		return nil
	}
	return filter.NewEquals(key, p.values...)
}

func (p *Parser) readDocumentOperand(operator []byte) *filter.Filter {
	switch string(operator) {
	case "$contains":
		return filter.NewDocumentContains(p.decoder.ReadString())
	case "$not_contains":
		return filter.Negate(filter.NewDocumentContains(p.decoder.ReadString()))
	case "$regex", "$not_regex":
		pattern := p.decoder.ReadString()
		p.filterSize.regexCount++
		p.filterSize.patternBytes += len(pattern)
		if p.filterSize.regexCount > maxFilterRegexCount || p.filterSize.patternBytes > filter.MaxPatternBytes {
			p.decoder.Failf("the filter has %d regular expressions of %d bytes in total; the limits are %d and %d",
				p.filterSize.regexCount, p.filterSize.patternBytes, maxFilterRegexCount, filter.MaxPatternBytes)
			return nil
		}
		if p.chargeWork(filter.RegexCompilationCost); p.decoder.HasFailed() {
			return nil
		}
		leaf, err := filter.NewDocumentRegex(pattern)
		if err != nil {
			p.decoder.Fail(err)
			return nil
		}
		if p.filterSize.instructionCount += leaf.GetInstructionCount(); p.filterSize.instructionCount > filter.MaxInstructionCount {
			p.decoder.Failf("the regular expressions of the filter compile to more than the limit of %d instructions in total", filter.MaxInstructionCount)
			return nil
		}
		// No reservation covers the program, and the next charge may wait.
		if leaf.ReleaseProgram(); string(operator) == "$not_regex" {
			return filter.Negate(leaf)
		}
		return leaf
	default:
		p.decoder.Failf("unknown operator %.40q; expected $contains, $not_contains, $regex or $not_regex", operator)
		return nil
	}
}
