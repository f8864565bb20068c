package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// mockTransport serves requests from handler, after each of its stale connections has stalled one.
type mockTransport struct {
	handler              http.HandlerFunc
	staleConnectionCount int
}

func (m *mockTransport) CloseIdleConnections() { m.staleConnectionCount = 0 }

func (m *mockTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if m.staleConnectionCount > 0 {
		m.staleConnectionCount--
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	recorder := httptest.NewRecorder()
	m.handler(recorder, request)
	return recorder.Result(), nil
}

// createStoreWithTransport returns a store that opens no socket. Its session tokens are token-1, token-2 and so on.
func createStoreWithTransport(transport http.RoundTripper) *s3Store {
	httpClient, issuedCount := &http.Client{Transport: transport}, 0
	provider := aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		issuedCount++
		return aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret", SessionToken: fmt.Sprint("token-", issuedCount)}, nil
	}))
	return &s3Store{
		client:      s3.New(s3.Options{BaseEndpoint: new("http://127.0.0.1"), Region: DefaultRegion, HTTPClient: httpClient, Credentials: provider, Retryer: aws.NopRetryer{}}),
		credentials: provider, httpClient: httpClient, pacedHTTPClient: httpClient, bucket: "logvec",
	}
}

func TestStalledRequestDiscardsIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := createStoreWithTransport(&mockTransport{handler: func(http.ResponseWriter, *http.Request) {}, staleConnectionCount: 100})
		if _, err := store.GetObject(t.Context(), "key"); err != nil {
			t.Fatal(err)
		}
	})
}

func TestExpiredTokenIsReplacedWithinTheRequest(t *testing.T) {
	store := createStoreWithTransport(&mockTransport{handler: func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); string(body) != "data" || request.Header.Get("X-Amz-Security-Token") == "token-1" {
			http.Error(writer, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		}
	}})
	if err := store.PutObject(t.Context(), "key", []byte("data")); err != nil {
		t.Fatal(err)
	}
}

func TestPrefixDeletionFindsVersionsBehindADeleteMarker(t *testing.T) {
	var deletedIDs []string
	store := createStoreWithTransport(&mockTransport{handler: func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("versions") {
			_, _ = fmt.Fprint(writer, "<ListVersionsResult><DeleteMarker><Key>job/a</Key><VersionId>marker</VersionId></DeleteMarker>",
				"<Version><Key>job/a</Key><VersionId>hidden</VersionId></Version></ListVersionsResult>")
		} else if request.Method == http.MethodDelete {
			deletedIDs = append(deletedIDs, query.Get("versionId"))
		}
	}})
	store.isVersioned.Store(true)
	if err := DeletePrefix(t.Context(), store, "job/"); err != nil || strings.Join(deletedIDs, ",") != "marker,hidden" {
		t.Fatalf("deleted_ids=%v, error=%v; expected the marker and the hidden version", deletedIDs, err)
	}
}
