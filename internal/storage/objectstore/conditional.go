package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// etagForm is how an endpoint expects the value of If-Match.
type etagForm = int32

const (
	unknownETagForm etagForm = iota
	// quotedETagForm is that of RFC 9110 and Amazon S3: the tag as the store has sent it.
	quotedETagForm
	// unquotedETagForm is for stores that answer 412 to every quoted tag, as some releases of Ceph RGW do.
	unquotedETagForm
)

// PutObjectIfMatch sends the quoted form until a write has succeeded or a probe has selected a form. It never tries the
// other form on key itself, because a store may ignore a precondition that it cannot parse.
func (s *s3Store) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	form := s.etagForm.Load()
	tag, err := s.sendConditionalUpload(ctx, key, data, expected, form)
	if expected == "" || form != unknownETagForm {
		return tag, err
	}
	if err == nil {
		s.etagForm.Store(quotedETagForm)
	}
	if errcode.GetCode(err) != errcode.Fenced {
		return tag, err
	}
	form, probeErr := s.selectETagForm(ctx)
	if probeErr != nil {
		return "", probeErr
	}
	if s.etagForm.Store(form); form == unquotedETagForm {
		return s.sendConditionalUpload(ctx, key, data, expected, form)
	}
	return "", err
}

func (s *s3Store) sendConditionalUpload(ctx context.Context, key string, data []byte, expected ETag, form etagForm) (ETag, error) {
	input := &s3.PutObjectInput{IfMatch: aws.String(string(expected))}
	if expected == "" {
		input = &s3.PutObjectInput{IfNoneMatch: aws.String("*")}
	} else if form == unquotedETagForm {
		input.IfMatch = aws.String(strings.Trim(string(expected), `"`))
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

// fixedFormStore sends every If-Match in one form.
type fixedFormStore struct {
	*s3Store
	form etagForm
}

func (s fixedFormStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	return s.sendConditionalUpload(ctx, key, data, expected, s.form)
}

// selectETagForm returns the first form in which the store accepts a current tag and refuses a stale one.
func (s *s3Store) selectETagForm(ctx context.Context) (etagForm, error) {
	var violations []error
	for _, form := range []etagForm{quotedETagForm, unquotedETagForm} {
		probe := probeObject{store: fixedFormStore{s, form}, key: ProbeKeyPrefix + rand.Text()}
		err := probe.runChecks(ctx, probe.checkCreation, probe.checkReplacement)
		if !errors.Is(err, ErrContractViolation) {
			return form, err
		}
		violations = append(violations, err)
	}
	return unknownETagForm, fmt.Errorf("with a quoted ETag: %w; with an unquoted ETag: %w", violations[0], violations[1])
}
