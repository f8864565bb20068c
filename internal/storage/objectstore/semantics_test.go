package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

// serveMemory answers the S3 requests for one key of memory. It accepts both forms of an ETag.
func serveMemory(memory *Memory, writer http.ResponseWriter, request *http.Request) {
	ctx, key, query := request.Context(), strings.TrimPrefix(request.URL.Path, "/logvec/"), request.URL.Query()
	switch expected := request.Header.Get("If-Match"); {
	case query.Has("list-type"):
		objects, _ := memory.ListObjects(ctx, query.Get("prefix"), query.Get("start-after"), listPageSize)
		var contents string
		for _, object := range objects {
			contents += fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size></Contents>", object.Key, object.Size)
		}
		_, _ = fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", contents)
	case request.Method == http.MethodDelete:
		_ = memory.DeleteObject(ctx, key)
		writer.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPut:
		data, _ := io.ReadAll(request.Body)
		writer.Header().Set("ETag", fmt.Sprintf("%q", computeETag(data)))
		if expected == "" && request.Header.Get("If-None-Match") == "" {
			_ = memory.PutObject(ctx, key, data)
		} else if _, err := memory.PutObjectIfMatch(ctx, key, data, ETag(strings.Trim(expected, `"`))); err != nil {
			writeS3Error(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		}
	default:
		data, tag, err := memory.GetObjectWithETag(ctx, key)
		if err != nil {
			writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
			return
		}
		writer.Header().Set("ETag", fmt.Sprintf("%q", tag))
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(string(data)))
	}
}

// requestFilter edits a request, or answers it and returns true.
type requestFilter func(memory *Memory, writer http.ResponseWriter, request *http.Request) bool

func createFilteredStore(filter requestFilter) (*s3Store, *Memory) {
	memory := NewMemory()
	return createStoreWithTransport(&mockTransport{handler: func(writer http.ResponseWriter, request *http.Request) {
		if !filter(memory, writer, request) {
			serveMemory(memory, writer, request)
		}
	}}), memory
}

func refuseQuotedETag(_ *Memory, writer http.ResponseWriter, request *http.Request) bool {
	isQuoted := strings.HasPrefix(request.Header.Get("If-Match"), `"`)
	if isQuoted {
		writeS3Error(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	}
	return isQuoted
}

func removeHeader(name string) requestFilter {
	return func(_ *Memory, _ http.ResponseWriter, request *http.Request) bool {
		request.Header.Del(name)
		return false
	}
}

// ignoreUnquotedETag treats the value as malformed, and the request as unconditional.
func ignoreUnquotedETag(_ *Memory, _ http.ResponseWriter, request *http.Request) bool {
	if !strings.HasPrefix(request.Header.Get("If-Match"), `"`) {
		request.Header.Del("If-Match")
	}
	return false
}

func TestConditionalWriteSelectsTheETagFormOfTheStore(t *testing.T) {
	for name, filter := range map[string]requestFilter{"unquoted": refuseQuotedETag, "quoted": ignoreUnquotedETag} {
		for _, startsWithStaleTag := range []bool{false, true} {
			store, memory := createFilteredStore(filter)
			tag, err := store.PutObjectIfMatch(t.Context(), "key", []byte("first"), "")
			requireRefusal := func(staleTag ETag) {
				if _, err := store.PutObjectIfMatch(t.Context(), "key", []byte("stale"), staleTag); errcode.GetCode(err) != errcode.Fenced {
					t.Errorf("%s: a write with a stale tag returned %v", name, err)
				}
			}
			if startsWithStaleTag {
				requireRefusal(`"stale"`)
			}
			_, replacementErr := store.PutObjectIfMatch(t.Context(), "key", []byte("second"), tag)
			requireRefusal(tag)
			err = errors.Join(err, replacementErr, CheckContract(t.Context(), store))
			if err != nil || len(memory.objects) != 1 || string(memory.objects["key"]) != "second" {
				t.Errorf("%s: objects=%q error=%v", name, memory.objects, err)
			}
		}
	}
}

func TestContractCheckNamesEachViolation(t *testing.T) {
	for expected, filter := range map[string]requestFilter{
		"ignores If-Match":      removeHeader("If-Match"),
		"ignores If-None-Match": removeHeader("If-None-Match"),
		"unquoted ETag: object store is misconfigured: it lacks the semantics of Amazon S3: it ignores If-Match": func(memory *Memory, writer http.ResponseWriter, request *http.Request) bool {
			return refuseQuotedETag(memory, writer, request) || ignoreUnquotedETag(memory, writer, request)
		},
		"refuses a PUT whose If-Match holds": func(memory *Memory, writer http.ResponseWriter, request *http.Request) bool {
			if request.Header.Get("If-Match") != "" {
				request.Header.Set("If-Match", `"other"`)
			}
			return refuseQuotedETag(memory, writer, request)
		},
		"ignores If-Match for a missing key": func(memory *Memory, _ http.ResponseWriter, request *http.Request) bool {
			if _, err := memory.GetObject(request.Context(), strings.TrimPrefix(request.URL.Path, "/logvec/")); err != nil {
				request.Header.Del("If-Match")
			}
			return false
		},
		"ignores the start-after": func(_ *Memory, _ http.ResponseWriter, request *http.Request) bool {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "start-after", "ignored", 1)
			return false
		},
		"a deleted object": func(_ *Memory, writer http.ResponseWriter, request *http.Request) bool {
			if request.Method == http.MethodDelete {
				writer.WriteHeader(http.StatusNoContent)
			}
			return request.Method == http.MethodDelete
		},
	} {
		store, _ := createFilteredStore(filter)
		if err := CheckContract(t.Context(), store); !errors.Is(err, ErrContractViolation) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %s", err, expected)
		}
	}
}

func TestContractCheckAcceptsLostResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, memory := createFilteredStore(func(memory *Memory, writer http.ResponseWriter, request *http.Request) bool {
			if request.Method != http.MethodPut {
				return false
			}
			recorder := httptest.NewRecorder()
			if serveMemory(memory, recorder, request); recorder.Code == http.StatusOK {
				writeS3Error(writer, http.StatusInternalServerError, "InternalError")
			} else {
				writeS3Error(writer, recorder.Code, "PreconditionFailed")
			}
			return true
		})
		if err := CheckContract(t.Context(), store); err != nil || len(memory.objects) > 0 {
			t.Fatalf("objects=%q error=%v", memory.objects, err)
		}
	})
}

func TestLongOperationOutlastsTransientErrors(t *testing.T) {
	for _, test := range []struct {
		status                    int
		code                      string
		faultDuration, maxElapsed time.Duration
		expectedError             string
	}{
		{503, "SlowDown", 5 * time.Minute, 6 * time.Minute, "<nil>"},
		{500, "InternalError", 5 * time.Minute, 6 * time.Minute, "<nil>"},
		{409, "OperationAborted", 5 * time.Minute, 6 * time.Minute, "<nil>"},
		{400, "RequestTimeout", 5 * time.Minute, 6 * time.Minute, "<nil>"},
		{400, "ThrottlingException", 5 * time.Minute, 6 * time.Minute, "<nil>"},
		{503, "SlowDown", time.Hour, 11 * time.Minute, "transient store error: still failing after --retry-timeout=10m0s"},
		{403, "AccessDenied", time.Hour, 0, "misconfigured"},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, reportCount := time.Now(), 0
			store, _ := createFilteredStore(func(_ *Memory, writer http.ResponseWriter, _ *http.Request) bool {
				hasFault := time.Since(startTime) < test.faultDuration
				if hasFault {
					writeS3Error(writer, test.status, test.code)
				}
				return hasFault
			})
			SetLongRetries(store, LongRetries{Timeout: 10 * time.Minute, Report: func(error) { reportCount++ }})
			err := store.PutObject(t.Context(), "key", []byte("data"))
			if !strings.Contains(fmt.Sprint(err), test.expectedError) || time.Since(startTime) > test.maxElapsed || (reportCount > 0) != (test.maxElapsed > 0) {
				t.Errorf("%+v: error = %v after %s and report_count=%d", test, err, time.Since(startTime), reportCount)
			}
		})
	}
}

func TestLongOperationFailsSoonAtAnEndpointThatNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, startTime := createStoreWithTransport(failingTransport{}), time.Now()
		SetLongRetries(store, LongRetries{Timeout: time.Hour, Report: func(error) {}})
		if _, err := store.GetObject(t.Context(), "key"); err == nil || time.Since(startTime) > retryBudget {
			t.Fatalf("error = %v after %s", err, time.Since(startTime))
		}
	})
}

type failingTransport struct{}

func (failingTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, io.ErrClosedPipe
}

func TestDirectoryBucketIsRefused(t *testing.T) {
	_, err := NewS3(S3Config{Endpoints: []string{"http://127.0.0.1:1"}, Bucket: "notes--use1-az4--x-s3", AccessKey: "access", SecretKey: "secret"})
	if !strings.Contains(fmt.Sprint(err), "is a directory bucket") {
		t.Fatalf("error = %v", err)
	}
}
