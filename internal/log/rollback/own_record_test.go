package rollback

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestRecordAlternatesBetweenTwoKeysAfterStatus429(t *testing.T) {
	for isLimited, expectedKeyCount := range map[bool]int{false: 1, true: 2} {
		var mutex sync.Mutex // guards the next three variables
		previousKey, refusalCount, keys := "", 0, map[string]bool{}
		// The mock refuses the first attempt of a write that follows one of the same key.
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			mutex.Lock()
			defer mutex.Unlock()
			if isLimited && request.URL.Path == previousKey {
				previousKey, refusalCount = "", refusalCount+1
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			previousKey, keys[request.URL.Path] = request.URL.Path, true
			writer.Header().Set("ETag", `"tag"`)
		}))
		defer server.Close()
		store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: []string{server.URL}, Bucket: "logvec", AccessKey: "access", SecretKey: "secret"})
		own := newOwnRecord("log-0", &Listing{})
		for uploadIndex := 0; err == nil && uploadIndex < 20; uploadIndex++ {
			err = own.uploadPoints(t.Context(), store)
		}
		if err != nil || len(keys) != expectedKeyCount || refusalCount != expectedKeyCount-1 {
			t.Errorf("is_limited=%v: key_count=%d refusal_count=%d err=%v, expected key_count=%d", isLimited, len(keys), refusalCount, err, expectedKeyCount)
		}
	}
}
