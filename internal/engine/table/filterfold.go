package table

import (
	"bytes"
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/wire"
)

// filterFoldTimeout ends a fold that no reader may be waiting for. Earlier releases logged filters that take minutes.
const filterFoldTimeout = 30 * time.Minute

// foldFilterDetached applies one batch with a filter, and then unlocks the writer. That batch alone can outlast a request,
// so its fold continues after ctx ends, and a later call finds it applied.
func (t *Table) foldFilterDetached(ctx context.Context, locked *version, batch []byte) error {
	batch, result := bytes.Clone(batch), make(chan error, 1)
	go func() {
		foldContext, cancel := context.WithTimeout(context.Background(), filterFoldTimeout)
		defer cancel()
		_, err := t.foldGroup(&segment.BypassContext{Context: foldContext}, locked, batch)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (v *version) applyDeleteWhere(ctx context.Context, config *Config, s *scratch, batch *record.Batch) error {
	selector := Selector{isExpiry: filter.IsExpiry(batch.Filter)}
	var err error
	if selector.Filter, err = filter.Decode(batch.Filter); err != nil {
		return err
	}
	if batch.RecordCount > 0 {
		selector.IDs = make([][]byte, 0, batch.RecordCount)
		for _, candidate := range batch.IterateRecords() {
			selector.IDs = append(selector.IDs, candidate.ID)
		}
	}
	selections, err := v.selectRows(ctx, s, &selector)
	if err != nil {
		return err
	}
	var idBuffer [segment.IDBufferSize]byte
	logBytes := 0
	for partIndex := range selections {
		for row := range selections[partIndex].iterateRows() {
			logBytes += deletionHeaderBytes + len(v.parts[partIndex].readID(idBuffer[:], row))
		}
	}
	v.deletionLog = wire.GrowBytes(v.deletionLog, logBytes)
	for partIndex := range selections {
		for row := range selections[partIndex].iterateRows() {
			id := v.parts[partIndex].readID(idBuffer[:], row)
			v.deleteRow(config, rowLocation{uint32(partIndex), row}, id, v.offset)
		}
	}
	v.offset++
	return nil
}
