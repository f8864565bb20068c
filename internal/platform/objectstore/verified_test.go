package objectstore_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/platform/wire"
)

func TestVerifiedReadRequiresAMatchingChecksumAndOneVersion(t *testing.T) {
	checksum := objectstore.FormatChecksum(wire.ComputeChecksum([]byte("stored")))
	versions := []objectVersion{{"Version", "key", "2"}, {"Version", "key", "1"}}
	for name, test := range map[string]struct {
		body, checksum string
		versionCount   int
		expectedError  string
	}{
		"matching":           {"stored", checksum, 0, ""},
		"one version":        {"stored", checksum, 1, ""},
		"damaged in transit": {"st0red", checksum, 0, "checksum did not match"},
		"no checksum":        {"stored", "", 0, "no checksum"},
		"composite checksum": {"stored", checksum + "-2", 0, "no checksum"},
		"noncurrent version": {"stored", checksum, 2, "version_count=2"},
	} {
		store := createStore(t, "secret", startMock(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("versions") {
				(&versionedBucket{versions: versions[:test.versionCount]}).ServeHTTP(writer, request)
				return
			}
			if test.versionCount > 0 {
				writer.Header().Set("X-Amz-Version-Id", versions[0].id)
			}
			writer.Header().Set("X-Amz-Checksum-Crc32c", test.checksum)
			_, _ = io.WriteString(writer, test.body)
		})))
		data, err := store.GetVerifiedObject(t.Context(), "key")
		if test.expectedError == "" && (err != nil || string(data) != test.body) ||
			test.expectedError != "" && (err == nil || !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("%s: data=%q error=%v, expected error=%q", name, data, err, test.expectedError)
		}
	}
}

func TestVerifiedReaderPadsATruncatedPartAndRefusesAMissingOne(t *testing.T) {
	store := createStore(t, "secret", startServer(t, t.TempDir()), startServer(t, t.TempDir()))
	requireSuccess(t, store.PutObject(t.Context(), "blob.000000", bytes.Repeat([]byte("a"), objectstore.PartBytes-1)))
	requireSuccess(t, store.PutObject(t.Context(), "blob.000001", []byte("bcd")))
	reader := objectstore.VerifiedReader{Store: store}
	for offset, expected := range map[int64]string{-2: "a\x00bc", 1: "cd\x00\x00", 4: "\x00\x00\x00\x00"} {
		if data, err := reader.ReadBlobRange(t.Context(), "blob", objectstore.PartBytes+offset, 4); err != nil || string(data) != expected {
			t.Errorf("offset=%d: data=%q error=%v, expected %q", offset, data, err, expected)
		}
	}
	_, err := reader.ReadBlobRange(t.Context(), "blob", 2*objectstore.PartBytes-1, 2)
	requireCode(t, err, errcode.NotFound)
}
