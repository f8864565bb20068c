package shardproto

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// ReadLiveData takes a LiveDataRequest, and returns a LiveDataPage.
const ReadLiveData statemachine.Kind = 60

// LiveDataRequest selects Slots among SlotCount hash slots.
type LiveDataRequest struct {
	Slots     slottable.Range
	SlotCount int
}

// LiveDataPage has the totals by tenant name, of the requested slots below EndSlot.
type LiveDataPage struct {
	EndSlot collection.HashSlot
	Totals  map[string]LiveData
}

// LiveData describes collections that are not deleted. The rows and the bytes are those of their indexed segments.
type LiveData struct {
	LiveRowCount           uint64 `cbor:"1,keyasint,omitempty"`
	LiveBytes              uint64 `cbor:"2,keyasint,omitempty"`
	UnmergedOperationCount uint64 `cbor:"3,keyasint,omitempty"`
}

// AddLiveData returns the sum of d and added.
func (d LiveData) AddLiveData(added LiveData) LiveData {
	return LiveData{d.LiveRowCount + added.LiveRowCount, d.LiveBytes + added.LiveBytes, d.UnmergedOperationCount + added.UnmergedOperationCount}
}
