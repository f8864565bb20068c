package objectstore

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// ErrMisconfigured marks a request that fails until an operator corrects the credentials, the permissions or the bucket.
var ErrMisconfigured = errors.New("object store is misconfigured")

const transientErrorLabel = "transient store error"

// IsTransient reports whether err has a request that failed after its retries, and may succeed later. It compares text,
// so that it also recognizes the error of another node.
func IsTransient(err error) bool {
	return err != nil && strings.Contains(err.Error(), transientErrorLabel)
}

// action is a kind of request, and the IAM action that permits it.
type action struct {
	method     Method
	permission string
}

var (
	actionGet           = action{MethodGet, "s3:GetObject"}
	actionPut           = action{MethodPut, "s3:PutObject"}
	actionDelete        = action{MethodDelete, "s3:DeleteObject"}
	actionDeleteVersion = action{MethodDelete, "s3:DeleteObjectVersion"}
	actionList          = action{MethodList, "s3:ListBucket"}
	actionListVersions  = action{MethodList, "s3:ListBucketVersions"}
)

func getAPIErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

func isCredentialsError(err error) bool {
	return slices.Contains([]string{"InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "ExpiredToken"}, getAPIErrorCode(err))
}

// isWrongEndpoint reports S3's redirect to a bucket's region. The SDK also gives its code to a 308 without a body.
func isWrongEndpoint(err error) bool {
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	return hasResponse && response.HTTPStatusCode() == http.StatusMovedPermanently && getAPIErrorCode(err) == "PermanentRedirect"
}

func (s *s3Store) classifyError(requested action, key string, err error) error {
	if err == nil {
		return nil
	}
	var remedy string
	switch getAPIErrorCode(err) {
	case "NoSuchKey":
		return createNotFoundError(key)
	case "AccessDenied":
		remedy = fmt.Sprintf("the credentials need the permission %s on bucket=%s", requested.permission, s.bucket)
	case "NoSuchBucket":
		remedy = fmt.Sprintf("bucket=%s does not exist", s.bucket)
	case "NotImplemented":
		remedy = "it does not implement this request or one of its headers, such as the precondition of a conditional PUT"
	}
	if isCredentialsError(err) {
		remedy = "the access key, the secret key or the session token is wrong"
	}
	if getAPIErrorCode(err) == "AuthorizationHeaderMalformed" || isWrongEndpoint(err) {
		remedy = fmt.Sprintf("the region or the endpoint is not that of bucket=%s", s.bucket)
	}
	// Amazon S3 reports a locked version as AccessDenied, and MinIO as InvalidRequest.
	if code := getAPIErrorCode(err); requested == actionDeleteVersion && (code == "AccessDenied" || code == "InvalidRequest") {
		remedy = fmt.Sprintf("the credentials need the permission %s on bucket=%s, and the bucket must have no Object Lock retention", requested.permission, s.bucket)
	}
	if remedy != "" {
		err = fmt.Errorf("%w: %s: %w", ErrMisconfigured, remedy, err)
	} else if isRetryable(err) {
		err = fmt.Errorf("%s: %w", transientErrorLabel, err)
	}
	return fmt.Errorf("%w: %w", errcode.Errorf(errcode.Unavailable, "object store request %s key=%s failed", requested.method, key), err)
}
