package transfer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/segmentio/asm/base64"
	"github.com/x448/float16"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// ElementType is the type of the little-endian elements of a vector in bytes or in base64, which do not state it.
// The zero value is float32, unless the first such vector contradicts that.
type ElementType string

type elementCodec struct {
	sizeBytes int
	decode    func([]byte) float32
}

var codecsByElementType = map[ElementType]elementCodec{
	"float32":  {4, func(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }},
	"float64":  {8, func(data []byte) float32 { return float32(math.Float64frombits(binary.LittleEndian.Uint64(data))) }},
	"float16":  {2, func(data []byte) float32 { return float16.Frombits(binary.LittleEndian.Uint16(data)).Float32() }},
	"bfloat16": {2, func(data []byte) float32 { return math.Float32frombits(uint32(binary.LittleEndian.Uint16(data)) << 16) }},
	"int8":     {1, func(data []byte) float32 { return float32(int8(data[0])) }},
	"uint8":    {1, func(data []byte) float32 { return float32(data[0]) }},
}

// ElementTypeNames lists the values of ElementType.
const ElementTypeNames = "float32, float64, float16, bfloat16, int8 or uint8"

// A reader of typed columns passes a vector as an object with one of these keys, whose value is base64.
const (
	// typedVectorKey has float32 elements.
	typedVectorKey = "float32"
	// untypedVectorKey has the bytes of a binary column.
	untypedVectorKey = "bytes"
)

func appendTypedVector(destination []byte, vector []float32) []byte {
	return append(payload.AppendBase64Vector(append(destination, `{"`+typedVectorKey+`":`...), vector), '}')
}

func appendUntypedVector(destination, data []byte) []byte {
	destination = append(destination, `{"`+untypedVectorKey+`":"`...)
	start, length := len(destination), base64.StdEncoding.EncodedLen(len(data))
	destination = slices.Grow(destination, length)[:start+length]
	base64.StdEncoding.Encode(destination[start:], data)
	return append(destination, `"}`...)
}

// vectorDecoder reads every form of an embedding other than an array of JSON, for all formats.
type vectorDecoder struct {
	options *ImportOptions
	// checksElementType is set in the first chunk of a source, until a binary vector has shown its type.
	checksElementType bool

	textDecoder jsoncodec.Decoder
	data        []byte
	vector      []float32
}

// readVector implements payload.LineHooks.ReadVector. The result is valid until the next call.
func (v *vectorDecoder) readVector(decoder *jsoncodec.Decoder) []float32 {
	v.vector = v.vector[:0]
	var err error
	switch decoder.PeekKind() {
	case jsoncodec.KindString:
		err = v.decodeText(bytes.TrimSpace(decoder.ReadString()))
	case jsoncodec.KindObject:
		err = v.readObject(decoder)
	default:
		decoder.FailExpected("an array of numbers")
	}
	switch {
	case err != nil:
		decoder.Failf("%v", err)
	case len(v.vector) > payload.MaxLineDimension:
		decoder.Failf("the dimension exceeds the limit of %d", payload.MaxLineDimension)
	case len(v.vector) > 0:
		return v.vector
	case !v.options.SkipsMissingVectors:
		decoder.Failf("the embedding is empty")
	}
	return nil
}

// readObject also reads {"0":0.5,"1":1}, which is JSON.stringify of a Float32Array.
func (v *vectorDecoder) readObject(decoder *jsoncodec.Decoder) (err error) {
	for key := range decoder.IterateObject() {
		switch {
		case string(key) == typedVectorKey && len(v.vector) == 0:
			v.vector = decoder.ReadBase64Vector(v.vector, payload.MaxLineDimension)
		case string(key) == untypedVectorKey && len(v.vector) == 0:
			err = cmp.Or(err, v.decodeBase64(decoder.ReadString()))
		case string(key) == strconv.Itoa(len(v.vector)):
			text, _ := decoder.ReadNumber()
			err = cmp.Or(err, v.appendElement(text))
		default:
			decoder.Failf("expected an array of numbers as the embedding, got an object")
		}
	}
	return err
}

// arrayCall matches the text of a NumPy array or a tensor, such as array([1., 2.], dtype=float32).
var arrayCall = regexp.MustCompile(`^(?:np\.|numpy\.)?(?:array|tensor)\((\[[^\]]*\])(?:,\s*\w+=[^,]+)*\)$`)

// decodeText reads [1,2], PostgreSQL's {1,2}, NumPy's [1. 2.], Python's (1, 2), an arrayCall, and base64.
func (v *vectorDecoder) decodeText(text []byte) error {
	if len(text) == 0 {
		return nil
	} else if text[0] == '[' {
		v.textDecoder.Reset(text)
		if v.vector = v.textDecoder.ReadNumberVector(v.vector, payload.MaxLineDimension); v.textDecoder.Finish() == nil {
			return nil
		}
		v.vector = v.vector[:0]
	}
	if !bytes.ContainsAny(text[len(text)-1:], "]})") {
		if isDigitString(text) {
			return fmt.Errorf("%.40q looks like bits or hexadecimal bytes, and not like base64; convert it to a list of numbers", text)
		}
		return v.decodeBase64(text)
	}
	if bytes.Contains(text, []byte("...")) {
		return errors.New(`NumPy has replaced most of the vector with "..."; convert the arrays to lists before to_csv, or use Parquet`)
	}
	if match := arrayCall.FindSubmatch(text); match != nil {
		text = match[1]
	}
	if len(text) < 2 || !slices.Contains([]string{"[]", "{}", "()"}, string([]byte{text[0], text[len(text)-1]})) {
		return fmt.Errorf("expected a list of numbers or base64, got %.40q", text)
	}
	body := text[1 : len(text)-1]
	elements := bytes.FieldsSeq(body)
	if bytes.ContainsRune(body, ',') {
		if text[0] == '(' {
			body = bytes.TrimSuffix(body, []byte(",")) // A tuple of one element is (1,).
		}
		elements = bytes.SplitSeq(body, []byte(","))
	}
	for element := range elements {
		if err := v.appendElement(bytes.TrimSpace(element)); err != nil {
			return err
		}
	}
	return nil
}

// isDigitString reports whether text has only binary or hexadecimal digits, which base64 would decode to arbitrary numbers.
// Text that consists mostly of A is not one: that is the base64 of a vector with many zeros.
func isDigitString(text []byte) bool {
	return len(bytes.TrimLeft(text, "0123456789abcdefABCDEF")) == 0 && 2*bytes.Count(text, []byte("A")) < len(text)
}

// appendElement also reads np.float32(0.5), which is the text of a scalar since NumPy 2.
func (v *vectorDecoder) appendElement(element []byte) error {
	text := element
	if bytes.HasPrefix(text, []byte("np.")) && bytes.HasSuffix(text, []byte(")")) {
		_, text, _ = bytes.Cut(text[:len(text)-1], []byte("("))
	}
	number, err := strconv.ParseFloat(string(text), 32)
	if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
		return fmt.Errorf("element %d is %.40q, expected a finite float32", len(v.vector), element)
	} else if len(v.vector) > payload.MaxLineDimension {
		return fmt.Errorf("the dimension exceeds the limit of %d", payload.MaxLineDimension)
	}
	v.vector = append(v.vector, float32(number))
	return nil
}

func (v *vectorDecoder) decodeBase64(text []byte) error {
	v.data = slices.Grow(v.data[:0], len(text))[:len(text)]
	length, err := base64.StdEncoding.Decode(v.data, text)
	if err != nil {
		return fmt.Errorf("%.40q is neither a list of numbers nor padded base64", text)
	}
	data, elementType := v.data[:length], cmp.Or(v.options.ElementType, "float32")
	codec := codecsByElementType[elementType]
	if length%codec.sizeBytes != 0 {
		return fmt.Errorf("%d bytes are not a vector of %s; set --embedding-type to %s", length, elementType, ElementTypeNames)
	} else if length/codec.sizeBytes > payload.MaxLineDimension {
		return fmt.Errorf("as %s, the dimension exceeds the limit of %d", elementType, payload.MaxLineDimension)
	}
	if elementType == "float32" {
		v.vector = slices.Grow(v.vector, length/4)[:length/4]
		copy(wire.CastToBytes(v.vector), data)
	} else {
		for element := range slices.Chunk(data, codec.sizeBytes) {
			v.vector = append(v.vector, codec.decode(element))
		}
	}
	if v.checksElementType && slices.ContainsFunc(v.vector, func(element float32) bool { return element != 0 }) {
		if err := v.checkElementType(); err != nil {
			return err
		}
	}
	if index := jsoncodec.FindNonFinite(v.vector); index >= 0 {
		return fmt.Errorf("element %d is %v, expected a finite float32", index, v.vector[index])
	}
	return nil
}

// checkElementType refuses a vector in which an eighth of the elements is outside the range of embeddings. Read as float32,
// a vector of another type has a quarter or more there. No test is exact, so the assumption is also reported.
func (v *vectorDecoder) checkElementType() error {
	const minMagnitude, maxMagnitude = 0x1p-16, 0x1p17
	v.checksElementType = false
	outlierCount, outlier := 0, float32(0)
	for _, element := range v.vector {
		if magnitude := math.Abs(float64(element)); element != 0 && (magnitude < minMagnitude || magnitude > maxMagnitude || math.IsNaN(magnitude)) {
			outlierCount, outlier = outlierCount+1, element
		}
	}
	if 8*outlierCount >= len(v.vector) {
		return fmt.Errorf("the bytes do not look like float32: %d of %d elements would have values such as %v; set --embedding-type to %s",
			outlierCount, len(v.vector), outlier, ElementTypeNames)
	}
	v.options.reportNotice("The embeddings are bytes, and are read as float32 with dimension %d. If the model has another dimension, "+
		"import them again with --embedding-type.", len(v.vector))
	return nil
}
