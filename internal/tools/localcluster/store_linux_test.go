package localcluster

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestOpenStoreFallsBackOnlyForAStoppedObjectStore(t *testing.T) {
	directory := t.TempDir()
	slowServer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer slowServer.Close()
	description := Description{
		CredentialsDirectory: filepath.Join(directory, "credentials"),
		ObjectStoreEndpoints: []string{slowServer.URL},
		Nodes:                []Node{{MetricsURL: slowServer.URL}},
	}
	encoded, err := json.Marshal(description)
	err = errors.Join(err, RestoreDirectory(Options{DataDirectory: directory, ShardCount: 1}, func(objectstore.Store) error { return nil }),
		os.WriteFile(filepath.Join(directory, DescriptionFile), encoded, 0o600), os.MkdirAll(description.CredentialsDirectory, 0o700))
	for _, secret := range []credentials.Secret{credentials.S3AccessKey, credentials.S3SecretKey} {
		err = errors.Join(err, os.WriteFile(filepath.Join(description.CredentialsDirectory, string(secret)), []byte("0123456789abcdef0123456789abcdef"), 0o600))
	}
	lockFile, openErr := os.Create(filepath.Join(directory, "lock"))
	defer func() { _ = lockFile.Close() }()
	// F_GETLK reports an open file description lock even to the process that holds it.
	if err := errors.Join(err, openErr, unix.FcntlFlock(lockFile.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ isStopped, needsWrites, isReadOnly bool }{{}, {isStopped: true, isReadOnly: true}, {isStopped: true, needsWrites: true}} {
		if test.isStopped {
			slowServer.Close()
		}
		store, err := OpenStore(t.Context(), directory, test.needsWrites)
		if err != nil {
			t.Fatal(err)
		}
		if isReadOnly := len(store.closeFunctions) > 0; isReadOnly != test.isReadOnly {
			t.Errorf("%+v: is_read_only=%t", test, isReadOnly)
		}
		if err := store.Close(); err != nil {
			t.Error(err)
		}
	}
}
