package table

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Projection reads records whose metadata exceeds the limit of a result, although the part that the caller needs does not.
type Projection struct {
	// ReadRows returns the rows of ids, or errcode.TooLarge.
	ReadRows     func(ctx context.Context, ids [][]byte) (Rows, error)
	MetadataKeys map[string]bool
	MaxBytes     int
}

// ReadInChunks follows an errcode.TooLarge for ids. It returns their rows with only MetadataKeys, which the request of ctx
// then holds. The caller must not have a running Meter.
func (p *Projection) ReadInChunks(ctx context.Context, ids [][]byte) (projected Rows, _ error) {
	const chunkDivisor = 4
	for chunkLength := max(1, len(ids)/chunkDivisor); len(ids) > 0; {
		chunkLength = min(chunkLength, len(ids))
		chunk, err := p.readChunk(ctx, slices.Clip(ids[:chunkLength]))
		if errcode.GetCode(err) == errcode.TooLarge && chunkLength > 1 {
			chunkLength = max(1, chunkLength/chunkDivisor)
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(projected)+len(chunk) > p.MaxBytes {
			return nil, errcode.Errorf(errcode.TooLarge, "the selected fields exceed max_result_bytes=%d: request fewer rows or fields", p.MaxBytes)
		}
		if err := overload.GetRequest(ctx).ReserveMemory(ctx, len(chunk)); err != nil {
			return nil, err
		}
		projected, ids = append(projected, chunk...), ids[chunkLength:]
	}
	return projected, nil
}

func (p *Projection) readChunk(ctx context.Context, ids [][]byte) (projected Rows, _ error) {
	ctx, release := overload.OpenMemoryScope(ctx)
	defer release()
	rows, err := p.ReadRows(ctx, ids)
	if err != nil {
		return nil, err
	}
	err = overload.RunStep(ctx, time.Duration(len(ids))*rowReadCost, func() {
		for row := range rows.IterateRows() {
			row.Metadata = record.PatchedMetadata{Base: row.Metadata}.EncodeFields(p.MetadataKeys)
			projected = AppendRow(projected, &row)
		}
	})
	return projected, err
}
