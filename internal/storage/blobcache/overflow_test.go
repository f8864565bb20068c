package blobcache_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/storage/blobcache"
)

func TestOptionalFetchGetsNoOverflowMemoryWhileARetiredFileIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 1 << 20
		f, optionalContext := createFixture(t, capacityBytes), context.WithValue(t.Context(), blobcache.OptionalFetchKey{}, true)
		fillDisk := func(file *blobcache.File) {
			f.requireSuccess(file.FetchRange(optionalContext, capacityBytes, capacityBytes))
			f.requireSuccess(file.FetchRange(optionalContext, 2*capacityBytes, 1))
		}
		retired, err := f.cache.OpenFile(object, 0, 3*capacityBytes)
		f.requireSuccess(err)
		fillDisk(retired)
		f.cache.RetireOverflowingFiles()
		reopened, err := f.cache.OpenFile(object, 0, 3*capacityBytes)
		f.requireSuccess(err)
		if err := reopened.FetchRange(optionalContext, 0, 1); !errors.Is(err, blobcache.ErrFull) {
			t.Errorf("error=%v for an optional fetch, expected %v", err, blobcache.ErrFull)
		}
		f.requireSuccess(errors.Join(reopened.FetchRange(t.Context(), 0, 1), retired.Close()))
		fillDisk(reopened)
		f.requireSuccess(reopened.Close())
	})
}

func TestBlockThatSharesAPageGetsNoOverflowMemory(t *testing.T) {
	blobcache.SetSystemPageBytes(t, 64<<10)
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 1 << 20
		f := createFixture(t, capacityBytes)
		file, err := f.cache.OpenFile(object, 0, 3*capacityBytes)
		f.requireSuccess(err)
		f.requireSuccess(file.FetchRange(t.Context(), capacityBytes, capacityBytes))
		if err := file.FetchRange(t.Context(), 2*capacityBytes, 1); !errors.Is(err, blobcache.ErrFull) {
			t.Errorf("error=%v, expected %v", err, blobcache.ErrFull)
		}
		f.requireSuccess(file.Close())
	})
}
