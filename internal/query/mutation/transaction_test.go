package mutation

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
)

// The expiry is a batch with a filter after the token.
func TestCommitWithoutIDsReadsNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createExpiringCollection(t, shard.Config{}, time.Second)
		reader := &recordingReader{}
		c.reader = reader
		token, err := c.CreateReadToken(c.ctx, reference)
		c.checkError(err)
		codec, err := c.ReadCodec(c.ctx, reference)
		c.checkError(err)
		time.Sleep(3 * time.Second)
		_, err = c.CommitTransaction(c.ctx, Target{Collection: reference}, &Transaction{Token: codec.EncodeToken(token)})
		if c.checkError(err); len(reader.selectors) > 0 {
			t.Errorf("selectors=%+v, expected no read", reader.selectors)
		}
	})
}

// recordingReader has no records.
type recordingReader struct {
	slowReader
	selectors []Selector
}

func (r *recordingReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, _ int) (table.Rows, error) {
	r.selectors = append(r.selectors, selector)
	return nil, nil
}
