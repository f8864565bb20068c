package objectstore

import (
	"bytes"
	"context"
	"fmt"
)

// readBackBytes is the length of the end of an object that readBackUpload compares.
const readBackBytes = 64

type uploadProofKey struct{}

// withUploadProof returns a context in which an upload succeeds only with a response that depends on its content: the
// checksum that S3 returns, or else a read. Any server can send an empty 200 with an ETag. The key must be immutable.
func withUploadProof(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadProofKey{}, true)
}

func needsUploadProof(ctx context.Context) bool { return ctx.Value(uploadProofKey{}) != nil }

// readBackUpload wraps no error of the read, whose code would be taken for that of the upload.
func (s *s3Store) readBackUpload(ctx context.Context, key string, data []byte) error {
	position := max(0, len(data)-readBackBytes)
	stored := make([]byte, len(data)-position)
	if err := s.ReadRange(ctx, key, int64(position), stored); err != nil {
		return fmt.Errorf("the upload got no checksum, and reading it back failed: %s", err.Error())
	}
	if !bytes.Equal(stored, data[position:]) {
		return fmt.Errorf("%w: the object has other content at position=%d than its upload", errForeignResponse, position)
	}
	return nil
}
