package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/bufferpool"
)

// A blob is an immutable byte string of any size, stored as the objects KEY.000000, KEY.000001 and so
// on. Every part but the last has PartBytes bytes. Unlike a multipart upload, parts leave no hidden
// state after a crash, and they spread over striped endpoints.
const (
	// PartBytes is part of the stored layout. At 80 MiB/s per request, one part takes 100 ms.
	PartBytes = 8 << 20
	// partConcurrency bounds the requests, and so the buffers, of one blob operation.
	partConcurrency = 8
	listPageSize    = 1000
)

func formatPartKey(key string, partIndex int64) string { return fmt.Sprintf("%s.%06x", key, partIndex) }

// GetBlobKey returns the key of the blob that has the object partKey.
func GetBlobKey(partKey string) string { return strings.TrimSuffix(partKey, path.Ext(partKey)) }

// BlobWriter uploads a blob while it is written. It is not safe for concurrent use.
type BlobWriter struct {
	ctx     context.Context
	store   Store
	key     string
	uploads *errgroup.Group
	// buffer holds the current part, in the memory of pooled.
	buffer    []byte
	pooled    bufferpool.Buffer
	partCount int64
	size      int64
}

// NewBlobWriter starts a blob. The caller must call Close, also after an error. An empty blob has no object.
func NewBlobWriter(ctx context.Context, store Store, key string) *BlobWriter {
	uploads, ctx := errgroup.WithContext(withUploadProof(ctx))
	uploads.SetLimit(partConcurrency)
	return &BlobWriter{ctx: ctx, store: store, key: key, uploads: uploads}
}

// LimitUploads lowers the number of concurrent uploads, each of which holds PartBytes. It must precede Write.
func (w *BlobWriter) LimitUploads(uploadCount int) { w.uploads.SetLimit(uploadCount) }

// Write appends data. It blocks while partConcurrency uploads are running.
func (w *BlobWriter) Write(data []byte) (int, error) {
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	for remaining := data; len(remaining) > 0; {
		length := min(len(remaining), PartBytes-len(w.buffer))
		if requiredBytes := len(w.buffer) + length; requiredBytes > cap(w.buffer) {
			w.growBuffer(requiredBytes)
		}
		w.buffer, remaining = append(w.buffer, remaining[:length]...), remaining[length:]
		if len(w.buffer) == PartBytes {
			w.uploadPart()
		}
	}
	w.size += int64(len(data))
	return len(data), nil
}

func (w *BlobWriter) growBuffer(requiredBytes int) {
	sizeBytes := 2 * requiredBytes
	if requiredBytes > PartBytes/32 {
		sizeBytes = PartBytes
	}
	grown, pooled := bufferpool.AcquireBuffer(sizeBytes)
	w.buffer = append(grown[:0], w.buffer...)
	w.pooled.Release()
	w.pooled = pooled
}

func (w *BlobWriter) uploadPart() {
	buffer, pooled, partKey := w.buffer, w.pooled, formatPartKey(w.key, w.partCount)
	w.buffer, w.pooled = nil, bufferpool.Buffer{}
	w.partCount++
	w.uploads.Go(func() error {
		if err := w.store.PutObject(w.ctx, partKey, buffer); err != nil {
			// The HTTP transport may still be reading the buffer of a failed request.
			return err
		}
		pooled.Release()
		return nil
	})
}

// GetSize returns the number of bytes written.
func (w *BlobWriter) GetSize() int64 { return w.size }

// Close returns nil once every part is durable.
func (w *BlobWriter) Close() error {
	if w.buffer != nil {
		w.uploadPart()
	}
	interruption := context.Cause(w.ctx)
	if err := w.uploads.Wait(); err != nil {
		return err
	}
	return interruption
}

type readObserverKey struct{}

// WithReadObserver returns a context in which observe encloses each ReadBlobRange.
func WithReadObserver(ctx context.Context, observe func(byteCount int) (finish func())) context.Context {
	return context.WithValue(ctx, readObserverKey{}, observe)
}

// ReadBlobRange fills destination from position, reading parts in parallel.
func ReadBlobRange(ctx context.Context, store Store, key string, position int64, destination []byte) error {
	if observe, isObserved := ctx.Value(readObserverKey{}).(func(int) func()); isObserved {
		defer observe(len(destination))()
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(partConcurrency)
	for len(destination) > 0 {
		partKey, partPosition := formatPartKey(key, position/PartBytes), position%PartBytes
		part := destination[:min(int64(len(destination)), PartBytes-partPosition)]
		reads.Go(func() error { return store.ReadRange(ctx, partKey, partPosition, part) })
		position, destination = position+int64(len(part)), destination[len(part):]
	}
	return reads.Wait()
}

// DeleteBlob removes the parts of a blob of size bytes.
func DeleteBlob(ctx context.Context, store Store, key string, size int64) error {
	var keys []string
	for partIndex := int64(0); partIndex*PartBytes < size; partIndex++ {
		keys = append(keys, formatPartKey(key, partIndex))
	}
	return DeleteObjects(ctx, store, keys)
}

// DeletePrefix removes every object whose key starts with prefix.
func DeletePrefix(ctx context.Context, store Store, prefix string) error {
	for startAfter := ""; ; {
		objects, err := store.ListObjects(WithDeleteMarkers(ctx), prefix, startAfter, listPageSize)
		if err != nil {
			return err
		}
		keys := make([]string, len(objects))
		for index, object := range objects {
			keys[index], startAfter = object.Key, object.Key
		}
		if err := DeleteObjects(ctx, store, keys); err != nil || len(objects) < listPageSize {
			return err
		}
	}
}

// DeleteObjects continues after a denied deletion, which may apply to one key only.
func DeleteObjects(ctx context.Context, store Store, keys []string) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(partConcurrency)
	failures := make([]error, len(keys))
	for index, key := range keys {
		deletions.Go(func() error {
			if failures[index] = store.DeleteObject(ctx, key); errors.Is(failures[index], ErrMisconfigured) {
				return nil
			}
			return failures[index]
		})
	}
	if err := deletions.Wait(); err != nil {
		return err
	}
	return cmp.Or(failures...)
}
