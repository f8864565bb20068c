package differential

import (
	"regexp"
	"slices"
	"strings"
)

var documentPatterns = []string{
	"^tea", "tea$", "(?i)TEA", "^$", "a.*b", "(?m)^42", "[0-9]{4}", "te?a|milk", "(?s)a.b", "ab+a", "^.?$", "(?m)a$", "e.{0,20}[0-9]{2}",
}

// condition is a filter with its meaning in the model.
type condition struct {
	expression object
	matchRow   predicate
}

// generateSelector adds any of ids, where and where_document to request, and returns their predicates.
func (g *generator) generateSelector(request object, needsFilter bool) (predicates []predicate) {
	if g.isOneIn(6) {
		ids := g.generateIDs(1 + g.generateCount(5, 200, g.idCount))
		request["ids"], predicates = ids, append(predicates, createIDPredicate(ids))
	}
	if g.isOneIn(4) {
		generated := g.generateDocumentFilter(2)
		request["where_document"], predicates, needsFilter = generated.expression, append(predicates, generated.matchRow), false
	}
	if needsFilter || !g.isOneIn(3) {
		generated := g.generateFilter(3)
		request["where"], predicates = generated.expression, append(predicates, generated.matchRow)
	}
	return predicates
}

func createIDPredicate(ids []string) predicate {
	isSelected := map[string]bool{}
	for _, id := range ids {
		isSelected[id] = true
	}
	return func(stored *row) bool { return isSelected[stored.id] }
}

func (g *generator) generateCombination(generateChild func(maxDepth int) condition, maxDepth int) condition {
	operator := chooseElement(g, "$and", "$or")
	var expressions []object
	var predicates []predicate
	for range 1 + g.random.IntN(3) {
		child := generateChild(maxDepth - 1)
		expressions, predicates = append(expressions, child.expression), append(predicates, child.matchRow)
	}
	isDisjunction := operator == "$or"
	return condition{object{operator: expressions}, func(stored *row) bool {
		return slices.ContainsFunc(predicates, func(matchRow predicate) bool { return matchRow(stored) == isDisjunction }) == isDisjunction
	}}
}

// chooseOperator returns the positive operator with matchRow, or its exact complement.
func (g *generator) chooseOperator(positive, negative string, operand any, matchRow predicate) condition {
	if g.isOneIn(3) {
		return condition{object{negative: operand}, func(stored *row) bool { return !matchRow(stored) }}
	}
	return condition{object{positive: operand}, matchRow}
}

func (g *generator) generateDocumentFilter(maxDepth int) condition {
	if maxDepth > 0 && g.isOneIn(4) {
		return g.generateCombination(g.generateDocumentFilter, maxDepth)
	}
	if g.isOneIn(3) {
		pattern := regexp.MustCompile(chooseElement(g, documentPatterns...))
		return g.chooseOperator("$regex", "$not_regex", pattern.String(), func(stored *row) bool {
			return stored.document != nil && pattern.MatchString(*stored.document)
		})
	}
	text := ""
	for text == "" {
		text = g.generateWords(1 + g.random.IntN(3))
	}
	return g.chooseOperator("$contains", "$not_contains", text, func(stored *row) bool {
		return stored.document != nil && strings.Contains(*stored.document, text)
	})
}

func (g *generator) generateFilter(maxDepth int) condition {
	if maxDepth > 0 && g.isOneIn(3) {
		return g.generateCombination(g.generateFilter, maxDepth)
	}
	key, kind, isList := g.generateKey()
	var leaf condition
	switch {
	case g.isOneIn(10):
		key, leaf = "#document", g.generateDocumentFilter(0)
	case g.isOneIn(7) || (isList && g.isOneIn(2)):
		operand := g.generateScalar(kind)
		leaf = g.chooseOperator("$contains", "$not_contains", operand, func(stored *row) bool {
			list, _ := stored.metadata[key].([]any)
			return slices.ContainsFunc(list, func(element any) bool { return isEqualScalar(element, operand) })
		})
	default:
		leaf = g.generateComparison(key, kind)
	}
	return condition{object{key: leaf.expression}, leaf.matchRow}
}

func (g *generator) generateComparison(key string, kind scalarKind) condition {
	switch g.random.IntN(3) {
	case 0:
		operand := g.generateScalar(kind)
		return g.chooseOperator("$eq", "$ne", operand, func(stored *row) bool { return isEqualScalar(stored.metadata[key], operand) })
	case 1:
		operands := g.generateList(kind, 1+g.generateCount(3, 30))
		return g.chooseOperator("$in", "$nin", operands, func(stored *row) bool {
			value := stored.metadata[key]
			return value != nil && slices.ContainsFunc(operands, func(operand any) bool { return isEqualScalar(value, operand) })
		})
	}
	if kind != kindSmallInteger {
		kind = kindBoundaryNumber
	}
	operand, operator := g.generateScalar(kind), chooseElement(g, "$lt", "$lte", "$gt", "$gte")
	matchingOrders := map[string][]int{"$lt": {-1}, "$lte": {-1, 0}, "$gt": {1}, "$gte": {0, 1}}[operator]
	return condition{object{operator: operand}, func(stored *row) bool {
		order, areNumbers := compareNumbers(stored.metadata[key], operand)
		return areNumbers && slices.Contains(matchingOrders, order)
	}}
}
