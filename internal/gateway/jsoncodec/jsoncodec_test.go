package jsoncodec

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/platform/wire"
)

const testMaxDimension = 1000

func createDecoder(text string) *Decoder {
	decoder := &Decoder{}
	decoder.Reset([]byte(text))
	return decoder
}

// checkNumberVector compares the decoder with encoding/json, bit for bit.
func checkNumberVector(t *testing.T, text string) {
	t.Helper()
	decoder := createDecoder(text)
	actual := decoder.ReadNumberVector(nil, testMaxDimension)
	err := decoder.Finish()
	var expected []float32
	isValid := json.Unmarshal([]byte(text), &expected) == nil && !strings.Contains(text, "null") &&
		len(expected) > 0 && len(expected) <= testMaxDimension
	if isValid != (err == nil) || (isValid && !bytes.Equal(wire.CastToBytes(actual), wire.CastToBytes(expected))) {
		t.Fatalf("text=%s: vector=%v err=%v, expected %v", text, actual, err, expected)
	}
	if prefix, _ := appendDecimalsPortably(nil, []byte(text), 1, testMaxDimension); isValid && text[0] == '[' && !slices.Equal(prefix, expected[:len(prefix)]) {
		t.Fatalf("text=%s: the portable conversion gave %v, expected a prefix of %v", text, prefix, expected)
	}
}

func TestEveryChangedByteOfADecimalIsNoticed(t *testing.T) {
	const text = "[-0.0123456789012345678,1.5, 0.25,2]"
	for index := range text {
		for value := range 256 {
			checkNumberVector(t, text[:index]+string([]byte{byte(value)})+text[index+1:]+strings.Repeat(" ", 40))
		}
	}
	if values, _ := appendDecimals(nil, []byte(text+strings.Repeat(" ", 40)), 1, testMaxDimension); len(values) != 3 {
		t.Errorf("values=%v, expected the fast conversion of 3", values)
	}
}

func TestNumberVectorIsCorrectlyRounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var elements []string
		for range 100 {
			value := float32(random.NormFloat64() * math.Pow10(1-random.IntN(9)))
			midpoint := (float64(value) + float64(math.Nextafter32(value, 100))) / 2
			elements = append(elements,
				strconv.FormatFloat(float64(value), 'g', -1, 64), strconv.FormatFloat(float64(value), 'f', -1, 32),
				big.NewFloat(midpoint).Text('f', 1+random.IntN(30)), strconv.FormatFloat(math.Nextafter(midpoint, 0), 'f', -1, 64))
		}
		checkNumberVector(t, "["+strings.Join(elements, []string{",", ", ", " ,\n"}[random.IntN(3)])+"]")
	}
}

func TestDimensionLimitIsExact(t *testing.T) {
	for _, element := range []string{"0.5,", "1,"} {
		for extraCount := -2; extraCount < 20; extraCount++ {
			checkNumberVector(t, "["+strings.Repeat(element, testMaxDimension+extraCount)+"1]"+strings.Repeat(" ", 40))
		}
	}
}

func TestErrorNamesPathAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		`{"a":[[1],[2,1e39]]}`: "a[1][1]: 1e39 is outside the range of float32",
		`{"a":[[null,1]]}`:     "a[0][0]: expected a number, got null at byte 7",
		`{"a":[[]]}`:           "a[0]: the embedding is empty",
		`{"a":{"b":1}}`:        `a: expected an array, got {"b":1} at byte 5`,
		`{"a":[]} x`:           "request body: expected the end of the input, got x at byte 9",
		``:                     "request body: expected an object, got the end of the input",
	} {
		decoder := createDecoder(text)
		for range decoder.IterateObject() {
			for range decoder.IterateArray() {
				decoder.ReadNumberVector(nil, testMaxDimension)
			}
		}
		if err := decoder.Finish(); err == nil || err.Error() != expected {
			t.Errorf("text=%s: err=%v, expected %s", text, err, expected)
		}
	}
}

func TestAppendFloatKeepsFractionOrExponent(t *testing.T) {
	for value, expected := range map[float64]string{1: "1.0", -0.5: "-0.5", 0: "0.0", 1e15: "1000000000000000.0", 1e16: "1e+16", 1e-7: "1e-07"} {
		if actual := string(AppendFloat(nil, value, 64)); actual != expected {
			t.Errorf("value=%v: text=%s, expected %s", value, actual, expected)
		}
	}
}

func FuzzNumberVector(f *testing.F) {
	padding := strings.Repeat(" ", 40)
	for _, seed := range []string{"[-0.0,0.0,1.5,1]", "[0.,1]", "[00.1,1]", "[0.1,]", "[1e39]", "[1.00000005960464477539062501,1]", "[0.1e1,1]", "[]"} {
		f.Add(seed + padding)
	}
	f.Fuzz(checkNumberVector)
}

func FuzzBase64Vector(f *testing.F) {
	for _, seed := range []string{
		"AACAPw==", "AAAA", "AACAfw==", `AAD\/Pw==`, "AACA\nPw==", "", strings.Repeat("AACAPwAAgD8AAIA/", 20), strings.Repeat("AACAPwAA,D8AAIA/", 20),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content string) {
		decoder := createDecoder(`"` + content + `"`)
		actual := decoder.ReadBase64Vector([]float32{7}, testMaxDimension)[1:]
		err := decoder.Finish()
		var text string
		isValid := json.Unmarshal([]byte(`"`+content+`"`), &text) == nil && !strings.ContainsAny(text, "\r\n")
		expected, decodeErr := base64.StdEncoding.DecodeString(text)
		isValid = isValid && decodeErr == nil && len(expected) > 0 && len(expected)%4 == 0 && len(expected) <= 4*testMaxDimension &&
			!slices.ContainsFunc(wire.CastFromBytes[float32](expected), func(value float32) bool { return value-value != 0 })
		if isValid != (err == nil) || (isValid && !bytes.Equal(wire.CastToBytes(actual), expected)) {
			t.Fatalf("content=%q: vector=%v err=%v, expected valid=%t", content, actual, err, isValid)
		}
	})
}

func FuzzSkipValue(f *testing.F) {
	for _, seed := range []string{
		`{"a":[1,-2.5e+3,true,false,null,{}],"b":"\u00e9\ud83e\udde0\n\u0000\\ long enough"}`, `"\ud800"`, `"\x"`, "\"a\x01\"", "\"\xff\"",
		`"é\t\"\u001f0123456789\/"`, `[1,]`, `{"a":1,}`, `01`, `-`, `nul`, strings.Repeat("[", 300) + strings.Repeat("]", 300),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		decoder := createDecoder(text)
		isString := decoder.PeekKind() == KindString
		decoder.SkipValue()
		err := decoder.Finish()
		isStricter := err != nil && (strings.Contains(err.Error(), "nesting") || strings.Contains(strings.ToLower(err.Error()), `character "\\ud`))
		if isValid := json.Valid([]byte(text)) && utf8.ValidString(text); isValid != (err == nil) && !isStricter {
			t.Fatalf("text=%q: err=%v, expected valid=%t", text, err, isValid)
		}
		if err == nil && isString {
			var expected, roundTripped string
			actual := createDecoder(text).ReadString()
			if json.Unmarshal([]byte(text), &expected) != nil || json.Unmarshal(AppendString(nil, actual), &roundTripped) != nil ||
				string(actual) != expected || roundTripped != expected {
				t.Fatalf("text=%q: read %q and wrote %q, expected %q", text, actual, roundTripped, expected)
			}
		}
	})
}

// BenchmarkReadVector cycles through 256 vectors, so that the branch predictor cannot learn the input.
func BenchmarkReadVector(b *testing.B) {
	var numberTexts, base64Texts [256][]byte
	for index := range numberTexts {
		widened, vector := make([]float64, 384), make([]float32, 384)
		for element := range vector {
			vector[element] = float32(rand.NormFloat64() / 20)
			widened[element] = float64(vector[element])
		}
		numberTexts[index], _ = json.Marshal(widened)
		base64Texts[index], _ = json.Marshal(wire.CastToBytes(vector))
	}
	var decoder Decoder
	var vector []float32
	runBenchmark := func(name string, texts *[256][]byte, readVector func([]byte)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				decoder.Reset(texts[index%len(texts)])
				readVector(texts[index%len(texts)])
			}
		})
	}
	runBenchmark("numbers", &numberTexts, func([]byte) { vector = decoder.ReadNumberVector(vector[:0], 384) })
	runBenchmark("numbers/encoding-json", &numberTexts, func(text []byte) { _ = json.Unmarshal(text, &vector) })
	runBenchmark("base64", &base64Texts, func([]byte) { vector = decoder.ReadBase64Vector(vector[:0], 384) })
	output := make([]byte, 1536)
	runBenchmark("base64/encoding-base64", &base64Texts, func(text []byte) { _, _ = base64.StdEncoding.Decode(output, text[1:len(text)-1]) })
}

func TestSpecialByteIsFoundAtEveryIndex(t *testing.T) {
	for index := range 100 {
		for value := range 256 {
			text := bytes.Repeat([]byte{'a'}, 100)
			expected := len(text)
			if text[index] = byte(value); value < ' ' || value == '"' || value == '\\' {
				expected = index
			}
			if actual := findSpecialByte(text); actual != expected {
				t.Fatalf("value=%d at index=%d: found %d, expected %d", value, index, actual, expected)
			}
		}
	}
}

func BenchmarkAppendString(b *testing.B) {
	text, output := bytes.Repeat([]byte("a text. "), 128<<10), []byte(nil)
	for b.Loop() {
		output = AppendString(output[:0], text)
	}
}
