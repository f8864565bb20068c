package transfer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// cancelTimeout bounds the delay with which a failed or interrupted import ends.
const cancelTimeout = 5 * time.Second

// maxIssueTimeAge makes a write's issue time outlast any outage that is clearly shorter than --idempotency-age.
const maxIssueTimeAge = 10 * time.Second

var errForgottenOutcome = errors.New("the request may have been applied, but its response was lost and the cluster no longer knows its " +
	"idempotency key; it is not repeated, because that could undo later writes")

// issueTime is a result of the route issue_time.
type issueTime struct {
	value       string
	receiveTime time.Time
}

func (c *Client) renewIssueTime(ctx context.Context) error {
	var result struct {
		IssueTime *string `json:"issue_time"`
	}
	response, err := c.sendRequest(ctx, &apiRequest{path: c.formatPath("issue_time")})
	if err == nil {
		err = json.Unmarshal(response, &result)
	}
	if result.IssueTime != nil {
		c.issueTime.Store(&issueTime{value: *result.IssueTime, receiveTime: time.Now()})
	}
	return err
}

// sendKeyedWrite applies request at most once. No attempt is applied after it returns, unless its error says so.
func (c *Client) sendKeyedWrite(ctx context.Context, request *apiRequest) error {
	if time.Since(c.issueTime.Load().receiveTime) > maxIssueTimeAge {
		if err := c.renewIssueTime(ctx); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(max(c.RetryTimeout, attemptTimeout))
	request.idempotencyKey, request.issueTime = rand.Text(), c.issueTime.Load().value
	_, err := c.sendRequest(ctx, request)
	// Only after a 412 is every earlier attempt invalid, so only then may the key get a later issue time.
	for hasStatus(err, http.StatusPreconditionFailed) && !isStaleRead(err) {
		if request.hasUnknownOutcome {
			return errForgottenOutcome
		} else if time.Now().After(deadline) {
			break
		}
		err = c.renewIssueTime(ctx)
		if err == nil {
			request.issueTime = c.issueTime.Load().value
			_, err = c.sendRequest(ctx, request)
		}
	}
	if err == nil || !request.hasUnknownOutcome {
		return err
	}
	switch isApplied, cancelErr := c.cancelWrite(ctx, request); {
	case cancelErr != nil:
		return fmt.Errorf("%w; the request may still be applied, because its cancellation failed: %w", err, cancelErr)
	case isApplied:
		return nil
	default:
		return err
	}
}

func (c *Client) cancelWrite(ctx context.Context, write *apiRequest) (isApplied bool, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	request := &apiRequest{path: c.formatPath("cancel"), idempotencyKey: write.idempotencyKey, issueTime: write.issueTime}
	var result struct{ Applied bool }
	response, err := c.sendRequest(ctx, request)
	if err == nil {
		err = json.Unmarshal(response, &result)
	}
	return result.Applied, err
}
