// Package server is a durable stand-in for S3, for local clusters and tests. It serves one bucket in
// path style: PutObject with preconditions, GetObject with ranges, HeadObject, DeleteObject and ListObjectsV2.
package server

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	maxListKeys     = 1000
	copyBufferBytes = 256 << 10
)

// Config configures a Server.
type Config struct {
	DataDirectory        string
	Bucket               string
	AccessKey, SecretKey string
	Latency              LatencyProfile
	RateLimit            RateLimit
	// IsReadOnly changes nothing in DataDirectory, which must exist.
	IsReadOnly bool
}

// Server is an http.Handler.
type Server struct {
	config  Config
	storage *fileStorage
	signer  *v4.Signer
	faults  atomic.Pointer[Faults]
	limiter prefixLimiter
}

// Open loads or creates the data directory.
func Open(config Config) (*Server, error) {
	if config.AccessKey == "" || config.SecretKey == "" {
		return nil, errors.New("object store needs an access key and a secret key")
	}
	storage, err := openFileStorage(config.DataDirectory, config.IsReadOnly)
	if err != nil {
		return nil, fmt.Errorf("open data_directory=%s: %w", config.DataDirectory, err)
	}
	server := &Server{config: config, storage: storage, signer: v4.NewSigner()}
	server.limiter.RateLimit, server.limiter.limiters = config.RateLimit, map[uint64]*rate.Limiter{}
	server.faults.Store(&Faults{})
	return server, nil
}

// Close releases the data directory. Requests must have ended.
func (s *Server) Close() error { return s.storage.objectDirectory.Close() }

type apiError struct {
	status        int
	Code, Message string
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func writeXML(writer http.ResponseWriter, status int, rootName string, body any) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	_ = xml.NewEncoder(writer).EncodeElement(body, xml.StartElement{Name: xml.Name{Local: rootName}})
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := s.serveRequest(writer, request); err != nil {
		failure, ok := errors.AsType[*apiError](err)
		if !ok {
			failure = &apiError{http.StatusInternalServerError, "InternalError", err.Error()}
		}
		writeXML(writer, failure.status, "Error", failure)
	}
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) error {
	if err := s.verifySignature(request); err != nil {
		return err
	}
	bucket, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	faults := s.faults.Load()
	switch {
	case bucket != s.config.Bucket:
		return &apiError{http.StatusNotFound, "NoSuchBucket", "bucket " + bucket + " does not exist"}
	case len(formatFileName(key)) > maxFileNameBytes:
		return &apiError{http.StatusBadRequest, "KeyTooLongError", "the escaped key exceeds 254 bytes"}
	case s.config.IsReadOnly && request.Method != http.MethodGet && request.Method != http.MethodHead:
		return &apiError{http.StatusMethodNotAllowed, "MethodNotAllowed", "the object store is not running, and its directory is opened read-only"}
	case key == FaultsKey && request.Method == http.MethodPut:
		return s.setFaults(writer, request)
	case rand.Float64() < faults.ErrorRate:
		return &apiError{http.StatusServiceUnavailable, "SlowDown", "injected error"}
	case request.Method == http.MethodGet && !s.limiter.allowGet(key):
		return &apiError{http.StatusServiceUnavailable, "SlowDown", fmt.Sprintf("the prefix of key %s exceeds %d GETs per second", key, s.limiter.GetRate)}
	}

	distribution, startTime, isReplyLost := s.config.Latency.Put, time.Now(), rand.Float64() < faults.LostReplyRate
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		distribution = s.config.Latency.Get
	}
	writer = delayedWriter{writer, func(byteCount int64) {
		clock.SleepUntil(request.Context(), startTime.Add(s.config.Latency.sampleDelay(distribution, byteCount+max(request.ContentLength, 0))))
		if isReplyLost || request.Context().Err() != nil {
			panic(http.ErrAbortHandler)
		}
	}}
	switch {
	case key == "" && request.Method == http.MethodGet && request.URL.Query().Get("list-type") == "2":
		return s.listObjects(writer, request)
	case key == "":
	case request.Method == http.MethodGet || request.Method == http.MethodHead:
		return s.getObject(faults.wrapDownload(writer, request), request, key)
	case request.Method == http.MethodPut:
		return s.putObject(writer, request, key, rand.Float64() < faults.CutUploadRate)
	case request.Method == http.MethodDelete:
		err := s.storage.deleteObject(key)
		if err == nil {
			writer.WriteHeader(http.StatusNoContent)
		}
		return err
	}
	return &apiError{http.StatusNotImplemented, "NotImplemented", request.Method + " " + request.URL.Path + " is not implemented"}
}

func (s *Server) setFaults(writer http.ResponseWriter, request *http.Request) error {
	var faults Faults
	if err := json.NewDecoder(request.Body).Decode(&faults); err != nil {
		return &apiError{http.StatusBadRequest, "InvalidArgument", err.Error()}
	}
	s.faults.Store(&faults)
	writer.Header().Set("ETag", `"`+FaultsKey+`"`) // A client requires one after each upload.
	return nil
}

func (s *Server) getObject(writer http.ResponseWriter, request *http.Request, key string) error {
	var file *os.File
	var err error
	if request.Header.Get("Range") == "" {
		var etag string
		file, etag, err = s.storage.openObject(key)
		writer.Header().Set("ETag", etag)
	} else {
		// A ranged read has no ETag, so that it does not wait for the renames of uploads.
		file, err = os.Open(s.storage.getObjectPath(key))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return &apiError{http.StatusNotFound, "NoSuchKey", "key " + key + " does not exist"}
	}
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	firstByte, lastByte, _ := strings.Cut(strings.TrimPrefix(request.Header.Get("Range"), "bytes="), "-")
	if position, err := strconv.ParseInt(firstByte, 10, 64); err == nil {
		if position >= info.Size() {
			return &apiError{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", fmt.Sprintf("position=%d is not below size=%d", position, info.Size())}
		}
		if lastPosition, err := strconv.ParseInt(lastByte, 10, 64); err == nil {
			prefetchFileRange(file, position, lastPosition+1-position)
		}
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(writer, request, "", info.ModTime(), file)
	return nil
}

var errUploadCut = errors.New("injected end of upload")

const checksumHeader = "X-Amz-Checksum-Crc32c"

// checkPreconditions takes the ETag of the object that an upload would replace, or an empty one.
func checkPreconditions(header http.Header, etag string) error {
	switch ifMatch, ifNoneMatch := header.Get("If-Match"), header.Get("If-None-Match"); {
	case ifNoneMatch != "" && ifNoneMatch != "*":
		return &apiError{http.StatusNotImplemented, "NotImplemented", "If-None-Match supports only *"}
	case ifMatch != "" && etag == "":
		return &apiError{http.StatusNotFound, "NoSuchKey", "If-Match needs an existing object"}
	case (ifMatch != "" && ifMatch != etag) || (ifNoneMatch != "" && etag != ""):
		return &apiError{http.StatusPreconditionFailed, "PreconditionFailed", "the object has ETag " + etag}
	}
	return nil
}

func (s *Server) putObject(writer http.ResponseWriter, request *http.Request, key string, isCut bool) error {
	payloadHash := request.Header.Get(payloadHashHeader)
	if strings.HasPrefix(payloadHash, "STREAMING-") || request.URL.Query().Has("uploadId") || request.Header.Get("X-Amz-Copy-Source") != "" {
		return &apiError{http.StatusNotImplemented, "NotImplemented", "aws-chunked, multipart and copy uploads are not implemented"}
	}
	if request.ContentLength < 0 {
		return &apiError{http.StatusLengthRequired, "MissingContentLength", "an upload needs Content-Length"}
	}
	checkETag := func(etag string) error { return checkPreconditions(request.Header, etag) }
	etag, err := s.storage.putObject(key, checkETag, func(file io.Writer) (int64, error) {
		if isCut {
			_, err := io.CopyN(file, request.Body, request.ContentLength/2)
			return 0, errors.Join(errUploadCut, err)
		}
		checksum, digest := crc32.New(crc32.MakeTable(crc32.Castagnoli)), sha256.New()
		destination := io.MultiWriter(file, checksum)
		if payloadHash != unsignedPayload {
			destination = io.MultiWriter(destination, digest)
		}
		size, err := io.CopyBuffer(destination, request.Body, make([]byte, min(max(request.ContentLength, 1), copyBufferBytes)))
		expectedChecksum := request.Header.Get(checksumHeader)
		switch {
		case errors.Is(err, io.ErrUnexpectedEOF):
			err = &apiError{http.StatusBadRequest, "IncompleteBody", "the body is shorter than Content-Length"}
		case err != nil:
		case payloadHash != unsignedPayload && payloadHash != hex.EncodeToString(digest.Sum(nil)):
			err = &apiError{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "the body does not match " + payloadHashHeader}
		case expectedChecksum != "" && expectedChecksum != objectstore.FormatChecksum(checksum.Sum32()):
			err = &apiError{http.StatusBadRequest, "BadDigest", "the body does not match " + checksumHeader}
		}
		return size, err
	})
	if errors.Is(err, errUploadCut) {
		panic(http.ErrAbortHandler)
	}
	if err == nil {
		if checksum := request.Header.Get(checksumHeader); checksum != "" {
			writer.Header().Set(checksumHeader, checksum)
		}
		writer.Header().Set("ETag", etag)
		writer.WriteHeader(http.StatusOK)
	}
	return err
}

type listedObject struct {
	Key          string
	LastModified time.Time
	Size         int64
}

type listResult struct {
	Name, Prefix          string
	KeyCount, MaxKeys     int
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

func (s *Server) listObjects(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	if parameters.Get("delimiter") != "" {
		return &apiError{http.StatusNotImplemented, "NotImplemented", "delimiter is not implemented"}
	}
	result := listResult{Name: s.config.Bucket, Prefix: parameters.Get("prefix"), MaxKeys: maxListKeys}
	if maxKeys, err := strconv.Atoi(parameters.Get("max-keys")); err == nil && maxKeys > 0 {
		result.MaxKeys = min(maxKeys, maxListKeys)
	}
	var entries []objectEntry
	entries, result.IsTruncated = s.storage.listObjects(result.Prefix, max(parameters.Get("start-after"), parameters.Get("continuation-token")), result.MaxKeys)
	for _, entry := range entries {
		result.Contents = append(result.Contents, listedObject{entry.key, entry.lastModified.UTC().Truncate(time.Second), entry.size})
	}
	if result.KeyCount = len(entries); result.IsTruncated {
		result.NextContinuationToken = entries[len(entries)-1].key
	}
	writeXML(writer, http.StatusOK, "ListBucketResult", result)
	return nil
}
