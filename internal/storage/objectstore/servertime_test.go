package objectstore

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestReadTimeUsesTheDateOfAnyResponse(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusForbidden, http.StatusNotFound} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", "Thu, 01 Jan 1970 00:01:40 GMT")
			writer.WriteHeader(status)
		}))
		store, err := NewS3(S3Config{Endpoints: []string{server.URL}, Bucket: "bucket", AccessKey: "access", SecretKey: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := store.ReadTime(t.Context()); err != nil || actual != (ServerTime{UnixSeconds: 100, IsLocal: true}) {
			t.Errorf("status=%d: time=%+v error=%v", status, actual, err)
		}
		server.Close()
		if actual, err := store.ReadTime(t.Context()); err == nil {
			t.Errorf("a stopped server has time=%+v", actual)
		}
	}
}
