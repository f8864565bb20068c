// Package prefetch loads data before a query needs it: a Sender tells owners about writes and lookups, and a
// Scheduler turns those hints into barriers.
//
// Everything here may be dropped or delayed without changing an answer, so every queue is bounded and sheds.
package prefetch

import (
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/view"
)

// HintKind is the reason for a hint. The values are transmitted.
type HintKind uint8

const (
	// HintWrite reports appended records.
	HintWrite HintKind = iota + 1
	// HintLookup reports a lookup by name, which usually precedes a query.
	HintLookup
	// HintStandby asks the next owner of a busy view to keep a copy.
	HintStandby
)

// Hint is advice about one view.
type Hint struct {
	Kind HintKind
	Key  view.Key
	// ByteCount is the size of the records written since the previous HintWrite.
	ByteCount int
}

// A message is a concatenation of hints: uint8 HintKind, the view key, uvarint byte count.
func appendHint(destination []byte, hint *Hint) []byte {
	destination = view.AppendKey(append(destination, byte(hint.Kind)), &hint.Key)
	return wire.AppendUvarint(destination, uint64(hint.ByteCount))
}

// DecodeHints calls handleHint for each hint of a message, up to the first malformed one.
func DecodeHints(message []byte, handleHint func(Hint)) {
	for reader := wire.NewReader(message); reader.Len() > 0; {
		hint := Hint{Kind: HintKind(reader.ReadUint8()), Key: view.ReadKey(&reader), ByteCount: int(uint32(reader.ReadUvarint()))}
		if reader.Err() == nil && hint.Kind <= HintStandby {
			handleHint(hint)
		}
	}
}
