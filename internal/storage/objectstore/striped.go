package objectstore

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// stripedStore keeps each key on one store, chosen by the key's hash.
type stripedStore []Store

// NewStriped returns a Store that spreads its keys over stripes.
func NewStriped(stripes ...Store) Store {
	if len(stripes) == 1 {
		return stripes[0]
	}
	return stripedStore(stripes)
}

// SelectStripe returns the index of the endpoint that holds key.
func SelectStripe(key string, stripeCount int) int {
	return int(xxhash.Sum64String(key) % uint64(stripeCount))
}

// GetStripes returns a store for each endpoint of store, in the configured order.
func GetStripes(store Store) []Store {
	switch wrapper := store.(type) {
	case stripedStore:
		return slices.Clone(wrapper)
	case *measuredStore:
		stripes := GetStripes(wrapper.store)
		for index, stripe := range stripes {
			measured := *wrapper
			measured.store, stripes[index] = stripe, &measured
		}
		return stripes
	}
	return []Store{store}
}

func (s stripedStore) selectStore(key string) Store { return s[SelectStripe(key, len(s))] }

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

func (s stripedStore) ReadTime(ctx context.Context) (ServerTime, error) { return s[0].ReadTime(ctx) }
