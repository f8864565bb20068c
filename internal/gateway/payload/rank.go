package payload

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/plan"
)

const defaultRetrieverLimit = 16

var operatorsByName = map[string]plan.Operator{
	"$val": plan.OperatorConstant, "$knn": plan.OperatorRetriever, "$bm25": plan.OperatorRetriever, "$key": plan.OperatorMetadata,
	"$abs": plan.OperatorAbs, "$exp": plan.OperatorExp, "$log": plan.OperatorLog,
	"$sum": plan.OperatorAdd, "$sub": plan.OperatorSubtract, "$mul": plan.OperatorMultiply, "$div": plan.OperatorDivide,
	"$min": plan.OperatorMin, "$max": plan.OperatorMax,
}

// rankExpression is a node of a rank with its descendants, both in postfix order.
type rankExpression struct {
	instructions []plan.Instruction
	retrievers   []plan.Retriever
}

// applyOperator makes e the first operand of operator. right is empty for a unary operator.
func (e *rankExpression) applyOperator(operator plan.Operator, right rankExpression) {
	e.instructions = append(append(e.instructions, right.instructions...), plan.Instruction{Operator: operator})
	e.retrievers = append(e.retrievers, right.retrievers...)
}

func (p *Parser) readRank(search *plan.Search) {
	nodeCount := 0
	expression := p.readRankNode(1, &nodeCount)
	search.Expression, search.Retrievers = expression.instructions, expression.retrievers
	if len(search.Retrievers) == 0 {
		p.decoder.Failf("the rank has no $knn or $bm25 node, so it selects no record; to sort by a metadata value, send order_by to the get route")
	} else if len(search.Retrievers) > maxRetrieverCount {
		p.decoder.Failf("the rank has %d $knn and $bm25 nodes; the limit is %d", len(search.Retrievers), maxRetrieverCount)
	}
}

// readRankConstant reads a number with the precision of a float64, within the range of a returned score.
func (p *Parser) readRankConstant() float64 {
	text, _ := p.decoder.ReadNumber()
	number, err := strconv.ParseFloat(string(text), 64)
	if err != nil || math.IsInf(float64(float32(number)), 0) {
		p.decoder.Failf("%.40s is outside the range of float32", text)
	}
	// Nodes of release 8c53c575 refuse a plan with a number that only rounds to math.MaxFloat32.
	return max(-math.MaxFloat32, min(number, math.MaxFloat32))
}

func (p *Parser) readRankNode(depth int, nodeCount *int) (expression rankExpression) {
	const nodeCost = time.Microsecond
	if *nodeCount++; depth > maxRankDepth || *nodeCount > maxRankNodeCount {
		p.decoder.Failf("the rank exceeds the limit of %d nesting levels or %d nodes", maxRankDepth, maxRankNodeCount)
	}
	p.chargeWork(nodeCost)
	p.addArenaBytes(elementBytes / 2)
	fieldCount := 0
	for name := range p.decoder.IterateObject() {
		if fieldCount++; fieldCount > 1 {
			p.decoder.Failf("a rank node must have exactly one key")
		}
		expression = p.readRankOperand(string(name), func() rankExpression { return p.readRankNode(depth+1, nodeCount) })
	}
	if fieldCount == 0 {
		p.decoder.Failf("a rank node must have exactly one key, got {}")
	}
	return expression
}

func (p *Parser) readRankOperand(name string, readChild func() rankExpression) (expression rankExpression) {
	operator, isKnown := operatorsByName[name]
	if !isKnown {
		p.decoder.Failf("unknown operator; expected %s", FormatAlternatives(slices.Sorted(maps.Keys(operatorsByName))))
	}
	switch operator {
	case plan.OperatorConstant:
		expression.instructions = []plan.Instruction{{Operator: operator, Constant: p.readRankConstant()}}
	case plan.OperatorRetriever:
		expression.applyOperator(operator, rankExpression{retrievers: []plan.Retriever{p.readRetriever(name == "$bm25")}})
	case plan.OperatorMetadata:
		expression.instructions = []plan.Instruction{p.readMetadataNode()}
	case plan.OperatorAbs, plan.OperatorExp, plan.OperatorLog:
		expression = readChild()
		expression.applyOperator(operator, rankExpression{})
	case plan.OperatorSubtract, plan.OperatorDivide:
		var right rankExpression
		p.readFields(fieldReaders{"left": func() { expression = readChild() }, "right": func() { right = readChild() }}, "left", "right")
		expression.applyOperator(operator, right)
	default:
		for index := range p.decoder.IterateArray() {
			if index == 0 {
				expression = readChild()
			} else {
				expression.applyOperator(operator, readChild())
			}
		}
		if expression.instructions == nil {
			p.decoder.Failf("the array is empty")
		}
	}
	return expression
}

func (p *Parser) readMetadataNode() plan.Instruction {
	instruction := plan.Instruction{Operator: plan.OperatorMetadata}
	p.readFields(fieldReaders{
		"key": func() {
			instruction.MetadataKey = p.decoder.ReadString()
			p.checkMetadataKey(instruction.MetadataKey)
		},
		"default": func() { instruction.Constant = p.readRankConstant() },
	}, "key")
	return instruction
}

// readRetriever reads the operand of $knn, or of $bm25 if isText is set.
func (p *Parser) readRetriever(isText bool) plan.Retriever {
	retriever, key := plan.Retriever{Limit: defaultRetrieverLimit, UsesStatistics: isText}, embeddingKey
	readers := fieldReaders{
		"query":       func() { retriever.Terms = p.readTextQuery() },
		"limit":       func() { retriever.Limit = p.decoder.ReadCount(math.MaxUint32) },
		"default":     func() { retriever.Default = new(p.readRankConstant()) },
		"return_rank": func() { retriever.ReturnsRank = p.decoder.ReadBool() },
	}
	if !isText {
		readers["query"] = func() { retriever.Vector, retriever.Terms = p.readVectorQuery() }
		readers["key"] = func() { key = string(p.readText(maxMetadataKeyBytes)) }
	}
	switch p.readFields(readers, "query"); {
	case isText:
	case retriever.Terms == nil && key != embeddingKey:
		p.decoder.Failf("a dense query requires key=%q, got %.40q", embeddingKey, key)
	case retriever.Terms != nil && (key == "" || key[0] == '#'):
		p.decoder.Failf("a sparse query requires a metadata key with a sparse index, got key=%.40q", key)
	case retriever.Terms != nil:
		retriever.Terms.SparseKey = key
	}
	return retriever
}

// termBytes covers a text.WeightedTerm and its encoding for another node.
const termBytes = 36

// readVectorQuery returns either a dense or a sparse vector.
func (p *Parser) readVectorQuery() (dense []byte, sparse *text.Query) {
	switch p.decoder.PeekKind() {
	case jsoncodec.KindArray:
		return wire.CastToBytes(p.readVector(new(0))), nil
	case jsoncodec.KindObject:
		vector, query := p.readSparseVector(), new(text.Query)
		for position, index := range vector.Indices {
			query.Terms = append(query.Terms, text.WeightedTerm{Term: text.Term(index), Weight: float64(vector.Values[position])})
		}
		p.addArenaBytes(termBytes * len(query.Terms))
		query.SortTerms()
		return nil, query
	default:
		p.decoder.FailExpected("an array of numbers or a sparse vector (rank a text with $bm25)")
		return nil, nil
	}
}

func (p *Parser) readTextQuery() *text.Query {
	queryText, query := p.readText(maxQueryTextBytes), &text.Query{Analyzer: text.AnalyzerCaseFold}
	if p.decoder.HasFailed() {
		return query
	}
	isListed := map[text.Term]bool{}
	for term := range query.Analyzer.IterateTerms(queryText) {
		if p.chargeWork(stringCost); !isListed[term] {
			query.Terms, isListed[term] = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1}), true
		}
	}
	query.AddLowerCaseTerms(queryText)
	p.addArenaBytes(termBytes * (len(query.Terms) + len(query.LowerCaseTerms)))
	return query
}
