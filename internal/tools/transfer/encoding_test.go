package transfer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

func TestWideEncodingsAreDecodedExactlyOrRefused(t *testing.T) {
	line := `{"id":"a","embedding":[1.0],"document":"` + strings.Repeat("\U0001f600\ufffdx", 2000) + "\"}\n"
	expected := line + strings.Replace(line, "x", "#", 1)
	for _, candidate := range []encoding.Encoding{unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), utf32.UTF32(utf32.LittleEndian, utf32.UseBOM)} {
		data, err := candidate.NewEncoder().Bytes([]byte(expected))
		requireNoError(t, err)
		var valid, invalid lineRecorder
		if err := importBytes(t.Context(), FormatJSONLines, data, &valid, ImportOptions{}); err != nil || string(valid.lines) != expected {
			t.Errorf("%v: error = %v, records = %.100s", candidate, err, valid.lines)
		}
		const unpairedSurrogate = "\x00\xd8"
		err = importBytes(t.Context(), FormatJSONLines, bytes.Replace(data, []byte("#\x00"), []byte(unpairedSurrogate), 1), &invalid, ImportOptions{})
		if !strings.HasPrefix(fmt.Sprint(err), "line 2: the text is not valid UTF-") || string(invalid.lines) != line {
			t.Errorf("%v with an unpaired surrogate: error = %v, records = %.100s", candidate, err, invalid.lines)
		}
	}
}
