package transfer

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/clock/clocktest"
)

// delayingTransport calls delayCommit before it forwards each commit.
type delayingTransport struct {
	http.RoundTripper
	delayCommit func()
}

func (d delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, "/commit") {
		d.delayCommit()
	}
	return d.RoundTripper.RoundTrip(request)
}

func TestExpiriesDuringManyCommitsAreNoConcurrentWrite(t *testing.T) {
	const recordCount, commitDelay = 30, 4 * time.Second
	for name, test := range map[string]struct {
		retryTimeout time.Duration
		// Another client deletes the last record before this commit, unless it is 0.
		deletionCommitNumber int
		expectedErr          error
	}{
		"only expiries":  {time.Hour, 0, nil},
		"timeout":        {time.Second, 0, errRepeatedConflict},
		"another client": {time.Hour, maxExclusiveAttemptCount + 3, errConcurrentWrite},
	} {
		synctest.Test(t, func(t *testing.T) {
			clocktest.AdvanceToValidExpiryTimes()
			c := startCluster(t)
			application, writer := c.openCollection("notes", ""), NewExclusiveWriter(c.openCollection("notes", ""))
			var expiringLines, repeatedLines []byte
			for index := range int64(recordCount) {
				expiringLines = fmt.Appendf(expiringLines, `{"id":"%d","embedding":[1],"metadata":{"logvec:expires_at":%d}}`+"\n", index, time.Now().Unix()+2*(index+1))
				repeatedLines = fmt.Appendf(repeatedLines, `{"id":"%d","embedding":[2],"metadata":{"logvec:expires_at":4000000000}}`+"\n", index)
			}
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, expiringLines, writer, ImportOptions{}))
			commitCount := 0
			writer.RetryTimeout = test.retryTimeout
			writer.HTTPClient = &http.Client{Transport: delayingTransport{c.HTTPClient.Transport, func() {
				if commitCount++; commitCount == test.deletionCommitNumber {
					requireNoError(t, application.sendWrite(t.Context(), "delete", fmt.Appendf(nil, `{"ids":["%d"]}`, recordCount-1)))
				}
				time.Sleep(commitDelay)
				_, err := application.listIDs(t.Context()) // A read logs the due expiries.
				requireNoError(t, err)
			}}}
			err := importBytes(t.Context(), FormatJSONLines, repeatedLines, writer, ImportOptions{})
			stored, readErr := application.getLines(t.Context(), []string{fmt.Sprint(recordCount - 1)})
			requireNoError(t, readErr)
			isApplied := strings.Contains(fmt.Sprintf("%s", stored), "[2.0]")
			if !errors.Is(err, test.expectedErr) || isApplied != (err == nil) || commitCount <= maxExclusiveAttemptCount+1 {
				t.Errorf("%s: error=%v is_applied=%t commit_count=%d, expected error=%v", name, err, isApplied, commitCount, test.expectedErr)
			}
		})
	}
}
