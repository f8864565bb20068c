package server

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// FuzzServeRequest passes each request to the handler twice: as it is, and with a valid signature.
func FuzzServeRequest(f *testing.F) {
	for _, seed := range []string{
		"PUT /logvec/a%2F..%2Fb HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nX-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\n\r\nabc",
		"PUT /logvec/" + FaultsKey + " HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n{}",
		"PUT /logvec/truncated HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n",
		"PUT /logvec/chunked HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
		"GET /logvec/object HTTP/1.1\r\nHost: h\r\nRange: bytes=1-2\r\n\r\n",
		"DELETE /logvec/.. HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET /logvec?list-type=2&prefix=o&max-keys=1&start-after=a HTTP/1.1\r\nHost: h\r\n\r\n",
		"GET /logvec/object HTTP/1.1\r\nHost: h\r\nX-Amz-Date: 20270101T000000Z\r\nAuthorization: AWS4-HMAC-SHA256 " +
			"Credential=access/20270101/r/s3/aws4_request, SignedHeaders=host;x, Signature=" + strings.Repeat("0", 64) + "\r\n\r\n",
	} {
		f.Add([]byte(seed))
	}
	dataDirectory := f.TempDir()
	server, err := Open(Config{DataDirectory: dataDirectory, Bucket: "logvec", AccessKey: "access", SecretKey: "secret"})
	if err != nil {
		f.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	serveText := func(t *testing.T, text []byte, isSigned bool) (status int) {
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(text)))
		if err != nil {
			t.Skip("net/http refuses the request before the handler runs")
		}
		if isSigned {
			_ = v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}, request,
				request.Header.Get(payloadHashHeader), "s3", "r", time.Now(), func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		}
		recorder := httptest.NewRecorder()
		server.faults.Store(&Faults{})
		server.ServeHTTP(recorder, request)
		return recorder.Code
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := os.Stat(server.storage.getObjectPath("object")); err != nil {
			const upload = "PUT /logvec/object HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nX-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\n\r\nabc"
			if status := serveText(t, []byte(upload), true); status != http.StatusOK {
				t.Fatalf("a valid upload got status=%d", status)
			}
		}
		if status := serveText(t, text, false); status != http.StatusForbidden {
			t.Fatalf("an unsigned request got status=%d", status)
		}
		if status := serveText(t, text, true); status == http.StatusInternalServerError {
			t.Fatalf("a signed request got status=%d", status)
		}
		if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) != 2 {
			t.Fatalf("data directory has entries=%v error=%v, expected its two subdirectories", entries, err)
		}
	})
}
