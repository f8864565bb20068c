package server

import (
	"crypto/subtle"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	payloadHashHeader = "X-Amz-Content-Sha256"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
	signingTimeLayout = "20060102T150405Z"
	// maxClockSkew is S3's limit on the age of a signature.
	maxClockSkew = 15 * time.Minute
)

var authorizationPattern = regexp.MustCompile(
	`^AWS4-HMAC-SHA256 Credential=([^/]+)/\d{8}/([^/]+)/s3/aws4_request, ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})$`)

// verifySignature signs the request's signed headers again with the server's secret and compares the result.
func (s *Server) verifySignature(request *http.Request) *apiError {
	fields := authorizationPattern.FindStringSubmatch(request.Header.Get("Authorization"))
	signingTime, err := time.Parse(signingTimeLayout, request.Header.Get("X-Amz-Date"))
	if fields == nil || err != nil {
		return &apiError{http.StatusForbidden, "AccessDenied", "the request needs Signature Version 4 in the Authorization and X-Amz-Date headers"}
	}
	accessKey, region, signedHeaders, signature := fields[1], fields[2], fields[3], fields[4]
	if accessKey != s.config.AccessKey {
		return &apiError{http.StatusForbidden, "InvalidAccessKeyId", "the access key does not exist"}
	}
	if time.Since(signingTime).Abs() > maxClockSkew {
		return &apiError{http.StatusForbidden, "RequestTimeTooSkewed", "X-Amz-Date differs from the server's time by more than 15 minutes"}
	}
	requestURL := *request.URL
	expected := &http.Request{Method: request.Method, URL: &requestURL, Host: request.Host, Header: http.Header{}}
	for name := range strings.SplitSeq(signedHeaders, ";") {
		switch name {
		case "host":
		case "content-length":
			expected.ContentLength = request.ContentLength
		default:
			expected.Header[http.CanonicalHeaderKey(name)] = request.Header.Values(name)
		}
	}
	credentials := aws.Credentials{AccessKeyID: s.config.AccessKey, SecretAccessKey: s.config.SecretKey}
	err = s.signer.SignHTTP(request.Context(), credentials, expected, request.Header.Get(payloadHashHeader), "s3", region, signingTime,
		func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	_, expectedSignature, _ := strings.Cut(expected.Header.Get("Authorization"), "Signature=")
	if err != nil || subtle.ConstantTimeCompare([]byte(signature), []byte(expectedSignature)) != 1 {
		return &apiError{http.StatusForbidden, "SignatureDoesNotMatch", "the signature does not match the request and the secret key"}
	}
	return nil
}
