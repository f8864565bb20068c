package simulation

import (
	"log/slog"
	"os"

	"github.com/nerola/logvec/internal/platform/panics"
)

// exitingOutput fails the run after a recovered panic, which a history would accept as an ordinary failed request.
type exitingOutput struct{}

func (exitingOutput) Write(line []byte) (int, error) {
	defer os.Exit(2)
	return os.Stderr.Write(line)
}

func init() { panics.SetLogger(slog.New(slog.NewTextHandler(exitingOutput{}, nil))) }
