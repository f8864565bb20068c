package objectstore

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// S3Config locates a bucket.
type S3Config struct {
	// Endpoints are base URLs, such as https://s3.us-east-1.amazonaws.com. With several, each key is
	// stored on one of them, so the list and its order must not change while the bucket holds data.
	Endpoints []string
	Bucket    string
	// Region defaults to DefaultRegion.
	Region               string
	AccessKey, SecretKey string
	// UsesAWSCredentials replaces the keys with the AWS SDK's credential chain, which covers IAM roles and session
	// tokens. Without it nothing is taken from the environment or from instance metadata.
	UsesAWSCredentials bool
	// Prefix is prepended to every key, so that clusters can share a bucket.
	Prefix string
}

// DefaultRegion is the signing region of servers that have none.
const DefaultRegion = "us-east-1"

// directoryBucketSuffix ends the name of every directory bucket, as of S3 Express One Zone, and of no other bucket of Amazon S3.
const directoryBucketSuffix = "--x-s3"

const (
	dialTimeout          = 2 * time.Second
	idleConnectionLimit  = 512
	idleConnectionExpiry = time.Minute
)

type s3Store struct {
	client                      *s3.Client
	credentials                 aws.CredentialsProvider
	httpClient, pacedHTTPClient *http.Client
	// A flush never waits for the uploads of merges and backups.
	uploads, deferrableUploads uploadPath
	bucket, prefix             string
	isVersioned                atomic.Bool
	etagForm                   atomic.Int32
	// hasAnswered is set by the first response that has the form of S3's.
	hasAnswered atomic.Bool
	longRetries LongRetries
}

// NewS3 returns a Store over the S3 API. The bucket must exist.
func NewS3(config S3Config) (Store, error) {
	if len(config.Endpoints) == 0 || config.Bucket == "" || (!config.UsesAWSCredentials && (config.AccessKey == "" || config.SecretKey == "")) {
		return nil, fmt.Errorf("object store needs an endpoint, a bucket, an access key and a secret key: endpoints=%v bucket=%q",
			config.Endpoints, config.Bucket)
	}
	if strings.HasSuffix(config.Bucket, directoryBucketSuffix) {
		return nil, fmt.Errorf("%w: bucket=%s is a directory bucket, whose listings are not sorted by key; use a general purpose bucket", ErrMisconfigured, config.Bucket)
	}
	if config.Region == "" {
		config.Region = DefaultRegion
	}
	provider, err := config.createCredentialsProvider()
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	httpClient, pacedHTTPClient := newHTTPClient(0), newHTTPClient(pacingStepBytes)
	var stores []Store
	for _, endpoint := range config.Endpoints {
		client := s3.New(s3.Options{
			BaseEndpoint: aws.String(endpoint), Region: config.Region, UsePathStyle: true, HTTPClient: httpClient,
			Credentials: provider, Retryer: aws.NopRetryer{},
			RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
			ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
			ContinueHeaderThresholdBytes: -1,
			APIOptions:                   []func(*middleware.Stack) error{setAcceptEncodingAfterSigning, addResponseCheck},
		})
		stores = append(stores, &s3Store{
			client: client, credentials: provider, httpClient: httpClient, pacedHTTPClient: pacedHTTPClient,
			bucket: config.Bucket, prefix: config.Prefix,
		})
	}
	return NewStriped(stores...), nil
}

// newHTTPClient leaves the receive buffer to the kernel if receiveBufferBytes is 0.
func newHTTPClient(receiveBufferBytes int) *http.Client {
	return &http.Client{CheckRedirect: checkRedirect, Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{Timeout: dialTimeout, Control: limitUnsentBytes}).DialContext(ctx, network, address)
			if socket, isTCP := connection.(*net.TCPConn); isTCP {
				// Close must discard the unsent bytes of a canceled upload, which would share the link with its retry.
				_ = socket.SetLinger(0)
				if receiveBufferBytes > 0 {
					_ = socket.SetReadBuffer(receiveBufferBytes) // A larger buffer only allows longer bursts.
				}
			}
			if err != nil {
				return nil, err
			}
			return uploadConnection{connection}, nil
		},
		MaxIdleConnsPerHost: idleConnectionLimit,
		IdleConnTimeout:     idleConnectionExpiry,
		DisableCompression:  true,
	}}
}

// setAcceptEncodingAfterSigning excludes that header from the signature, because some front ends rewrite it.
func setAcceptEncodingAfterSigning(stack *middleware.Stack) error {
	setHeader, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(setHeader, middleware.After)
}

// FormatChecksum returns the value of the x-amz-checksum-crc32c header.
func FormatChecksum(checksum uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum))
}

// sendUpload protects the body with a signed CRC-32C header instead of a SHA-256 of the payload, which
// would cost more CPU than encoding the segment. input holds the precondition, if any.
func (s *s3Store) sendUpload(ctx context.Context, key string, data []byte, input *s3.PutObjectInput) (output *s3.PutObjectOutput, err error) {
	input.Bucket, input.Key = &s.bucket, aws.String(s.prefix+key)
	input.ContentLength = new(int64(len(data)))
	input.ChecksumCRC32C = aws.String(FormatChecksum(wire.ComputeChecksum(data)))
	path := &s.uploads
	if overload.GetFlow(ctx).IsDeferrable() {
		path = &s.deferrableUploads
	}
	send := func(current attempt) (err error) {
		body := current.wrapBody(bytes.NewReader(data), len(data))
		input.Body, body.responseTimeout = body, path.getResponseTimeout(len(data))
		output, err = s.client.PutObject(current.ctx, input, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
		if endTime := body.endTime.Load(); endTime != nil && (err == nil || current.hasStalled()) {
			path.recordResponse(len(data), time.Since(*endTime), err != nil)
		}
		return err
	}
	err = path.runUpload(ctx, len(data), func() error { return s.runRequest(ctx, getUploadTimeout(len(data)), send) })
	if err == nil && needsUploadProof(ctx) && aws.ToString(output.ChecksumCRC32C) != *input.ChecksumCRC32C {
		err = s.readBackUpload(ctx, key, data)
	}
	return output, err
}

func (s *s3Store) PutObject(ctx context.Context, key string, data []byte) error {
	if forbidsOverwrite(ctx) {
		return putWithoutOverwrite(ctx, s, key, data)
	}
	_, err := s.sendUpload(ctx, key, data, &s3.PutObjectInput{})
	return s.classifyError(actionPut, key, err)
}

func (s *s3Store) GetObject(ctx context.Context, key string) ([]byte, error) {
	data, _, err := s.GetObjectWithETag(ctx, key)
	return data, err
}

// sendDownload repeats readBody with each attempt. byteRange is nil for the whole object.
func (s *s3Store) sendDownload(ctx context.Context, key string, byteRange *string, readBody func(*s3.GetObjectOutput, io.Reader) error) error {
	flow := overload.GetFlow(ctx)
	var options []func(*s3.Options)
	if flow.IsPaced() {
		options = append(options, func(options *s3.Options) { options.HTTPClient = s.pacedHTTPClient })
	}
	return s.runRequest(ctx, getStallTimeout, func(current attempt) error {
		startTime := time.Now()
		output, err := s.client.GetObject(current.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key), Range: byteRange}, options...)
		if err != nil {
			return err
		}
		flow.GetController().ReportLatency(overload.ResourceStore, time.Since(startTime))
		defer func() { _ = output.Body.Close() }()
		return readBody(output, current.wrapBody(output.Body, int(aws.ToInt64(output.ContentLength))))
	})
}

func (s *s3Store) GetObjectWithETag(ctx context.Context, key string) (data []byte, tag ETag, _ error) {
	err := s.sendDownload(ctx, key, nil, func(output *s3.GetObjectOutput, body io.Reader) (err error) {
		tag = ETag(aws.ToString(output.ETag))
		data, err = io.ReadAll(body)
		return err
	})
	return data, tag, s.classifyError(actionGet, key, err)
}

func (s *s3Store) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if len(destination) == 0 {
		return nil
	}
	byteRange := fmt.Sprintf("bytes=%d-%d", position, position+int64(len(destination))-1)
	err := s.sendDownload(ctx, key, &byteRange, func(output *s3.GetObjectOutput, body io.Reader) error {
		switch length, err := getRangeLength(output, position, int64(len(destination))); {
		case err != nil:
			return err
		case length < int64(len(destination)):
			return createShortObjectError(key, position, len(destination))
		}
		_, err := io.ReadFull(body, destination)
		return err
	})
	if getAPIErrorCode(err) == "InvalidRange" || errcode.GetCode(err) == errcode.Corruption {
		return createShortObjectError(key, position, len(destination))
	}
	return s.classifyError(actionGet, key, err)
}

// sendRequest runs an SDK operation without a streamed body.
func sendRequest[Output any](ctx context.Context, s *s3Store, send func(context.Context, ...func(*s3.Options)) (*Output, error)) (output *Output, err error) {
	err = s.runRequest(ctx, attemptTimeout, func(current attempt) (err error) {
		output, err = send(current.ctx)
		return err
	})
	return output, err
}

// ErrNormalizedKeys reports a store that does not list the keys that were written.
var ErrNormalizedKeys = fmt.Errorf(`%w: it normalizes keys, so remove any leading or repeated slash and any "." or ".." from --s3-prefix`, ErrMisconfigured)

func (s *s3Store) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	if ctx.Value(deleteMarkersKey{}) != nil && s.isVersioned.Load() {
		return s.listVersionedKeys(ctx, prefix, startAfter, limit)
	}
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: aws.String(s.prefix + prefix), MaxKeys: aws.Int32(int32(min(limit, listPageSize)))}
	if startAfter != "" {
		input.StartAfter = aws.String(s.prefix + startAfter)
	}
	var objects []Object
	for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages() && len(objects) < limit; {
		page, err := sendRequest(ctx, s, pages.NextPage)
		if err != nil {
			return nil, s.classifyError(actionList, prefix, err)
		}
		for _, object := range page.Contents {
			if key := aws.ToString(object.Key); !strings.HasPrefix(key, *input.Prefix) {
				return nil, fmt.Errorf("%w; the listing of prefix=%q has key=%q", ErrNormalizedKeys, *input.Prefix, key)
			}
			objects = append(objects, Object{Key: aws.ToString(object.Key)[len(s.prefix):], Size: aws.ToInt64(object.Size)})
		}
	}
	return objects[:min(limit, len(objects))], nil
}
