package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// maxRedirectCount is the default of net/http.
const maxRedirectCount = 10

// errForeignResponse marks a successful status without the form that S3 gives to the response of that request. A front
// end sends one when it serves its own page during an outage, and the SDK takes any such status as a success.
var errForeignResponse = errors.New("the response is not the object store's answer, and may come from a proxy or a front end")

// checkRedirect follows only the redirects that keep the method. net/http repeats the others as a GET.
func checkRedirect(request *http.Request, previous []*http.Request) error {
	status := request.Response.StatusCode
	if (status != http.StatusTemporaryRedirect && status != http.StatusPermanentRedirect) || len(previous) >= maxRedirectCount {
		return http.ErrUseLastResponse
	}
	if request.URL.Host != previous[0].URL.Host {
		request.Header.Del("X-Amz-Security-Token") // net/http removes Authorization.
	}
	return nil
}

// addResponseCheck runs checkResponse before the SDK decodes a response.
func addResponseCheck(stack *middleware.Stack) error {
	check := func(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
		output, metadata, err := next.HandleDeserialize(ctx, input)
		response, hasResponse := output.RawResponse.(*smithyhttp.Response)
		if err != nil || !hasResponse || response.StatusCode >= http.StatusMultipleChoices {
			return output, metadata, err
		}
		if err = checkResponse(middleware.GetOperationName(ctx), response.Response); err != nil {
			_ = response.Body.Close() // The body is not needed.
		}
		return output, metadata, err
	}
	return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("CheckResponse", check), middleware.After)
}

// checkResponse returns errForeignResponse unless response, whose status is 2xx, shows that the store has run operation.
// An ETag alone shows nothing, because web servers send one with their static pages.
func checkResponse(operation string, response *http.Response) error {
	contentType, hasETag := response.Header.Get("Content-Type"), response.Header.Get("ETag") != ""
	var expected string
	switch operation {
	case "PutObject":
		if length, _ := io.CopyN(io.Discard, response.Body, 1); length > 0 || !hasETag {
			expected = "an ETag and no body"
		}
	case "DeleteObject":
		if response.StatusCode != http.StatusNoContent {
			expected = "status 204"
		}
	case "GetObject":
		// The stand-in sends no ETag with a range, whose Content-Range getRangeLength checks.
		if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType == "text/html" || (!hasETag && response.StatusCode != http.StatusPartialContent) {
			expected = "an object with an ETag"
		}
	case "ListObjectsV2", "ListObjectVersions":
		body, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		if response.Body = io.NopCloser(bytes.NewReader(body)); !isListing(body) {
			expected = "a listing"
		}
	}
	if expected == "" {
		return nil
	}
	return fmt.Errorf("%w: status=%d content_type=%q, expected %s", errForeignResponse, response.StatusCode, contentType, expected)
}

// isListing reports whether the root element of body is that of a listing.
func isListing(body []byte) bool {
	for decoder := xml.NewDecoder(bytes.NewReader(body)); ; {
		token, err := decoder.Token()
		if root, isElement := token.(xml.StartElement); isElement || err != nil {
			return root.Name.Local == "ListBucketResult" || root.Name.Local == "ListVersionsResult"
		}
	}
}

// getRangeLength returns the length of the body of output, which answers a read of length bytes at position. It is
// below length only if the store says that the object ends there.
func getRangeLength(output *s3.GetObjectOutput, position, length int64) (int64, error) {
	// RFC 9110 lets a server answer with the whole object.
	if output.ContentRange == nil && position == 0 && aws.ToInt64(output.ContentLength) == length {
		return length, nil
	}
	// The size is "*" if the server does not know it.
	var first, last, size int64
	fieldCount, _ := fmt.Sscanf(aws.ToString(output.ContentRange), "bytes %d-%d/%d", &first, &last, &size)
	if end := last + 1; fieldCount >= 2 && first == position && (end == position+length || (end < position+length && end == size)) {
		return end - position, nil
	}
	return 0, fmt.Errorf("%w: content_range=%q, expected position=%d length=%d", errForeignResponse, aws.ToString(output.ContentRange), position, length)
}
