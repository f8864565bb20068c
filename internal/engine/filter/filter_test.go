package filter

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
)

var testKey = []byte("value")

func encodeValue(value any) record.Value {
	switch value := value.(type) {
	case bool:
		return record.AppendBoolValue(nil, value)
	case int:
		return record.AppendIntValue(nil, int64(value))
	case float64:
		return record.AppendFloatValue(nil, value)
	case string:
		return record.AppendStringValue(nil, []byte(value))
	default:
		return record.AppendArrayValue(nil, encodeValues(value.([]any)...))
	}
}

func encodeValues(values ...any) []record.Value {
	var encoded []record.Value
	for _, value := range values {
		encoded = append(encoded, encodeValue(value))
	}
	return encoded
}

func encodeMetadata(value any) record.Metadata {
	if value == nil {
		return nil
	}
	return record.AppendMetadata(nil, []record.Field{{Key: testKey, Value: encodeValue(value)}})
}

func createRegexFilter(t testing.TB, pattern string) *Filter {
	t.Helper()
	filter, err := NewDocumentRegex([]byte(pattern))
	if err != nil {
		t.Fatal(err)
	}
	return filter
}

func createAllKindsFilter(t testing.TB) *Filter {
	return NewAnd(
		Negate(NewEquals(testKey, encodeValues(2.0, 0.5)...)),
		NewOr(NewRange(testKey, Greater, encodeValue(7)), NewArrayContains(testKey, encodeValue(true))),
		Negate(NewDocumentContains([]byte("x"))), createRegexFilter(t, `\b\w`))
}

func TestMetadataFiltersSelectExpectedRecords(t *testing.T) {
	names := strings.Fields("int1 int2 float1 float1.5 string bool floats strings absent")
	values := []any{1, 2, 1.0, 1.5, "1", true, []any{1.0, 2.5}, []any{"1", "tag"}, nil}
	for index, testCase := range []struct {
		filter   *Filter
		expected string
	}{
		{NewEquals(testKey, encodeValue(1)), "int1 float1"},
		{NewEquals(testKey, encodeValue(1.0)), "int1 float1"},
		{NewEquals(testKey, encodeValue(1.5)), "float1.5"},
		{NewEquals(testKey, encodeValue("1")), "string"},
		{NewEquals(testKey, encodeValue(true)), "bool"},
		{NewEquals(testKey, encodeValues(1, 1.5, 3, 4, 5, 6, 7, 8, 9, 10)...), "int1 float1 float1.5"},
		{Negate(NewEquals(testKey, encodeValues(1, 2)...)), "float1.5 string bool floats strings absent"},
		{NewRange(testKey, Greater, encodeValue(1)), "int2 float1.5"},
		{NewRange(testKey, GreaterOrEqual, encodeValue(1.5)), "int2 float1.5"},
		{NewRange(testKey, Less, encodeValue(1.5)), "int1 float1"},
		{NewRange(testKey, LessOrEqual, encodeValue(1)), "int1 float1"},
		{NewArrayContains(testKey, encodeValue(1)), "floats"},
		{Negate(NewArrayContains(testKey, encodeValue("1"))), "int1 int2 float1 float1.5 string bool floats absent"},
		{NewAnd(NewRange(testKey, Greater, encodeValue(1)), nil, NewRange(testKey, Less, encodeValue(2))), "float1.5"},
		{NewOr(NewEquals(testKey, encodeValue(2)), NewEquals(testKey, encodeValue(true))), "int2 bool"},
		{NewAnd(nil), strings.Join(names, " ")},
	} {
		decoded, err := Decode(AppendFilter(nil, testCase.filter))
		if err != nil {
			t.Fatal(err)
		}
		for _, filter := range []*Filter{testCase.filter, decoded} {
			var matched []string
			for valueIndex, value := range values {
				if filter.MatchRecord(encodeMetadata(value), nil) {
					matched = append(matched, names[valueIndex])
				}
			}
			if actual := strings.Join(matched, " "); actual != testCase.expected || filter.NeedsDocument() {
				t.Errorf("case %d: matched %q, expected %q; needs_document=%t", index, actual, testCase.expected, filter.NeedsDocument())
			}
		}
	}
}

func TestNumbersCompareExactly(t *testing.T) {
	numbers := []any{
		0, math.Copysign(0, -1), 1, 1.0, -1, -1.5, -0.5, 0.5, 1 << 53, 1<<53 + 1, float64(1 << 53),
		math.MaxInt64, math.MinInt64, float64(1 << 63), -float64(1 << 63), 1e300, -1e300,
	}
	convertToRational := func(number any) *big.Rat {
		if integer, ok := number.(int); ok {
			return big.NewRat(int64(integer), 1)
		}
		return new(big.Rat).SetFloat64(number.(float64))
	}
	for _, left := range numbers {
		for _, right := range numbers {
			expected := convertToRational(left).Cmp(convertToRational(right))
			order := CompareNumbers(encodeValue(left), encodeValue(right))
			hasEqualKeys := bytes.Equal(AppendCanonicalValue(nil, encodeValue(left)), AppendCanonicalValue(nil, encodeValue(right)))
			if order != expected || hasEqualKeys != (expected == 0) {
				t.Errorf("left=%#v right=%#v: order=%d equal_keys=%t, expected order %d", left, right, order, hasEqualKeys, expected)
			}
		}
	}
}

func TestAbsentDocumentMatchesOnlyNegatedFilters(t *testing.T) {
	for _, filter := range []*Filter{NewDocumentContains(nil), createRegexFilter(t, "")} {
		if filter.MatchRecord(nil, nil) || !Negate(filter).MatchRecord(nil, nil) || !filter.MatchRecord(nil, []byte{}) {
			t.Errorf("kind=%d does not distinguish an absent document from an empty one", filter.Kind)
		}
	}
	if filter := NewDocumentContains([]byte("\x00b")); !filter.MatchRecord(nil, []byte("a\x00b")) || filter.MatchRecord(nil, []byte("a\x00c")) {
		t.Error("NUL is not matched as an ordinary character")
	}
}

func TestRegexHasRustSemantics(t *testing.T) {
	for _, testCase := range []struct {
		pattern, document string
		expected          bool
	}{
		{`^\w+$`, "naïve緑茶_1", true}, {`\W`, "é", false}, {`^[^\W\d]+$`, "été", true}, {`^[^\W\d]+$`, "é٣", false},
		{`^\d$`, "٣", true}, {`\D`, "٣", false}, {`a\sb`, "a\u00a0b", true}, {`[\S]`, "\u2003\v", false},
		{`\bcaf\b`, "café", false}, {`\bcafé\b`, "un café.", true}, {`f\Bé`, "café", true}, {`\btea\b`, "a tea.", true},
		{`(?i)\bÉTÉ\b`, "l'été", true}, {`(?m)^\bé.$`, "x\néa\ny", true}, {`\bé.a`, "é\na", false},
		{`\u00e9\u{1F9E0}`, "é🧠", true}, {`\\w`, `\w`, true}, {`[]\d]`, "]", true}, {`[[:alpha:]\d]`, "٣", true},
		{`a.b`, "a\nb", false}, {`(?i)a(?-i)b`, "AB", false},
	} {
		if actual := createRegexFilter(t, testCase.pattern).MatchRecord(nil, []byte(testCase.document)); actual != testCase.expected {
			t.Errorf("pattern=%q document=%q: match=%t", testCase.pattern, testCase.document, actual)
		}
	}
}

func TestUnsupportedRegexIsRejected(t *testing.T) {
	for _, pattern := range []string{
		`(`, `(?=a)`, `(a)\1`, `\12`, `\Qa\E`, `[a-z&&b]`, `[a[b]]`, `\<a`, `\b{start}`, `a\`, "\xff",
		strings.Repeat("a", MaxPatternBytes+1), "(?:" + strings.Repeat("a", MaxInstructionCount/1000) + "){1000}",
	} {
		if _, err := NewDocumentRegex([]byte(pattern)); errcode.GetCode(err) != errcode.InvalidArgument {
			t.Errorf("pattern=%.40q: err=%v, expected InvalidArgument", pattern, err)
		}
	}
}

func TestMatchRecordDoesNotAllocate(t *testing.T) {
	filter := NewOr(NewEquals(testKey, encodeValues(1, 2, 3, 4, 5, 6, 7, 8, 9)...), NewArrayContains(testKey, encodeValue(1)),
		NewRange(testKey, Less, encodeValue(0)), NewDocumentContains([]byte("x")))
	scalar, array, document := encodeMetadata(20.0), encodeMetadata([]any{20.0}), []byte("text")
	if count := testing.AllocsPerRun(10, func() { filter.MatchRecord(scalar, document); filter.MatchRecord(array, document) }); count != 0 {
		t.Errorf("allocation_count=%v, expected 0", count)
	}
}

func TestFormatVersion1IsStable(t *testing.T) {
	const expected = "0101000403010576616c756502090202000000000000000903000000000000e03f02000204030576616c7565010902070000000000000005000576616c756501020101060101780700045c625c77"
	encoded := AppendFilter(nil, createAllKindsFilter(t))
	if actual := hex.EncodeToString(encoded); actual != expected {
		t.Errorf("encoding=%s, expected %s", actual, expected)
	}
	for length := 1; length < len(encoded); length++ {
		if _, err := Decode(encoded[:length]); errcode.GetCode(err) != errcode.Corruption {
			t.Errorf("prefix length=%d: err=%v, expected Corruption", length, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(AppendFilter(nil, createAllKindsFilter(f)), []byte(encodeMetadata([]any{1.0})))
	f.Fuzz(func(t *testing.T, data, metadata []byte) {
		filter, err := Decode(data)
		if err != nil {
			return
		}
		encoded := AppendFilter(nil, filter)
		decoded, err := Decode(encoded)
		if err != nil || !bytes.Equal(AppendFilter(nil, decoded), encoded) || decoded.MatchRecord(metadata, data) != filter.MatchRecord(metadata, data) {
			t.Fatalf("data=%x does not round-trip: err=%v", data, err)
		}
	})
}

// On ASCII documents the simulation must agree with the standard library.
func FuzzRegex(f *testing.F) {
	f.Add(`(?im)^\b(a|b*)+\B.?$`, "x\nAbb")
	f.Add(`[^\W\d]\b\u0020(?s:.)`, "a \n")
	f.Fuzz(func(t *testing.T, pattern, document string) {
		regex, err := compileRegex(pattern)
		if err != nil || slices.ContainsFunc([]byte(document), func(value byte) bool { return value > 127 }) {
			return
		}
		program := regex.program
		simulation := nfaSimulation{program: program, visitedAt: make([]int, len(program.Inst))}
		if actual := simulation.matchDocument([]byte(document)); actual != compileReference(t, pattern).MatchString(document) {
			t.Fatalf("pattern=%q document=%q: simulation match=%t", pattern, document, actual)
		}
	})
}

func BenchmarkMatchLargeInSet(b *testing.B) {
	var values []record.Value
	for index := range 5000 {
		values = append(values, encodeValue(index))
	}
	filter, metadata := NewEquals(testKey, values...), encodeMetadata(2500.0)
	b.ReportAllocs()
	for b.Loop() {
		filter.MatchRecord(metadata, nil)
	}
}

func TestInspectEncodingCountsLeavesAndFindsARegex(t *testing.T) {
	value := record.AppendIntValue(nil, 1)
	regex, err := NewDocumentRegex([]byte("a+"))
	if err != nil {
		t.Fatal(err)
	}
	metadata := NewOr(NewEquals([]byte("a"), value, record.AppendIntValue(nil, 2)), NewRange([]byte("b"), Less, value), NewArrayContains([]byte("c"), value))
	for last, expectedCount := range map[*Filter]int{nil: 3, NewDocumentContains([]byte("a")): 4, regex: 4} {
		root := NewAnd(metadata, last)
		if termCount, hasRegex := InspectEncoding(AppendFilter(nil, root)); termCount != expectedCount || hasRegex != (last == regex) {
			t.Errorf("term_count=%d has_regex=%t, expected %d and %t", termCount, hasRegex, expectedCount, last == regex)
		}
	}
}

func TestDecodeDistinguishesANewerFormatFromAnInvalidOne(t *testing.T) {
	encoded := AppendFilter(nil, createAllKindsFilter(t))
	for format, expected := range map[byte]errcode.Code{0: errcode.Corruption, formatVersion + 1: errcode.NewerFormat} {
		encoded[0] = format
		if _, err := Decode(encoded); errcode.GetCode(err) != expected {
			t.Errorf("format=%d: err=%v, expected code=%d", format, err, expected)
		}
	}
}
