package objectstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

type objectVersion struct{ elementName, key, id string }

// versionedBucket answers DeleteObject and ListObjectVersions as a bucket with versioning does.
type versionedBucket struct {
	mutex sync.Mutex // guards versions
	// versions has the newest first.
	versions        []objectVersion
	deniedVersionID string
}

func (b *versionedBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key, versionID := strings.TrimPrefix(request.URL.Path, "/logvec/"), request.URL.Query().Get("versionId")
	switch {
	case request.URL.Query().Has("versions"):
		var listing strings.Builder
		for _, version := range b.versions {
			if strings.HasPrefix(version.key, request.URL.Query().Get("prefix")) {
				fmt.Fprintf(&listing, "<%[1]s><Key>%s</Key><VersionId>%s</VersionId></%[1]s>", version.elementName, version.key, version.id)
			}
		}
		_, _ = fmt.Fprintf(writer, "<ListVersionsResult>%s</ListVersionsResult>", listing.String())
	case versionID == "":
		b.versions = slices.Insert(b.versions, 0, objectVersion{"DeleteMarker", key, "marker"})
		writer.Header().Set("X-Amz-Delete-Marker", "true")
		writer.WriteHeader(http.StatusNoContent)
	case versionID == b.deniedVersionID:
		writeAccessDenied(writer, request)
	default:
		b.versions = slices.DeleteFunc(b.versions, func(version objectVersion) bool { return version.key == key && version.id == versionID })
		writer.WriteHeader(http.StatusNoContent)
	}
}

func writeAccessDenied(writer http.ResponseWriter, _ *http.Request) {
	http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
}

func startMock(t *testing.T, handler http.Handler) string {
	listener := httptest.NewServer(handler)
	t.Cleanup(listener.Close)
	return listener.URL
}

func requireMisconfiguration(t *testing.T, err error, reason string) {
	t.Helper()
	if !errors.Is(err, objectstore.ErrMisconfigured) || !strings.Contains(err.Error(), reason) {
		t.Fatalf("error = %v, expected a misconfiguration with %q", err, reason)
	}
}

func TestDeletionRemovesEveryVersion(t *testing.T) {
	kept := []objectVersion{{"Version", "ab", "1"}, {"Version", "locked", "2"}, {"Version", "locked", "denied"}}
	bucket := &versionedBucket{deniedVersionID: "denied", versions: append([]objectVersion{{"Version", "a", "2"}, {"Version", "a", "null"}, {"Version", "b", "1"}}, kept...)}
	store := createStore(t, "secret", startMock(t, bucket))
	for _, key := range []string{"a", "b", "missing"} {
		requireSuccess(t, store.DeleteObject(t.Context(), key))
	}
	requireMisconfiguration(t, store.DeleteObject(t.Context(), "locked"), "need the permission s3:DeleteObjectVersion")
	if !slices.Equal(bucket.versions, kept) {
		t.Fatalf("versions = %v, expected %v", bucket.versions, kept)
	}
}

func TestDeniedListingNamesThePermission(t *testing.T) {
	_, err := createStore(t, "secret", startMock(t, http.HandlerFunc(writeAccessDenied))).ListObjects(t.Context(), "", "", 1)
	requireMisconfiguration(t, err, "need the permission s3:ListBucket on bucket=logvec")
}

// It enables versioning on the bucket of TestContract, and so runs after it.
func TestExternalVersionedBucketKeepsNoVersion(t *testing.T) {
	endpoint := os.Getenv("LOGVEC_TEST_S3_ENDPOINT")
	if endpoint == "" {
		t.Skip("LOGVEC_TEST_S3_ENDPOINT is not set")
	}
	client := s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: objectstore.DefaultRegion, UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider("access", "secret", ""),
	})
	store, keys := createStore(t, "secret", endpoint), []string{"versioned/a", "versioned/b"}
	requireSuccess(t, store.PutObject(t.Context(), keys[0], []byte("unversioned")))
	_, err := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("logvec"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	requireSuccess(t, err)
	requireVersionCount := func(expected int) {
		t.Helper()
		listing, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new("logvec"), Prefix: new("versioned/")})
		if requireSuccess(t, err); len(listing.Versions) != expected || len(listing.DeleteMarkers) > 0 {
			t.Fatalf("version_count=%d marker_count=%d, expected %d and 0", len(listing.Versions), len(listing.DeleteMarkers), expected)
		}
	}
	for _, key := range keys {
		requireSuccess(t, store.PutObject(t.Context(), key, []byte("versioned")))
	}
	requireVersionCount(3)
	for _, key := range keys {
		requireSuccess(t, store.DeleteObject(t.Context(), key))
	}
	requireVersionCount(0)
}

func TestListingOfNormalizedKeysNamesThePrefix(t *testing.T) {
	endpoint := startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, "<ListBucketResult><Contents><Key>production/backups/1</Key></Contents></ListBucketResult>")
	}))
	store, err := objectstore.NewS3(objectstore.S3Config{Endpoints: []string{endpoint}, Bucket: "logvec", AccessKey: "access", SecretKey: "secret", Prefix: "/production/"})
	requireSuccess(t, err)
	_, err = store.ListObjects(t.Context(), "backups/", "", 1)
	requireMisconfiguration(t, err, "--s3-prefix")
}

func TestAcceptEncodingIsNotSigned(t *testing.T) {
	store := createStore(t, "secret", startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set("ETag", `"tag"`); request.Method == http.MethodDelete {
			writer.WriteHeader(http.StatusNoContent)
		}
		if request.Header.Get("Accept-Encoding") != "identity" || strings.Contains(request.Header.Get("Authorization"), "accept-encoding") {
			t.Errorf("method=%s has headers=%v", request.Method, request.Header)
		}
	})))
	requireSuccess(t, store.PutObject(t.Context(), "a", nil))
	requireSuccess(t, store.DeleteObject(t.Context(), "a"))
}
