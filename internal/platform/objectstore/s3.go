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
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nerola/logvec/internal/platform/wire"
)

// S3Config locates a bucket. Nothing is taken from the environment or from instance metadata.
type S3Config struct {
	// Endpoints are base URLs, such as https://s3.us-east-1.amazonaws.com. With several, each key is
	// stored on one of them, so the list and its order must not change while the bucket holds data.
	Endpoints []string
	Bucket    string
	// Region defaults to DefaultRegion.
	Region               string
	AccessKey, SecretKey string
	// Prefix is prepended to every key, so that clusters can share a bucket.
	Prefix string
}

// DefaultRegion is the signing region of servers that have none.
const DefaultRegion = "us-east-1"

const (
	// requestTimeout bounds one attempt, so that a paused server cannot hold a caller without a deadline.
	requestTimeout       = 30 * time.Second
	dialTimeout          = 2 * time.Second
	maxRetryDelay        = 200 * time.Millisecond
	idleConnectionLimit  = 512
	idleConnectionExpiry = time.Minute
	// These exceed the SDK's three attempts, because one failed request discards a job's whole output.
	// A query waits for its reads, so they get fewer.
	attemptLimit, putAttemptLimit = 6, 10
)

type s3Store struct {
	client         *s3.Client
	bucket, prefix string
	isVersioned    atomic.Bool
}

// NewS3 returns a Store over the S3 API. The bucket must exist.
func NewS3(config S3Config) (Store, error) {
	if len(config.Endpoints) == 0 || config.Bucket == "" || config.AccessKey == "" || config.SecretKey == "" {
		return nil, fmt.Errorf("object store needs an endpoint, a bucket, an access key and a secret key: endpoints=%v bucket=%q",
			config.Endpoints, config.Bucket)
	}
	if config.Region == "" {
		config.Region = DefaultRegion
	}
	httpClient := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		MaxIdleConnsPerHost: idleConnectionLimit,
		IdleConnTimeout:     idleConnectionExpiry,
		DisableCompression:  true,
	}}
	var stores []Store
	for _, endpoint := range config.Endpoints {
		client := s3.New(s3.Options{
			BaseEndpoint: aws.String(endpoint), Region: config.Region, UsePathStyle: true, HTTPClient: httpClient,
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey}, nil
			}),
			Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
				options.MaxAttempts, options.MaxBackoff, options.RateLimiter = attemptLimit, maxRetryDelay, ratelimit.None
			}),
			RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
			ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
			ContinueHeaderThresholdBytes: -1,
		})
		stores = append(stores, &s3Store{client: client, bucket: config.Bucket, prefix: config.Prefix})
	}
	return NewStriped(stores...), nil
}

// FormatChecksum returns the value of the x-amz-checksum-crc32c header.
func FormatChecksum(checksum uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum))
}

// sendUpload protects the body with a signed CRC-32C header instead of a SHA-256 of the payload, which
// would cost more CPU than encoding the segment. input holds the precondition, if any.
func (s *s3Store) sendUpload(ctx context.Context, key string, data []byte, input *s3.PutObjectInput) (*s3.PutObjectOutput, error) {
	input.Bucket, input.Key, input.Body = &s.bucket, aws.String(s.prefix+key), bytes.NewReader(data)
	input.ChecksumCRC32C = aws.String(FormatChecksum(wire.ComputeChecksum(data)))
	return s.client.PutObject(ctx, input, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware), func(options *s3.Options) {
		options.RetryMaxAttempts = putAttemptLimit
	})
}

func (s *s3Store) PutObject(ctx context.Context, key string, data []byte) error {
	_, err := s.sendUpload(ctx, key, data, &s3.PutObjectInput{})
	return s.classifyError(actionPut, key, err)
}

func (s *s3Store) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	input := &s3.PutObjectInput{IfMatch: aws.String(string(expected))}
	if expected == "" {
		input = &s3.PutObjectInput{IfNoneMatch: aws.String("*")}
	}
	output, err := s.sendUpload(ctx, key, data, input)
	if err == nil {
		return ETag(aws.ToString(output.ETag)), nil
	}
	switch getAPIErrorCode(err) {
	case "PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey":
		return "", createPreconditionError(key, expected)
	}
	return "", s.classifyError(actionPut, key, err)
}

func (s *s3Store) GetObject(ctx context.Context, key string) ([]byte, error) {
	data, _, err := s.GetObjectWithETag(ctx, key)
	return data, err
}

func (s *s3Store) GetObjectWithETag(ctx context.Context, key string) ([]byte, ETag, error) {
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)})
	if err != nil {
		return nil, "", s.classifyError(actionGet, key, err)
	}
	defer func() { _ = output.Body.Close() }()
	data, err := io.ReadAll(output.Body)
	return data, ETag(aws.ToString(output.ETag)), s.classifyError(actionGet, key, err)
}

func (s *s3Store) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if len(destination) == 0 {
		return nil
	}
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &s.bucket, Key: aws.String(s.prefix + key),
		Range: aws.String(fmt.Sprintf("bytes=%d-%d", position, position+int64(len(destination))-1)),
	})
	if getAPIErrorCode(err) == "InvalidRange" {
		return createShortObjectError(key, position, len(destination))
	}
	if err != nil {
		return s.classifyError(actionGet, key, err)
	}
	defer func() { _ = output.Body.Close() }()
	if aws.ToInt64(output.ContentLength) != int64(len(destination)) {
		return createShortObjectError(key, position, len(destination))
	}
	_, err = io.ReadFull(output.Body, destination)
	return s.classifyError(actionGet, key, err)
}

func (s *s3Store) ListObjects(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: aws.String(s.prefix + prefix), MaxKeys: aws.Int32(int32(min(limit, listPageSize)))}
	if startAfter != "" {
		input.StartAfter = aws.String(s.prefix + startAfter)
	}
	var objects []Object
	for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages() && len(objects) < limit; {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, s.classifyError(actionList, prefix, err)
		}
		for _, object := range page.Contents {
			objects = append(objects, Object{Key: aws.ToString(object.Key)[len(s.prefix):], Size: aws.ToInt64(object.Size)})
		}
	}
	return objects[:min(limit, len(objects))], nil
}
