package wire

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var controlEncoder, controlDecoder = createControlCodec()

func createControlCodec() (cbor.EncMode, cbor.DecMode) {
	encoder, err := cbor.EncOptions{Sort: cbor.SortCanonical, Time: cbor.TimeRFC3339Nano}.EncMode()
	if err != nil {
		panic(err)
	}
	decoder, err := cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encoder, decoder
}

// Marshal encodes a control message as deterministic CBOR. Field names (or `cbor:"1,keyasint"` tags)
// are part of the format. It panics on a type that CBOR cannot encode.
func Marshal(message any) []byte {
	data, err := controlEncoder.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// Unmarshal decodes a control message. Unknown fields are ignored; the result does not alias data.
func Unmarshal(data []byte, message any) error {
	if err := controlDecoder.Unmarshal(data, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return nil
}
