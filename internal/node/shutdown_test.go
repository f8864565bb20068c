package node_test

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// transferCounter counts the log lines that report a transfer of leadership.
type transferCounter struct{ atomic.Int64 }

func (c *transferCounter) Write(line []byte) (int, error) {
	c.Add(int64(strings.Count(string(line), "transferring leadership")))
	return len(line), nil
}

func TestStalledClientDoesNotPreventTheHandoverOfAServer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var transferCount transferCounter
		cluster := nodetest.Start(t, nodetest.Options{ServerCount: 3, ShardCount: 3, Logger: slog.New(slog.NewTextHandler(&transferCount, nil))})
		time.Sleep(10 * time.Second)
		socket, err := cluster.Network.Dial(t.Context(), strings.TrimPrefix(cluster.Endpoints[0], "http://")+":80")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = socket.Close() }()
		_, _ = io.WriteString(socket, "GET /api/v2/heart")
		time.Sleep(time.Second)
		transferCount.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
		defer cancel()
		if err := cluster.GetNode("server-0").Shutdown(ctx); err != nil || transferCount.Load() == 0 {
			t.Errorf("error=%v transfer_count=%d, expected a handover without an error", err, transferCount.Load())
		}
	})
}
