package blobcache_test

import (
	"bytes"
	"testing"

	"github.com/nerola/logvec/internal/storage/blobcache"
)

func TestPartialFileFreesItsOptionalRangesUnlessAnotherReferenceNeedsThem(t *testing.T) {
	const optionalBytes = 6 << 20
	f, isPartial := createFixture(t, 0), true
	sizeBytes, optional := int64(len(f.blob)), []blobcache.Range{{Position: 8<<20 - 1, Length: 1<<20 + 2}, {Position: 0, Length: 5 << 20}, {Position: 6<<20 + 1, Length: 100}}
	file, err := f.cache.OpenFile(object, 0, sizeBytes)
	f.requireSuccess(err)
	defer func() { f.requireSuccess(file.Close()) }()
	file.SetPartialCondition(func() bool { return isPartial })
	checkDownload := func(phase string, expectedBytes int64) {
		f.requireSuccess(file.Download(t.Context(), optional))
		if usedBytes, _ := f.cache.GetUsage(); usedBytes != expectedBytes || f.cache.GetOpenBytes() != expectedBytes {
			t.Errorf("%s: used_bytes=%d, open_bytes=%d, expected %d", phase, usedBytes, f.cache.GetOpenBytes(), expectedBytes)
		}
		if !bytes.Equal(file.GetBytes()[5<<20:8<<20], f.blob[5<<20:8<<20]) || !bytes.Equal(file.GetBytes()[9<<20:], f.blob[9<<20:]) {
			t.Errorf("%s: the needed ranges differ from the blob", phase)
		}
	}
	checkDownload("partial", sizeBytes-optionalBytes)
	f.requireSuccess(file.FetchRange(t.Context(), 0, 64<<10))
	checkDownload("after a small read", sizeBytes-optionalBytes+64<<10)

	whole, err := f.cache.OpenFile(object, 0, sizeBytes)
	f.requireSuccess(err)
	f.requireSuccess(whole.FetchAll(t.Context()))
	checkDownload("beside a whole reference", sizeBytes)
	f.requireSuccess(whole.Close())
	checkDownload("after that reference", sizeBytes-optionalBytes)

	isPartial = false
	if checkDownload("whole", sizeBytes); !bytes.Equal(file.GetBytes(), f.blob) {
		t.Error("the whole file differs from the blob")
	}
}
