package objectstore

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// stripedStore keeps each key on one store, chosen by the key's hash.
type stripedStore []Store

func (s stripedStore) selectStore(key string) Store { return s[xxhash.Sum64String(key)%uint64(len(s))] }

func (s stripedStore) PutObject(ctx context.Context, key string, data []byte) error {
	return s.selectStore(key).PutObject(ctx, key, data)
}

func (s stripedStore) GetObject(ctx context.Context, key string) ([]byte, error) {
	return s.selectStore(key).GetObject(ctx, key)
}

func (s stripedStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, ETag, error) {
	return s.selectStore(key).GetObjectWithETag(ctx, key)
}

func (s stripedStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	return s.selectStore(key).PutObjectIfMatch(ctx, key, data, expected)
}

func (s stripedStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	return s.selectStore(key).ReadRange(ctx, key, position, destination)
}

func (s stripedStore) DeleteObject(ctx context.Context, key string) error {
	return s.selectStore(key).DeleteObject(ctx, key)
}

func (s stripedStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	listings := make([][]Object, len(s))
	requests, ctx := errgroup.WithContext(ctx)
	for index, store := range s {
		requests.Go(func() (err error) {
			listings[index], err = store.ListObjects(ctx, prefix, startAfter, limit)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return selectFirstObjects(slices.Concat(listings...), limit), nil
}
