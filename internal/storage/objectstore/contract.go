package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// ProbeKeyPrefix starts the keys of the temporary objects with which a process tests its store.
const ProbeKeyPrefix = "identity/nonces/"

// contractAttemptCount checks must all find a violation, because a delayed attempt of a request can cause one on a correct store.
const contractAttemptCount = 3

// ErrContractViolation marks a store that does not behave as Store specifies.
var ErrContractViolation = fmt.Errorf("%w: it lacks the semantics of Amazon S3", ErrMisconfigured)

func createViolation(format string, arguments ...any) error {
	return fmt.Errorf("%w: it %s", ErrContractViolation, fmt.Sprintf(format, arguments...))
}

// CheckContract runs each object operation of one endpoint on a temporary key, once where it must succeed and once where it
// must fail or find nothing. It returns ErrContractViolation for a wrong outcome.
func CheckContract(ctx context.Context, endpoint Store) (err error) {
	for range contractAttemptCount {
		probe := probeObject{store: endpoint, key: ProbeKeyPrefix + rand.Text()}
		if err = probe.runChecks(ctx, probe.checkCreation, probe.checkReads, probe.checkReplacement); err == nil {
			err = probe.checkAbsence(ctx)
		}
		if !errors.Is(err, ErrContractViolation) {
			break
		}
	}
	return err
}

// probeObject is a key that only its checks write.
type probeObject struct {
	store Store
	key   string
	// content and tag are those of the last successful write.
	content []byte
	tag     ETag
}

// runChecks stops at the first failure, and then deletes the object. Object Lock refuses only the deletion of an existing object.
func (p *probeObject) runChecks(ctx context.Context, checks ...func(context.Context) error) (err error) {
	for index := 0; index < len(checks) && err == nil; index++ {
		err = checks[index](ctx)
	}
	return cmp.Or(err, p.store.DeleteObject(ctx, p.key))
}

func runConcurrently(checks ...func() error) error {
	var group errgroup.Group
	for _, check := range checks {
		group.Go(check)
	}
	return group.Wait()
}

// requireWrite replaces the content under the precondition p.tag, which holds.
func (p *probeObject) requireWrite(ctx context.Context, header string) error {
	content := []byte(rand.Text())
	tag, err := p.store.PutObjectIfMatch(ctx, p.key, content, p.tag)
	if errcode.GetCode(err) == errcode.Fenced {
		// A retry after a lost response finds its own write.
		var stored []byte
		if stored, tag, err = p.store.GetObjectWithETag(ctx, p.key); errcode.GetCode(err) == errcode.NotFound || err == nil && !bytes.Equal(stored, content) {
			return createViolation("refuses a PUT whose %s holds", header)
		}
	}
	p.content, p.tag = content, tag
	return err
}

// requireRefusal writes under the precondition expected, which does not hold.
func (p *probeObject) requireRefusal(ctx context.Context, header string, expected ETag) error {
	_, err := p.store.PutObjectIfMatch(ctx, p.key, []byte(rand.Text()), expected)
	if err == nil {
		return createViolation("ignores %s; use a store that supports conditional PUTs", header)
	} else if errcode.GetCode(err) == errcode.Fenced {
		return nil
	}
	return err
}

func (p *probeObject) checkCreation(ctx context.Context) error {
	return p.requireWrite(ctx, "If-None-Match")
}

func (p *probeObject) checkReplacement(ctx context.Context) error {
	staleTag := p.tag
	if err := p.requireWrite(ctx, "If-Match"); err != nil {
		return err
	}
	return runConcurrently(
		func() error { return p.requireRefusal(ctx, "If-Match", staleTag) },
		func() error { return p.requireRefusal(ctx, "If-None-Match", "") })
}

// compareContent takes the result of a read of the existing object.
func compareContent(request string, actual, expected []byte, err error) error {
	if code := errcode.GetCode(err); code == errcode.NotFound || code == errcode.Corruption || err == nil && !bytes.Equal(actual, expected) {
		return createViolation("does not return a written object to %s", request)
	}
	return err
}

func (p *probeObject) checkReads(ctx context.Context) error {
	return runConcurrently(
		func() error {
			content, tag, err := p.store.GetObjectWithETag(ctx, p.key)
			// The next write uses the tag of a read, as most callers do.
			p.tag = cmp.Or(tag, p.tag)
			return compareContent("a GET", content, p.content, err)
		},
		func() error {
			part := make([]byte, len(p.content)-2)
			return compareContent("a GET of a range", part, p.content[1:len(p.content)-1], p.store.ReadRange(ctx, p.key, 1, part))
		},
		func() error {
			err := p.store.ReadRange(ctx, p.key, 1, make([]byte, len(p.content)))
			if err == nil {
				return createViolation("returns a range that ends after its object")
			} else if errcode.GetCode(err) == errcode.Corruption {
				return nil
			}
			return err
		},
		func() error {
			objects, err := p.store.ListObjects(ctx, p.key, "", 2)
			if err == nil && len(objects) == 0 {
				return ErrNormalizedKeys
			} else if expected := []Object{{Key: p.key, Size: int64(len(p.content))}}; err == nil && !slices.Equal(objects, expected) {
				return createViolation("lists objects=%v, expected %v", objects, expected)
			}
			return err
		},
		func() error { return p.requireEmptyListing(ctx, p.key, "ignores the start-after of a listing") })
}

func (p *probeObject) requireEmptyListing(ctx context.Context, startAfter, violation string) error {
	objects, err := p.store.ListObjects(ctx, p.key, startAfter, 1)
	if len(objects) > 0 {
		return createViolation("%s", violation)
	}
	return err
}

// checkAbsence follows the deletion of the object.
func (p *probeObject) checkAbsence(ctx context.Context) error {
	missing := probeObject{store: p.store, key: ProbeKeyPrefix + rand.Text()}
	return runConcurrently(
		func() error {
			_, err := p.store.GetObject(ctx, p.key)
			if err == nil {
				return createViolation("returns a deleted object")
			} else if errcode.GetCode(err) == errcode.NotFound {
				return nil
			}
			return err
		},
		func() error { return p.requireEmptyListing(ctx, "", "lists a deleted object") },
		func() error {
			return missing.runChecks(ctx, func(ctx context.Context) error {
				return missing.requireRefusal(ctx, "If-Match for a missing key", p.tag)
			})
		})
}
