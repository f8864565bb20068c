package objectstore

import (
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func (s *s3Store) GetVerifiedObject(ctx context.Context, key string) (data []byte, _ error) {
	isVersioned := s.isVersioned.Load()
	err := s.sendDownload(ctx, key, &s3.GetObjectInput{ChecksumMode: types.ChecksumModeEnabled}, func(output *s3.GetObjectOutput, body io.Reader) (err error) {
		if _, isValidated := s3.GetChecksumValidationMetadata(output.ResultMetadata); !isValidated {
			return errcode.Errorf(errcode.Corruption, "the response has no checksum of the whole object")
		}
		isVersioned = isVersioned || output.VersionId != nil
		// The SDK compares the checksum at the end of the body. A mismatch is not retried, because it can be permanent.
		if data, err = io.ReadAll(body); err != nil && int64(len(data)) == aws.ToInt64(output.ContentLength) {
			return errcode.Errorf(errcode.Corruption, "%v", err)
		}
		return err
	})
	if err != nil {
		return nil, s.classifyError(actionGet, key, err)
	}
	if isVersioned {
		versionIDs, err := s.listVersionIDs(ctx, key)
		if err != nil {
			return nil, err
		}
		if len(versionIDs) != 1 {
			return nil, errcode.Errorf(errcode.Unavailable, "object key=%s has version_count=%d, expected 1", key, len(versionIDs))
		}
	}
	return data, nil
}

// VerifiedReader reads blobs with Store.GetVerifiedObject. It keeps the result for the last part, and is not safe for concurrent use.
type VerifiedReader struct {
	Store   Store
	partKey string
	part    []byte
	err     error
}

// ReadBlobRange returns zeros for the bytes that a truncated part lacks. A missing part is an error, because no checksum confirms an absence.
func (r *VerifiedReader) ReadBlobRange(ctx context.Context, key string, position, length int64) ([]byte, error) {
	data := make([]byte, length)
	for start := position; start < position+length; start += PartBytes - start%PartBytes {
		if partKey := formatPartKey(key, start/PartBytes); partKey != r.partKey {
			r.partKey = partKey
			r.part, r.err = r.Store.GetVerifiedObject(ctx, partKey)
		}
		if r.err != nil {
			return nil, r.err
		}
		partBytes := min(int64(len(r.part)), PartBytes)
		copy(data[start-position:], r.part[min(start%PartBytes, partBytes):partBytes])
	}
	return data, nil
}
