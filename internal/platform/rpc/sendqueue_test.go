package rpc

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestLargeReplyIsCopiedWithoutTheMutexOfTheQueue(t *testing.T) {
	getAllocatedBytes := func() uint64 {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return statistics.TotalAlloc
	}
	queue, body := newSendQueue(), make([]byte, maxPooledBytes+1)
	initialBytes := getAllocatedBytes()
	var sender sync.WaitGroup
	defer sender.Wait()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	sender.Go(func() {
		if err := queue.pushFrame(sendQueued, frameHeader{frameType: frameReply}, body); err != nil {
			t.Error(err)
		}
	})
	for startTime := time.Now(); getAllocatedBytes()-initialBytes < maxPooledBytes; time.Sleep(10 * time.Millisecond) {
		if time.Since(startTime) > 30*time.Second {
			t.Fatal("pushFrame allocates no buffer while the mutex is held")
		}
	}
}
