package objectstore

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// Method names a Store method, for fault injection and metrics.
type Method string

// The methods of a Store. MethodGet covers GetObject and ReadRange.
const (
	MethodPut    Method = "put"
	MethodGet    Method = "get"
	MethodDelete Method = "delete"
	MethodList   Method = "list"
)

// Interceptor wraps every request to a Memory store, to count, delay or fail it. It calls execute to run the request.
type Interceptor func(ctx context.Context, method Method, key string, execute func() error) error

// Memory is a Store in this process, for tests and simulation.
type Memory struct {
	mutex       sync.RWMutex // guards objects and interceptor
	objects     map[string][]byte
	interceptor Interceptor
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: map[string][]byte{}} }

// SetInterceptor installs interceptor, or removes it if nil.
func (m *Memory) SetInterceptor(interceptor Interceptor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.interceptor = interceptor
}

func (m *Memory) runRequest(ctx context.Context, method Method, key string, executeLocked func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	execute := func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return executeLocked()
	}
	m.mutex.RLock()
	interceptor := m.interceptor
	m.mutex.RUnlock()
	if interceptor == nil {
		return execute()
	}
	return interceptor(ctx, method, key, execute)
}

// PutObject implements Store.
func (m *Memory) PutObject(ctx context.Context, key string, data []byte) error {
	if forbidsOverwrite(ctx) {
		return putWithoutOverwrite(ctx, m, key, data)
	}
	data = bytes.Clone(data)
	return m.runRequest(ctx, MethodPut, key, func() error {
		m.objects[key] = data
		return nil
	})
}

// computeETag depends only on the contents, as in Amazon S3.
func computeETag(data []byte) ETag { return ETag(strconv.FormatUint(xxhash.Sum64(data), 16)) }

// PutObjectIfMatch implements Store.
func (m *Memory) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	data = bytes.Clone(data)
	return computeETag(data), m.runRequest(ctx, MethodPut, key, func() error {
		var actual ETag
		if stored, isPresent := m.objects[key]; isPresent {
			actual = computeETag(stored)
		}
		if actual != expected {
			return createPreconditionError(key, expected)
		}
		m.objects[key] = data
		return nil
	})
}

func (m *Memory) findObject(ctx context.Context, key string) (data []byte, err error) {
	err = m.runRequest(ctx, MethodGet, key, func() error {
		var isPresent bool
		if data, isPresent = m.objects[key]; !isPresent {
			return createNotFoundError(key)
		}
		return nil
	})
	return data, err
}

// GetObject implements Store.
func (m *Memory) GetObject(ctx context.Context, key string) ([]byte, error) {
	data, err := m.findObject(ctx, key)
	return bytes.Clone(data), err
}

// GetObjectWithETag implements Store.
func (m *Memory) GetObjectWithETag(ctx context.Context, key string) ([]byte, ETag, error) {
	data, err := m.GetObject(ctx, key)
	if err != nil {
		return nil, "", err
	}
	return data, computeETag(data), nil
}

// ReadRange implements Store.
func (m *Memory) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	data, err := m.findObject(ctx, key)
	if err != nil {
		return err
	}
	if position+int64(len(destination)) > int64(len(data)) {
		return createShortObjectError(key, position, len(destination))
	}
	copy(destination, data[position:])
	return nil
}

// DeleteObject implements Store.
func (m *Memory) DeleteObject(ctx context.Context, key string) error {
	return m.runRequest(ctx, MethodDelete, key, func() error {
		delete(m.objects, key)
		return nil
	})
}

// ListObjects implements Store.
func (m *Memory) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	var objects []Object
	err := m.runRequest(ctx, MethodList, prefix, func() error {
		for key, data := range m.objects {
			if key > startAfter && strings.HasPrefix(key, prefix) {
				objects = append(objects, Object{Key: key, Size: int64(len(data))})
			}
		}
		return nil
	})
	return selectFirstObjects(objects, limit), err
}

func selectFirstObjects(objects []Object, limit int) []Object {
	slices.SortFunc(objects, func(left, right Object) int { return strings.Compare(left.Key, right.Key) })
	return objects[:min(limit, len(objects))]
}

func createNotFoundError(key string) error {
	return errcode.Errorf(errcode.NotFound, "object key=%s does not exist", key)
}

func createPreconditionError(key string, expected ETag) error {
	return errcode.Errorf(errcode.Fenced, "object key=%s does not have etag=%q", key, expected)
}

func createShortObjectError(key string, position int64, length int) error {
	return errcode.Errorf(errcode.Corruption, "object key=%s ends before position=%d + length=%d", key, position, length)
}

// ReadTime implements Store.
func (*Memory) ReadTime(context.Context) (ServerTime, error) {
	return ServerTime{UnixSeconds: time.Now().Unix()}, nil
}
