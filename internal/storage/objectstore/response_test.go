package objectstore_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
)

const maintenancePage = "<html><body>Maintenance</body></html>"

// serveStaticPage answers as a web server does for a file: with an ETag, and with the requested range.
func serveStaticPage(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("ETag", `"page"`)
	request.Header.Del("If-Match")
	request.Header.Del("If-None-Match")
	http.ServeContent(writer, request, "maintenance.html", time.Time{}, strings.NewReader(maintenancePage))
}

// listFrontEnds returns handlers that answer in place of a store that is down.
func listFrontEnds() map[string]http.HandlerFunc {
	frontEnds := map[string]http.HandlerFunc{
		"static page":    serveStaticPage,
		"generated page": func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, maintenancePage) },
		"JSON":           func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, "{}") },
		"empty body":     func(http.ResponseWriter, *http.Request) {},
	}
	for _, status := range []int{301, 302, 303, 307, 308} {
		frontEnds[fmt.Sprint("redirect ", status)] = func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/maintenance" {
				serveStaticPage(writer, request)
			} else {
				http.Redirect(writer, request, "/maintenance", status)
			}
		}
	}
	return frontEnds
}

func TestResponseOfAFrontEndIsUnavailable(t *testing.T) {
	for name, frontEnd := range listFrontEnds() {
		store, ctx := createStore(t, "secret", startMock(t, frontEnd)), objectstore.WithoutRetries(t.Context())
		errs := map[string]error{
			"PutObject":             store.PutObject(ctx, "key", []byte("data")),
			"DeleteObject":          store.DeleteObject(ctx, "key"),
			"DeletePrefix":          objectstore.DeletePrefix(ctx, store, "prefix/"),
			"ReadRange":             store.ReadRange(ctx, "key", 0, make([]byte, 2)),
			"ReadRange of the page": store.ReadRange(ctx, "key", 0, make([]byte, len(maintenancePage))),
			"ReadRange past it":     store.ReadRange(ctx, "key", 1, make([]byte, 1000)),
		}
		_, errs["PutObjectIfMatch"] = store.PutObjectIfMatch(ctx, "key", []byte("data"), "")
		_, errs["GetObject"] = store.GetObject(ctx, "key")
		_, errs["ListObjects"] = store.ListObjects(ctx, "", "", 10)
		for method, err := range errs {
			if errcode.GetCode(err) != errcode.Unavailable {
				t.Errorf("front_end=%q method=%q: error = %v, expected Unavailable", name, method, err)
			}
		}
	}
}

func TestRequestIsRepeatedAfterTheResponseOfAFrontEnd(t *testing.T) {
	for name, frontEnd := range listFrontEnds() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isDown atomic.Bool
			handler := openServer(t, server.RateLimit{})
			store := createStore(t, "secret", startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isDown.Swap(false) || request.URL.Path == "/maintenance" {
					frontEnd(writer, request)
				} else {
					handler.ServeHTTP(writer, request)
				}
			})))
			isDown.Store(true)
			requireSuccess(t, store.PutObject(t.Context(), "key", []byte("data")))
			isDown.Store(true)
			if objects, err := store.ListObjects(t.Context(), "", "", 10); err != nil || len(objects) != 1 {
				t.Fatalf("objects=%v error=%v, expected the stored object", objects, err)
			}
		})
	}
}

// checksumOmittingWriter answers like a store that returns no checksum.
type checksumOmittingWriter struct{ http.ResponseWriter }

func (w checksumOmittingWriter) WriteHeader(status int) {
	w.Header().Del("X-Amz-Checksum-Crc32c")
	w.ResponseWriter.WriteHeader(status)
}

func TestBlobUploadNeedsItsChecksumOrARead(t *testing.T) {
	for _, test := range []struct {
		isImitated, omitsChecksum, hasOtherObject bool
		expectedCode                              errcode.Code
		expectedReadCount                         int64
	}{
		{expectedCode: errcode.OK},
		{omitsChecksum: true, expectedCode: errcode.OK, expectedReadCount: 1},
		{isImitated: true, expectedCode: errcode.Unavailable, expectedReadCount: 1},
		{isImitated: true, hasOtherObject: true, expectedCode: errcode.Unavailable, expectedReadCount: 1},
	} {
		var readCount atomic.Int64
		handler := openServer(t, server.RateLimit{})
		store := createStore(t, "secret", startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodGet:
				readCount.Add(1)
			case test.isImitated && request.Header.Get("If-None-Match") != "":
				writer.Header().Set("ETag", `"0"`)
				return
			case test.omitsChecksum:
				writer = checksumOmittingWriter{writer}
			}
			handler.ServeHTTP(writer, request)
		})))
		if test.hasOtherObject {
			requireSuccess(t, store.PutObject(t.Context(), "blob.000000", []byte("else")))
		}
		blob := objectstore.NewBlobWriter(objectstore.WithoutOverwrite(t.Context()), store, "blob")
		_, err := blob.Write([]byte("data"))
		requireSuccess(t, err)
		if err := blob.Close(); errcode.GetCode(err) != test.expectedCode || readCount.Load() != test.expectedReadCount {
			t.Errorf("%+v: error=%v read_count=%d", test, err, readCount.Load())
		}
	}
}

func TestRangeIsCheckedByItsContentRange(t *testing.T) {
	for contentRange, expectedCode := range map[string]errcode.Code{
		"bytes 2-5/10": errcode.OK, "bytes 2-5/*": errcode.OK, "bytes 2-4/5": errcode.Corruption,
		"bytes 2-4/10": errcode.Unavailable, "bytes 0-3/10": errcode.Unavailable, "bytes 2-9/10": errcode.Unavailable, "": errcode.Unavailable,
	} {
		store := createStore(t, "secret", startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Range", contentRange)
			writer.WriteHeader(http.StatusPartialContent)
			_ = http.NewResponseController(writer).Flush() // The response has no Content-Length.
			_, _ = fmt.Fprint(writer, "data")
		})))
		destination := make([]byte, 4)
		err := store.ReadRange(objectstore.WithoutRetries(t.Context()), "key", 2, destination)
		if errcode.GetCode(err) != expectedCode || (err == nil && string(destination) != "data") {
			t.Errorf("content_range=%q: data=%q error=%v, expected code=%d", contentRange, destination, err, expectedCode)
		}
	}
}
