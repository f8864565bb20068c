package blobcache

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestBytesOfAnUnfinishedReadEndAStall(t *testing.T) {
	const bodyBytes = 4 * minProgressBytes
	cache := &Cache{progress: &progressTracker{}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		cache.progress.mutex.Lock()
		cache.progress.startTime = time.Now().Add(-stallDuration)
		cache.progress.mutex.Unlock()
		wasStalled := cache.IsStoreStalled()
		writer.Header().Set("Content-Length", strconv.Itoa(bodyBytes))
		writer.Header().Set("Content-Range", "bytes 0-"+strconv.Itoa(bodyBytes-1)+"/*")
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = writer.Write(make([]byte, bodyBytes/2))
		isStalled := true
		for deadline := time.Now().Add(5 * time.Second); isStalled && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
			isStalled = cache.IsStoreStalled()
		}
		if !wasStalled || isStalled {
			t.Errorf("is_stalled=%t before the body and %t after half of it, expected true and false", wasStalled, isStalled)
		}
		_, _ = writer.Write(make([]byte, bodyBytes/2))
	}))
	defer server.Close()
	var err error
	cache.progress.Store, err = objectstore.NewS3(objectstore.S3Config{
		Endpoints: []string{server.URL}, Bucket: "logvec", AccessKey: "access", SecretKey: "secret",
	})
	if err == nil {
		err = cache.progress.ReadRange(t.Context(), "key", 0, make([]byte, bodyBytes))
	}
	if err != nil {
		t.Fatal(err)
	}
}
