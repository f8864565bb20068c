package differential

import (
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
)

// These values lie at the boundaries of the server's encodings and comparisons.
var (
	boundaryNumbers = []any{
		int64(0), int64(1), int64(-1), int64(2), int64(1 << 53), int64(1<<53 + 1), int64(1<<53 - 1), int64(-(1 << 53) - 1), int64(1 << 62), int64(1<<62 + 1),
		int64(math.MaxInt64), int64(math.MaxInt64 - 1), int64(math.MinInt64), int64(math.MinInt64 + 1),
		floatValue(0), floatValue(math.Copysign(0, -1)), floatValue(1), floatValue(1.5), floatValue(-1.5), floatValue(0.1), floatValue(1.0000000000000002),
		floatValue(1 << 53), floatValue(1 << 62), floatValue(1 << 63), floatValue(-(1 << 63)), floatValue(1e300), floatValue(-1e300),
		floatValue(5e-324), floatValue(-5e-324), floatValue(math.MaxFloat64), floatValue(-math.MaxFloat64),
	}
	boundaryStrings = []string{
		"", "a", "b", "1", "true", "\x00", "\x01", "é", "a\x00", "aaaaaaaa", "aaaaaaaab", "aaaaaaaac", "\"\\\n", "😀",
		strings.Repeat("x", 300), strings.Repeat("x", 300) + "y",
	}
	documentWords = []string{"tea", "Tea", "coffee", "é", "\n", " ", " ", "42", "", "rare", "\x00", "😀", "milk", "ab", "ba"}
)

type scalarKind int

const (
	kindBoundaryNumber scalarKind = iota
	kindBoundaryString
	kindBool
	kindSmallInteger
	kindUserID
)

// shape describes the data of one collection.
type shape struct{ idCount, dimension int }

// generator makes the records and filters of one collection.
type generator struct {
	shape
	random *rand.Rand
	// rareKeyCount is the number of metadata keys besides the frequent ones.
	rareKeyCount int
	centroids    [][]float32
}

func newGenerator(random *rand.Rand, collectionShape shape) *generator {
	g := &generator{shape: collectionShape, random: random}
	g.rareKeyCount = chooseElement(g, 2, 30, 400)
	for range chooseElement(g, 1, 10, 300) {
		g.centroids = append(g.centroids, g.addNoise(make([]float32, g.dimension), 1))
	}
	return g
}

func chooseElement[T any](g *generator, elements ...T) T {
	return elements[g.random.IntN(len(elements))]
}

// isOneIn returns true with the probability 1/denominator.
func (g *generator) isOneIn(denominator int) bool { return g.random.IntN(denominator) == 0 }

// generateCount returns a number below one of bounds.
func (g *generator) generateCount(bounds ...int) int {
	return g.random.IntN(chooseElement(g, bounds...))
}

func (g *generator) generateScalar(kind scalarKind) any {
	switch kind {
	case kindBoundaryNumber:
		return chooseElement(g, boundaryNumbers...)
	case kindBoundaryString:
		return chooseElement(g, boundaryStrings...)
	case kindBool:
		return g.isOneIn(2)
	case kindSmallInteger:
		return int64(g.random.IntN(200) - 50)
	default:
		return "u" + strconv.Itoa(g.random.IntN(g.idCount/20+2))
	}
}

// generateList returns values of one Go type.
func (g *generator) generateList(kind scalarKind, length int) []any {
	list := []any{g.generateScalar(kind)}
	for len(list) < length {
		if value := g.generateScalar(kind); reflect.TypeOf(value) == reflect.TypeOf(list[0]) {
			list = append(list, value)
		}
	}
	return list
}

// generateKey returns a metadata key with the kind of its value. Five keys always hold a scalar of one kind.
func (g *generator) generateKey() (key string, kind scalarKind, isList bool) {
	scalarKeys := [...]string{kindBoundaryNumber: "number", kindBoundaryString: "string", kindBool: "bool", kindSmallInteger: "integer", kindUserID: "user"}
	kind = scalarKind(g.random.IntN(len(scalarKeys)))
	switch g.random.IntN(9) {
	case 0:
		return "array", kind, true
	case 1:
		return "mixed", kind, g.isOneIn(4)
	case 2, 3:
		return "k" + strconv.Itoa(g.random.IntN(g.rareKeyCount)), kind, g.isOneIn(4)
	}
	return scalarKeys[kind], kind, false
}

func (g *generator) generateMetadata(allowsNull bool) object {
	if g.isOneIn(8) {
		return nil
	}
	metadata := object{}
	for range 1 + g.random.IntN(7) {
		switch key, kind, isList := g.generateKey(); {
		case allowsNull && g.isOneIn(5):
			metadata[key] = nil
		case isList:
			metadata[key] = g.generateList(kind, 1+g.random.IntN(4))
		default:
			metadata[key] = g.generateScalar(kind)
		}
	}
	return metadata
}

func (g *generator) addNoise(centroid []float32, deviation float32) []float32 {
	vector := make([]float32, g.dimension)
	for index := range vector {
		vector[index] = centroid[index] + float32(g.random.NormFloat64())*deviation
	}
	return vector
}

// generateVector returns a clustered vector, and sometimes a duplicate or the zero vector.
func (g *generator) generateVector() []float32 {
	switch centroid := chooseElement(g, g.centroids...); {
	case g.isOneIn(300):
		return make([]float32, g.dimension)
	case g.isOneIn(100):
		return centroid
	default:
		return g.addNoise(centroid, 0.3)
	}
}

func (g *generator) generateWords(wordCount int) string {
	var text strings.Builder
	for range wordCount {
		text.WriteString(chooseElement(g, documentWords...))
	}
	return text.String()
}

func (g *generator) generateOptionalText() *string {
	if g.isOneIn(5) {
		return nil
	}
	text := g.generateWords(g.random.IntN(10))
	if g.isOneIn(3000) {
		text += strings.Repeat("z", g.random.IntN(65000))
	}
	return &text
}

// generateIDs returns at most maxCount IDs, which are consecutive or have a few frequent ones.
func (g *generator) generateIDs(maxCount int) (ids []string) {
	isUsed := map[int]bool{}
	firstNumber, isSequential, allowsDuplicates := g.random.IntN(g.idCount), g.isOneIn(3), g.isOneIn(3)
	for index := range maxCount {
		number := g.random.IntN(g.idCount)
		if isSequential {
			number = (firstNumber + index) % g.idCount
		} else if g.isOneIn(10) {
			number %= 20
		}
		if allowsDuplicates || !isUsed[number] {
			ids = append(ids, "id"+strconv.Itoa(number)+strings.Repeat("é", number%3))
		}
		isUsed[number] = true
	}
	return ids
}

// generateOperands returns the records of a write. Each optional column is absent from some writes.
func (g *generator) generateOperands(operation string, maxCount int) (operands []row) {
	isUpdate := operation == "update"
	hasVectors, hasDocuments, hasURIs, hasMetadata := g.isOneIn(2), !g.isOneIn(3), g.isOneIn(4), !g.isOneIn(5)
	for _, id := range g.generateIDs(maxCount) {
		operand := row{id: id}
		if !isUpdate || (hasVectors && !g.isOneIn(4)) {
			operand.vector = g.generateVector()
		}
		if hasDocuments {
			operand.document = g.generateOptionalText()
		}
		if hasURIs {
			operand.uri = g.generateOptionalText()
		}
		if hasMetadata {
			operand.metadata = g.generateMetadata(operation != "add")
		}
		operands = append(operands, operand)
	}
	return operands
}
