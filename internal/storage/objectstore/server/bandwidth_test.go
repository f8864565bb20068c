package server

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

func TestConnectionsAndDirectionsShareTheBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, connectionCount = 1 << 20, 4
		network := rpctest.NewNetwork()
		listener, err := network.Listen("store:1")
		if err != nil {
			t.Fatal(err)
		}
		listener = LimitBandwidth(listener, bytesPerSecond)
		startTime := time.Now()
		var transfers sync.WaitGroup
		for index := range connectionCount {
			sender, dialErr := network.Dial(t.Context(), "store:1")
			receiver, acceptErr := listener.Accept()
			if dialErr != nil || acceptErr != nil {
				t.Fatal(dialErr, acceptErr)
			}
			if index%2 == 0 {
				sender, receiver = receiver, sender
			}
			transfers.Go(func() {
				_, _ = sender.Write(make([]byte, bytesPerSecond))
				_ = sender.Close()
			})
			transfers.Go(func() {
				if byteCount, err := io.Copy(io.Discard, receiver); byteCount != bytesPerSecond {
					t.Errorf("byte_count=%d error=%v, expected %d", byteCount, err, bytesPerSecond)
				}
				_ = receiver.Close()
			})
		}
		transfers.Wait()
		if elapsed := time.Since(startTime).Round(100 * time.Millisecond); elapsed != connectionCount*time.Second {
			t.Errorf("elapsed=%v, expected %ds", elapsed, connectionCount)
		}
	})
}
