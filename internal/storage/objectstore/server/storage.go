package server

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"
)

// The data directory holds one file per object in objectDirectoryName, named by objectNamePrefix and
// the query-escaped key, so that no key can name another path. Uploads are renamed into it once synced.
const (
	objectDirectoryName = "objects-v1"
	uploadDirectoryName = "uploads"
	objectNamePrefix    = "k"
	maxFileNameBytes    = 255
	btreeDegree         = 32
)

type objectEntry struct {
	key          string
	size         int64
	lastModified time.Time
	// tag is random, which saves hashing the contents. It changes at a restart, so a writer has to read it again.
	tag uint64
}

func (e objectEntry) formatETag() string { return fmt.Sprintf(`"%016x"`, e.tag) }

// fileStorage stores objects durably and atomically.
type fileStorage struct {
	objectDirectory *os.File
	uploadPath      string

	mutex   sync.Mutex // guards entries, and makes each change of it atomic with the directory's
	entries *btree.BTreeG[objectEntry]
}

func openFileStorage(dataDirectory string, isReadOnly bool) (*fileStorage, error) {
	objectPath := filepath.Join(dataDirectory, objectDirectoryName)
	storage := &fileStorage{
		uploadPath: filepath.Join(dataDirectory, uploadDirectoryName),
		entries:    btree.NewG(btreeDegree, func(left, right objectEntry) bool { return left.key < right.key }),
	}
	if !isReadOnly {
		if err := errors.Join(os.RemoveAll(storage.uploadPath), os.MkdirAll(storage.uploadPath, 0o700), os.MkdirAll(objectPath, 0o700),
			syncDirectory(dataDirectory), syncDirectory(filepath.Dir(dataDirectory))); err != nil {
			return nil, err
		}
	}
	files, err := os.ReadDir(objectPath)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		key, nameErr := url.QueryUnescape(strings.TrimPrefix(file.Name(), objectNamePrefix))
		info, statErr := file.Info()
		if err := errors.Join(nameErr, statErr); err != nil {
			return nil, fmt.Errorf("load object file=%s: %w", file.Name(), err)
		}
		storage.entries.ReplaceOrInsert(objectEntry{key, info.Size(), info.ModTime(), rand.Uint64()})
	}
	storage.objectDirectory, err = os.Open(objectPath)
	return storage, err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func formatFileName(key string) string { return objectNamePrefix + url.QueryEscape(key) }

func (s *fileStorage) getObjectPath(key string) string {
	return filepath.Join(s.objectDirectory.Name(), formatFileName(key))
}

// openObject returns an object together with its ETag.
func (s *fileStorage) openObject(key string) (*os.File, string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, err := os.Open(s.getObjectPath(key))
	return file, s.getETagLocked(key), err
}

// getETagLocked returns an empty string for a missing object.
func (s *fileStorage) getETagLocked(key string) string {
	if entry, exists := s.entries.Get(objectEntry{key: key}); exists {
		return entry.formatETag()
	}
	return ""
}

// putObject stores what write produces and returns its ETag, unless write fails or checkETag refuses the replaced object's.
func (s *fileStorage) putObject(key string, checkETag func(string) error, write func(io.Writer) (int64, error)) (string, error) {
	upload, err := os.CreateTemp(s.uploadPath, "")
	if err != nil {
		return "", err
	}
	size, err := write(upload)
	if err == nil {
		err = upload.Sync()
	}
	entry := objectEntry{key, size, time.Now(), rand.Uint64()}
	if err = errors.Join(err, upload.Close()); err == nil {
		s.mutex.Lock()
		if err = checkETag(s.getETagLocked(key)); err == nil {
			err = os.Rename(upload.Name(), s.getObjectPath(key))
		}
		if err == nil {
			s.entries.ReplaceOrInsert(entry)
		}
		s.mutex.Unlock()
	}
	if err != nil {
		return "", errors.Join(err, os.Remove(upload.Name()))
	}
	return entry.formatETag(), s.objectDirectory.Sync()
}

func (s *fileStorage) deleteObject(key string) error {
	// While the file is open, its blocks are freed by Close, outside the mutex.
	if file, err := os.Open(s.getObjectPath(key)); err == nil {
		defer func() { _ = file.Close() }()
	}
	s.mutex.Lock()
	err := os.Remove(s.getObjectPath(key))
	if err == nil {
		s.entries.Delete(objectEntry{key: key})
	}
	s.mutex.Unlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.objectDirectory.Sync()
}

func (s *fileStorage) listObjects(prefix, startAfter string, limit int) (entries []objectEntry, isTruncated bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.AscendGreaterOrEqual(objectEntry{key: max(prefix, startAfter+"\x00")}, func(entry objectEntry) bool {
		if !strings.HasPrefix(entry.key, prefix) {
			return false
		}
		if isTruncated = len(entries) == limit; !isTruncated {
			entries = append(entries, entry)
		}
		return !isTruncated
	})
	return entries, isTruncated
}
