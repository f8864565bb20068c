package payload

import (
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// filterSize counts the parts of where and where_document together.
type filterSize struct{ nodeCount, valueCount, regexCount, patternBytes, instructionCount int }

// readSingleField reads an object with exactly one key, or with none if allowsEmpty is set. It returns nil after a failure.
func (p *Parser) readSingleField(allowsEmpty bool, readValue func(key []byte) *filter.Filter) *filter.Filter {
	var node *filter.Filter
	for key := range p.decoder.IterateObject() {
		if node != nil {
			p.decoder.Failf("a filter object must have exactly one key; combine conditions with $and")
		} else {
			node = readValue(key)
		}
	}
	if node == nil && !allowsEmpty {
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
	return p.readSingleField(p.isSearch && depth == 1, func(key []byte) *filter.Filter {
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
		case string(key) == documentKey:
			return p.readSingleField(false, p.readDocumentOperand)
		case string(key) == idKey && p.isSearch:
			return p.readIDCondition()
		}
		p.checkMetadataKey(key)
		return p.readCondition(key)
	})
}

// readCondition reads a scalar, or an object with one operator.
func (p *Parser) readCondition(key []byte) *filter.Filter {
	p.valueArena = p.valueArena[:0]
	if p.decoder.PeekKind() != jsoncodec.KindObject {
		return filter.NewEquals(key, p.readOperand(key))
	}
	return p.readSingleField(false, func(operator []byte) *filter.Filter { return p.readMetadataOperand(key, operator) })
}

// readIDCondition reads a condition on #id, which needs no index.
func (p *Parser) readIDCondition() *filter.Filter {
	useCount := len(p.indexUses)
	condition := p.readCondition(nil)
	if p.indexUses = p.indexUses[:useCount]; p.decoder.HasFailed() || condition.Kind != filter.KindEquals || condition.Values[0].GetType() != record.TypeString {
		p.decoder.Failf("expected $eq, $ne, $in or $nin of strings")
		return nil
	}
	if condition.IsNegated {
		return filter.Negate(filter.NewIDEquals(condition.Values...))
	}
	return filter.NewIDEquals(condition.Values...)
}

// readOperand reads the scalar of a condition on key.
func (p *Parser) readOperand(key []byte) record.Value {
	value := p.readScalar()
	p.indexUses = append(p.indexUses, indexUse{key, indexKindsByType[value.GetType()]})
	return value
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
		return filter.NewEquals(key, p.readOperand(key))
	case "$ne":
		return filter.Negate(filter.NewEquals(key, p.readOperand(key)))
	case "$in":
		return p.readValueSet(key)
	case "$nin":
		if leaf := p.readValueSet(key); leaf != nil {
			return filter.Negate(leaf)
		}
		return nil
	case "$contains":
		return filter.NewArrayContains(key, p.readOperand(key))
	case "$not_contains":
		return filter.Negate(filter.NewArrayContains(key, p.readOperand(key)))
	}
	comparison, isRange := comparisonsByOperator[string(operator)]
	if !isRange {
		p.decoder.Failf("unknown operator %.40q; expected $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $contains or $not_contains", operator)
		return nil
	}
	if kind := p.decoder.PeekKind(); kind != jsoncodec.KindString && kind != jsoncodec.KindNumber {
		p.decoder.FailExpected("a number or a string")
	}
	return filter.NewRange(key, comparison, p.readOperand(key))
}

func (p *Parser) readValueSet(key []byte) *filter.Filter {
	p.readScalarList(maxFilterValueCount)
	if p.filterSize.valueCount += len(p.values); p.filterSize.valueCount > maxFilterValueCount {
		p.decoder.Failf("the filter exceeds the limit of %d values", maxFilterValueCount)
	}
	if p.decoder.HasFailed() {
		return nil
	}
	valueType := record.TypeNull
	for _, value := range p.values {
		valueType = max(valueType, value.GetType()) // Integers among floats count as floats.
	}
	p.indexUses = append(p.indexUses, indexUse{key, indexKindsByType[valueType]})
	return filter.NewEquals(key, p.values...)
}

func (p *Parser) readDocumentOperand(operator []byte) *filter.Filter {
	p.indexUses = append(p.indexUses, indexUse{[]byte(documentKey), indexFullText})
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
