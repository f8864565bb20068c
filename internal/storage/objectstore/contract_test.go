package objectstore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
)

func startServer(t *testing.T, dataDirectory string) string {
	handler, err := server.Open(server.Config{DataDirectory: dataDirectory, Bucket: "logvec", AccessKey: "access", SecretKey: "secret"})
	requireSuccess(t, err)
	listener := httptest.NewServer(handler)
	t.Cleanup(func() {
		listener.Close()
		requireSuccess(t, handler.Close())
	})
	return listener.URL
}

func createStore(t *testing.T, secretKey string, endpoints ...string) objectstore.Store {
	store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: endpoints, Bucket: "logvec", AccessKey: "access", SecretKey: secretKey})
	requireSuccess(t, err)
	return store
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t *testing.T, err error, expected errcode.Code) {
	t.Helper()
	if errcode.GetCode(err) != expected {
		t.Fatalf("error is %v, expected code %d", err, expected)
	}
}

func listKeys(t *testing.T, store objectstore.Store, prefix, startAfter string, limit int) (keys []string) {
	objects, err := store.ListObjects(t.Context(), prefix, startAfter, limit)
	requireSuccess(t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// TestContract also runs against the server at LOGVEC_TEST_S3_ENDPOINT, if that is set. The server needs
// the bucket logvec, the access key "access" and the secret key "secret".
func TestContract(t *testing.T) {
	stores := map[string]objectstore.Store{
		"memory":  objectstore.WithMetrics(objectstore.NewMemory(), nil),
		"server":  createStore(t, "secret", startServer(t, t.TempDir())),
		"striped": createStore(t, "secret", startServer(t, t.TempDir()), startServer(t, t.TempDir()), startServer(t, t.TempDir())),
	}
	if endpoint := os.Getenv("LOGVEC_TEST_S3_ENDPOINT"); endpoint != "" {
		stores["external"] = createStore(t, "secret", endpoint)
	}
	for name, store := range stores {
		t.Run(name+"/objects", func(t *testing.T) { checkObjects(t, store) })
		t.Run(name+"/preconditions", func(t *testing.T) { checkPreconditions(t, store) })
		t.Run(name+"/listing", func(t *testing.T) { checkListing(t, store) })
		t.Run(name+"/blobs", func(t *testing.T) { checkBlobs(t, store) })
	}
}

func checkObjects(t *testing.T, store objectstore.Store) {
	const key = "objects/a b+c%2F=é"
	ctx := t.Context()
	_, err := store.GetObject(ctx, key)
	requireCode(t, err, errcode.NotFound)
	requireSuccess(t, store.PutObject(ctx, key, []byte("first version")))
	requireSuccess(t, store.PutObject(ctx, key, []byte("0123456789")))
	data, err := store.GetObject(ctx, key)
	requireSuccess(t, err)
	part := make([]byte, 4)
	requireSuccess(t, store.ReadRange(ctx, key, 6, part))
	if string(data) != "0123456789" || string(part) != "6789" {
		t.Fatalf("object is %q and its range is %q", data, part)
	}
	requireCode(t, store.ReadRange(ctx, key, 7, part), errcode.Corruption)
	requireCode(t, store.ReadRange(ctx, key, 10, part), errcode.Corruption)
	requireSuccess(t, store.DeleteObject(ctx, key))
	requireSuccess(t, store.DeleteObject(ctx, key))
	requireCode(t, store.ReadRange(ctx, key, 0, part), errcode.NotFound)
}

func checkPreconditions(t *testing.T, store objectstore.Store) {
	const key = "conditional/key"
	ctx := t.Context()
	firstTag, err := store.PutObjectIfMatch(ctx, key, []byte("first"), "")
	requireSuccess(t, err)
	secondTag, err := store.PutObjectIfMatch(ctx, key, []byte("second"), firstTag)
	requireSuccess(t, err)
	for _, staleTag := range []objectstore.ETag{"", firstTag} {
		_, err = store.PutObjectIfMatch(ctx, key, []byte("stale"), staleTag)
		requireCode(t, err, errcode.Fenced)
	}
	data, tag, err := store.GetObjectWithETag(ctx, key)
	if string(data) != "second" || tag != secondTag || err != nil {
		t.Fatalf("object has data=%q etag=%q error=%v, expected the second with etag=%q", data, tag, err, secondTag)
	}

	var writers sync.WaitGroup
	var successCount atomic.Int64
	for index := range 8 {
		writers.Go(func() {
			if _, err := store.PutObjectIfMatch(ctx, key, fmt.Append(nil, "writer ", index), tag); err == nil {
				successCount.Add(1)
			}
		})
	}
	if writers.Wait(); successCount.Load() != 1 {
		t.Fatalf("concurrent writers with one etag have success_count=%d, expected 1", successCount.Load())
	}

	requireSuccess(t, store.DeleteObject(ctx, key))
	_, err = store.PutObjectIfMatch(ctx, key, []byte("stale"), tag)
	requireCode(t, err, errcode.Fenced)
	_, _, err = store.GetObjectWithETag(ctx, key)
	requireCode(t, err, errcode.NotFound)
}

func checkListing(t *testing.T, store objectstore.Store) {
	var keys []string
	for index := range 20 {
		keys = append(keys, fmt.Sprintf("list/%d/%d", index/10, index%10))
		requireSuccess(t, store.PutObject(t.Context(), keys[index], []byte{1}))
	}
	if listed := listKeys(t, store, "list/", keys[7], 5); !slices.Equal(listed, keys[8:13]) {
		t.Fatalf("page after %s is %v", keys[7], listed)
	}
	requireSuccess(t, objectstore.DeletePrefix(t.Context(), store, "list/0/"))
	if listed := listKeys(t, store, "list/", "", 100); !slices.Equal(listed, keys[10:]) {
		t.Fatalf("keys after deleting list/0/ are %v", listed)
	}
}

func checkBlobs(t *testing.T, store objectstore.Store) {
	controller := overload.NewController(overload.Config{ProcessorCount: 4}, nil)
	for !controller.GetFlow(overload.ClassFlush).IsPaced() {
		for range 1000 {
			controller.CountRequest()
		}
		time.Sleep(10 * time.Millisecond)
	}
	data, pacedContext := make([]byte, 2*objectstore.PartBytes+100), controller.GetFlow(overload.ClassFlush).AttachTo(t.Context())
	_, _ = rand.Read(data)
	writer := objectstore.NewBlobWriter(pacedContext, store, "blobs/a")
	for chunk := range slices.Chunk(data, 3_000_001) {
		_, err := writer.Write(chunk)
		requireSuccess(t, err)
	}
	requireSuccess(t, writer.Close())
	const position = objectstore.PartBytes - 10
	read := make([]byte, len(data)-position)
	requireSuccess(t, objectstore.ReadBlobRange(pacedContext, store, "blobs/a", position, read))
	if !bytes.Equal(read, data[position:]) {
		t.Fatal("range across three parts differs from the written bytes")
	}
	requireSuccess(t, objectstore.DeleteBlob(t.Context(), store, "blobs/a", writer.GetSize()))
	if listed := listKeys(t, store, "blobs/", "", 100); len(listed) != 0 {
		t.Fatalf("parts remain after deletion: %v", listed)
	}
}

func TestBlobWriterReportsFailedPart(t *testing.T) {
	store := objectstore.NewMemory()
	store.SetInterceptor(func(context.Context, objectstore.Method, string, func() error) error {
		return errcode.Errorf(errcode.Unavailable, "injected error")
	})
	writer := objectstore.NewBlobWriter(t.Context(), store, "a")
	_, err := writer.Write([]byte("data"))
	requireSuccess(t, err)
	requireCode(t, writer.Close(), errcode.Unavailable)
}

func TestServerRefusesWrongCredentials(t *testing.T) {
	endpoint := startServer(t, t.TempDir())
	requireSuccess(t, createStore(t, "secret", endpoint).PutObject(t.Context(), "key", []byte("data")))
	_, err := createStore(t, "wrong", endpoint).GetObject(t.Context(), "key")
	requireCode(t, err, errcode.Unavailable)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, endpoint+"/logvec/key", nil)
	requireSuccess(t, err)
	response, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	requireSuccess(t, response.Body.Close())
	if response.StatusCode != http.StatusForbidden {
		t.Fatalf("unsigned request got status %d", response.StatusCode)
	}
}

func TestServerFaultsLeaveWholeObjectsThatSurviveReopening(t *testing.T) {
	dataDirectory := t.TempDir()
	store := createStore(t, "secret", startServer(t, dataDirectory))
	for _, key := range []string{"cut_upload_rate", "error_rate", "lost_reply_rate"} {
		requireSuccess(t, store.PutObject(t.Context(), server.FaultsKey, fmt.Appendf(nil, `{%q: 1}`, key)))
		requireCode(t, store.PutObject(objectstore.WithoutRetries(t.Context()), key, make([]byte, 1000)), errcode.Unavailable)
	}
	objects, err := createStore(t, "secret", startServer(t, dataDirectory)).ListObjects(t.Context(), "", "", 10)
	requireSuccess(t, err)
	if !slices.Equal(objects, []objectstore.Object{{Key: "lost_reply_rate", Size: 1000}}) {
		t.Fatalf("objects after reopening are %v", objects)
	}
}

func TestUploadWithoutOverwriteAcceptsOnlyTheSameContent(t *testing.T) {
	for _, store := range []objectstore.Store{objectstore.NewMemory(), createStore(t, "secret", startServer(t, t.TempDir()))} {
		ctx := objectstore.WithoutOverwrite(t.Context())
		for range 2 {
			requireSuccess(t, store.PutObject(ctx, "key", []byte("first")))
		}
		if err := store.PutObject(ctx, "key", []byte("other")); !errors.Is(err, objectstore.ErrOtherContent) {
			t.Errorf("error=%v, expected ErrOtherContent", err)
		}
		if stored, err := store.GetObject(ctx, "key"); string(stored) != "first" {
			t.Errorf("content=%q and error=%v, expected the first content", stored, err)
		}
	}
}
