// Package tabletest provides an in-memory table.Fetcher for tests.
package tabletest

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// pageSize is the unit in which a file is fetched.
const pageSize = 4096

// Store is a table.Fetcher over objects in memory. The bytes of its files are zero until they are
// fetched and after Close, so that a read of an unfetched range gives a wrong result.
type Store struct {
	// FetchedBytes and OpenFileCount are counters for assertions.
	FetchedBytes, OpenFileCount atomic.Int64

	mutex   sync.Mutex
	objects map[collection.ObjectID][]byte
	err     error
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{objects: map[collection.ObjectID][]byte{}} }

// PutObject stores data without copying it.
func (s *Store) PutObject(object collection.ObjectID, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[object] = data
}

// DeleteObject makes later fetches of object fail with errcode.NotFound.
func (s *Store) DeleteObject(object collection.ObjectID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, object)
}

// SetError makes every fetch fail with err, until it is called with nil.
func (s *Store) SetError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
}

func (s *Store) getRange(object collection.ObjectID, position, length int64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	data := s.objects[object]
	if position+length > int64(len(data)) {
		return nil, errcode.Errorf(errcode.NotFound, "object=%s has no range position=%d length=%d", object.FormatKey(), position, length)
	}
	s.FetchedBytes.Add(length)
	return data[position : position+length], nil
}

// ReadRange implements table.Fetcher.
func (s *Store) ReadRange(_ context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	data, err := s.getRange(object, position, length)
	if err != nil {
		return nil, err
	}
	return data, verify(data)
}

// ContainsRange implements table.LocalFetcher.
func (s *Store) ContainsRange(collection.ObjectID, int64, int64) bool { return true }

// OpenFile implements table.Fetcher.
func (s *Store) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	s.OpenFileCount.Add(1)
	return &file{store: s, object: object, position: position, data: make([]byte, length), isFetched: make([]bool, length/pageSize+1)}, nil
}

type file struct {
	store    *Store
	object   collection.ObjectID
	position int64
	data     []byte

	mutex     sync.Mutex
	isFetched []bool
}

func (f *file) GetBytes() []byte { return f.data }

func (f *file) HasRange(position, length int64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !slices.Contains(f.isFetched[position/pageSize:(position+length+pageSize-1)/pageSize], false)
}

func (f *file) DownloadRange(_ context.Context, position int64, destination []byte) error {
	data, err := f.store.getRange(f.object, f.position+position, int64(len(destination)))
	copy(destination, data)
	return err
}

func (f *file) FetchRange(_ context.Context, position, length int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for page := position / pageSize; page*pageSize < position+length; page++ {
		if !f.isFetched[page] {
			data, err := f.store.getRange(f.object, f.position+page*pageSize, min(pageSize, int64(len(f.data))-page*pageSize))
			if err != nil {
				return err
			}
			copy(f.data[page*pageSize:], data)
			f.isFetched[page] = true
		}
	}
	return nil
}

func (f *file) DiscardRange(position, length int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clear(f.isFetched[position/pageSize : (position+length+pageSize-1)/pageSize])
}

func (f *file) Close() error {
	clear(f.data)
	f.store.OpenFileCount.Add(-1)
	return nil
}
