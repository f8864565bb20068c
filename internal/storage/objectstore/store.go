// Package objectstore is the only path to S3-compatible storage.
package objectstore

import "context"

// Object is one entry of a listing.
type Object struct {
	Key  string
	Size int64
}

// ETag identifies a stored state of an object. Equal contents may have equal tags. It is empty for a missing object.
type ETag string

// Store is a flat key space with S3's semantics. A missing key is errcode.NotFound. After any other
// error a write may still take effect, also later.
type Store interface {
	// PutObject stores data atomically and durably, after the server has verified its checksum.
	PutObject(ctx context.Context, key string, data []byte) error
	// GetObject returns a whole object.
	GetObject(ctx context.Context, key string) ([]byte, error)
	// GetObjectWithETag is GetObject for a caller of PutObjectIfMatch.
	GetObjectWithETag(ctx context.Context, key string) ([]byte, ETag, error)
	// PutObjectIfMatch is PutObject if the object has the tag expected when the write takes effect, and returns the
	// new tag. Otherwise it returns errcode.Fenced, also if a retry finds the write of its own earlier attempt.
	PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error)
	// ReadRange fills destination from position. An object that ends earlier is errcode.Corruption.
	ReadRange(ctx context.Context, key string, position int64, destination []byte) error
	// DeleteObject removes an object with all its versions. A missing key is not an error.
	DeleteObject(ctx context.Context, key string) error
	// ListObjects returns at most limit objects whose keys start with prefix and sort after startAfter,
	// in ascending order. Fewer than limit means that the listing is complete.
	ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error)
	// ReadTime returns the time of the store's clock. It makes one attempt.
	ReadTime(ctx context.Context) (ServerTime, error)
}
