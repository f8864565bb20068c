package objectstore_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
)

func openServer(t *testing.T, limit server.RateLimit) *server.Server {
	handler, err := server.Open(server.Config{DataDirectory: t.TempDir(), Bucket: "logvec", AccessKey: "access", SecretKey: "secret", RateLimit: limit})
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, handler.Close()) })
	return handler
}

func TestReadIsRepeatedAfterEachFault(t *testing.T) {
	data := make([]byte, 100_000)
	_, _ = rand.Read(data)
	for _, fault := range []string{"error_rate", "lost_reply_rate", "cut_download_rate", "stalled_download_rate"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			// Every second GET goes to the server with the fault.
			handlers := []http.Handler{openServer(t, server.RateLimit{}), openServer(t, server.RateLimit{})}
			for index, handler := range handlers {
				store := createStore(t, "secret", startMock(t, handler))
				requireSuccess(t, store.PutObject(t.Context(), "key", data))
				requireSuccess(t, store.PutObject(t.Context(), server.FaultsKey, fmt.Appendf(nil, `{%q: %d}`, fault, index)))
			}
			var getCount atomic.Int64
			store := createStore(t, "secret", startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				handlers[getCount.Add(1)%2].ServeHTTP(writer, request)
			})))
			part := make([]byte, len(data)-10)
			requireSuccess(t, store.ReadRange(t.Context(), "key", 10, part))
			whole, err := store.GetObject(t.Context(), "key")
			if requireSuccess(t, err); !bytes.Equal(part, data[10:]) || !bytes.Equal(whole, data) || getCount.Load() != 4 {
				t.Fatalf("two reads took get_count=%d, expected 4, or returned other bytes", getCount.Load())
			}
		})
	}
}

func TestServerLimitsTheGetRateOfEachPrefix(t *testing.T) {
	for prefixDepth, otherShardCode := range map[int]errcode.Code{server.ShardPrefixDepth: errcode.NotFound, 0: errcode.Unavailable} {
		store := createStore(t, "secret", startMock(t, openServer(t, server.RateLimit{GetRate: 1, PrefixDepth: prefixDepth})))
		countCodes := func(formatKey func(index int) string, code errcode.Code) (count int) {
			for index := range 10 {
				if _, err := store.GetObject(objectstore.WithoutRetries(t.Context()), formatKey(index)); errcode.GetCode(err) == code {
					count++
				}
			}
			return count
		}
		throttledCount := countCodes(func(index int) string { return fmt.Sprint("segments/a/", index) }, errcode.Unavailable)
		otherCount := countCodes(func(index int) string { return fmt.Sprint("segments/", index, "/a") }, otherShardCode)
		if throttledCount < 5 || otherCount < 5 {
			t.Errorf("prefix_depth=%d: throttled_count=%d in one shard, and %d with code=%d in others, of 10", prefixDepth, throttledCount, otherCount, otherShardCode)
		}
	}
}

func TestAWSCredentialsHaveASessionTokenAndAreRenewed(t *testing.T) {
	var issuedCount atomic.Int64
	provider := startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, `{"AccessKeyId":"role","SecretAccessKey":"secret","Token":"token-%d","Expiration":%q}`,
			issuedCount.Add(1), time.Now().Add(3*time.Second).UTC().Format(time.RFC3339))
	}))
	isolateAWSConfiguration(t)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", provider)
	endpoint := startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"tag"`)
		_, _ = fmt.Fprint(writer, request.Header.Get("X-Amz-Security-Token"))
	}))
	store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: []string{endpoint}, Bucket: "logvec", UsesAWSCredentials: true})
	requireSuccess(t, err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		token, err := store.GetObject(t.Context(), "key")
		if !bytes.HasPrefix(token, []byte("token-")) || time.Now().After(deadline) {
			t.Fatalf("session token = %q, expected a renewed one; error = %v", token, err)
		}
		if string(token) != "token-1" {
			return
		}
	}
}

// isolateAWSConfiguration leaves the SDK's chain only the sources that the test then sets.
func isolateAWSConfiguration(t *testing.T) {
	missingPath := filepath.Join(t.TempDir(), "missing")
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", missingPath)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", missingPath)
}

func TestProfileIsReadAgainIfAReloadHasFoundItEmpty(t *testing.T) {
	isolateAWSConfiguration(t)
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	const profile = "[default]\naws_access_key_id=access\naws_secret_access_key=secret\naws_session_token="
	requireSuccess(t, os.WriteFile(path, []byte(profile+"expired"), 0o600))
	endpoint := startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("ETag", `"tag"`); request.Header.Get("X-Amz-Security-Token") != "renewed" {
			http.Error(writer, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		}
	}))
	store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: []string{endpoint}, Bucket: "logvec", UsesAWSCredentials: true})
	requireSuccess(t, err)
	requireSuccess(t, os.Truncate(path, 0))
	if err := store.PutObject(objectstore.WithoutRetries(t.Context()), "key", nil); err == nil {
		t.Fatal("the upload succeeded with an empty profile, expected an error")
	}
	requireSuccess(t, os.WriteFile(path, []byte(profile+"renewed"), 0o600))
	requireSuccess(t, store.PutObject(t.Context(), "key", nil))
}

func TestRewrittenProfileIsReadAfterARefusal(t *testing.T) {
	for _, code := range []string{"ExpiredToken", "InvalidAccessKeyId"} {
		isolateAWSConfiguration(t)
		path := filepath.Join(t.TempDir(), "credentials")
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
		writeProfile := func(token string) {
			text := "[default]\naws_access_key_id=access\naws_secret_access_key=secret\naws_session_token=" + token
			requireSuccess(t, os.WriteFile(path, []byte(text), 0o600))
		}
		writeProfile("expired")
		endpoint := startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if writer.Header().Set("ETag", `"tag"`); request.Header.Get("X-Amz-Security-Token") != "renewed" {
				http.Error(writer, "<Error><Code>"+code+"</Code></Error>", http.StatusBadRequest)
			}
		}))
		store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: []string{endpoint}, Bucket: "logvec", UsesAWSCredentials: true})
		requireSuccess(t, err)
		writeProfile("renewed")
		requireSuccess(t, store.PutObject(t.Context(), "key", nil))
	}
}
