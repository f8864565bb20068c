package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutEndsBlockedExportOutput(t *testing.T) {
	for _, sizeBytes := range []int{1, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			reader, blockedOutput := io.Pipe()
			defer func() { _ = reader.Close() }()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			err := streamUntilCanceled(ctx, blockedOutput, func(output io.Writer) error {
				_, err := output.Write(make([]byte, sizeBytes))
				return err
			})
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("size_bytes=%d: error = %v, expected the timeout", sizeBytes, err)
			}
		})
	}
}
