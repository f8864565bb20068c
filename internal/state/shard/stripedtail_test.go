package shard

import (
	"bytes"
	"context"
	"testing"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// followerLog counts the bytes that each of two followers sends.
type followerLog struct {
	statemachine.Client
	sentBytes       [2]int
	isSecondFailing bool
}

func (l *followerLog) ReadFollower(ctx context.Context, address statemachine.Address, body []byte, selector int) ([]byte, error) {
	if selector%2 == 1 && l.isSecondFailing {
		return nil, errcode.Errorf(errcode.Unavailable, "the follower is behind")
	}
	reply, err := l.ReadHint(ctx, address, body)
	l.sentBytes[selector%2] += len(reply)
	return reply, err
}

func TestFollowersEachSendHalfOfAnUnpartitionedTail(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		f.appendRecords(reference, 300)
		f.appendRecords(reference, 900)
		request := TailRequest{Reference: reference, IsBulk: true, IsHint: true, PrefersFollower: true, MinHeadOffset: f.appendRecords(reference, 1001).End}
		expected := f.readTail(TailRequest{Reference: reference})
		for _, log := range []*followerLog{{Client: f.cluster}, {Client: f.cluster, isSecondFailing: true}} {
			tail, err := NewClient(log).ReadTail(f.Context(), request)
			if err != nil || tail.Offsets != expected.Offsets || !bytes.Equal(tail.Batches, expected.Batches) {
				f.Fatalf("offsets=%v with %d bytes, error=%v; expected the leader's reply", tail.Offsets, len(tail.Batches), err)
			}
			if !log.isSecondFailing && max(log.sentBytes[0], log.sentBytes[1]) > len(expected.Batches)*51/100 {
				f.Errorf("sent_bytes=%v of %d", log.sentBytes, len(expected.Batches))
			}
		}
	})
}
