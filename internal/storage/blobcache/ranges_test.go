package blobcache_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestFetchLastsUntilALaterDeadlineAndCachesNoDeletedBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 100<<20)
		f.getDelay.Store(int64(5 * time.Minute))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		// The second removal ends the cache's record of the first.
		otherObject := object
		otherObject.Sequence++
		time.AfterFunc(time.Second, func() { f.cache.RemoveObject(object) })
		time.AfterFunc(4*time.Minute, func() { f.cache.RemoveObject(otherObject) })
		data, err := f.cache.ReadRange(ctx, object, 0, 4096, func([]byte) error { return nil })
		f.requireSuccess(err)
		if synctest.Wait(); !bytes.Equal(data, f.blob[:4096]) || f.cache.ContainsRange(object, 0, 4096) {
			t.Error("expected the blob's bytes, and no cached range")
		}
	})
}
