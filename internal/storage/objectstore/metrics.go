package objectstore

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/platform/errcode"
)

type measuredStore struct {
	store                   Store
	requests, errors, bytes *prometheus.CounterVec
}

// WithMetrics returns store with its requests, failures and bytes counted by method.
func WithMetrics(store Store, registerer prometheus.Registerer) Store {
	createCounter := func(name, help string) *prometheus.CounterVec {
		counter := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"method"})
		// Prometheus cannot see the first increment of a series that does not start at zero.
		for _, method := range []Method{MethodPut, MethodGet, MethodDelete, MethodList} {
			counter.WithLabelValues(string(method))
		}
		return counter
	}
	return &measuredStore{
		store:    store,
		requests: createCounter("logvec_object_requests_total", "Object store requests, without client retries."),
		errors:   createCounter("logvec_object_errors_total", "Object store requests that failed, except for missing keys and cancellation."),
		bytes:    createCounter("logvec_object_bytes_total", "Bytes uploaded or downloaded."),
	}
}

func (m *measuredStore) recordRequest(method Method, byteCount int, err error) error {
	m.requests.WithLabelValues(string(method)).Inc()
	if err == nil {
		m.bytes.WithLabelValues(string(method)).Add(float64(byteCount))
	} else if errcode.GetCode(err) != errcode.NotFound && !errors.Is(err, context.Canceled) {
		m.errors.WithLabelValues(string(method)).Inc()
	}
	return err
}

func (m *measuredStore) PutObject(ctx context.Context, key string, data []byte) error {
	return m.recordRequest(MethodPut, len(data), m.store.PutObject(ctx, key, data))
}

func (m *measuredStore) GetObject(ctx context.Context, key string) ([]byte, error) {
	data, err := m.store.GetObject(ctx, key)
	return data, m.recordRequest(MethodGet, len(data), err)
}

func (m *measuredStore) GetObjectWithETag(ctx context.Context, key string) ([]byte, ETag, error) {
	data, tag, err := m.store.GetObjectWithETag(ctx, key)
	return data, tag, m.recordRequest(MethodGet, len(data), err)
}

func (m *measuredStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	tag, err := m.store.PutObjectIfMatch(ctx, key, data, expected)
	return tag, m.recordRequest(MethodPut, len(data), err)
}

func (m *measuredStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	return m.recordRequest(MethodGet, len(destination), m.store.ReadRange(ctx, key, position, destination))
}

func (m *measuredStore) DeleteObject(ctx context.Context, key string) error {
	return m.recordRequest(MethodDelete, 0, m.store.DeleteObject(ctx, key))
}

func (m *measuredStore) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	objects, err := m.store.ListObjects(ctx, prefix, startAfter, limit)
	return objects, m.recordRequest(MethodList, 0, err)
}

func (m *measuredStore) ReadTime(ctx context.Context) (ServerTime, error) {
	serverTime, err := m.store.ReadTime(ctx)
	return serverTime, m.recordRequest(MethodGet, 0, err)
}
