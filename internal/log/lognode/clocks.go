package lognode

import (
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/wallclock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadClocks waits up to clockTimeout for the voters that can outvote a wrong clock. Once a majority agrees within
// maxClockSpread, it ends, or waits settledVoterTimeout for a settled clock if that majority has none.
const (
	clockTimeout        = 2 * time.Second
	maxClockSpread      = 250 * time.Millisecond
	settledVoterTimeout = 250 * time.Millisecond
)

// leaderClient is the client of a service on a shard's leader.
type leaderClient struct {
	*logclient.Client
	node *Node
}

// ReadClocks implements statemachine.ClockReader.
func (c leaderClient) ReadClocks(
	ctx context.Context, shard statemachine.ShardID,
) (readings []statemachine.ClockReading, voterCount int) {
	replica := c.node.getReplicas()[shard]
	if replica == nil {
		return nil, 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(clockTimeout, cancel)
	defer timer.Stop()
	answers, startTime := make(chan *statemachine.ClockReading), time.Now()
	for _, member := range replica.handle.GetStatus().Members {
		if !member.IsLearner {
			voterCount++
			go func() { answers <- c.node.readClock(ctx, member.Node) }()
		}
	}
	// Until the end of the call, Earliest refers to startTime.
	for range voterCount {
		if reading := <-answers; reading != nil {
			reading.Earliest -= time.Since(startTime)
			readings = append(readings, *reading)
		}
		if len(readings) <= voterCount/2 {
			continue
		}
		if spread, hasSettled := compareReadings(readings); spread <= maxClockSpread && hasSettled {
			cancel()
		} else if spread <= maxClockSpread {
			timer.Reset(settledVoterTimeout)
		}
	}
	for index := range readings {
		readings[index].Earliest += time.Since(startTime)
	}
	return readings, voterCount
}

// compareReadings returns the largest difference between the Earliest of readings, which is not empty.
func compareReadings(readings []statemachine.ClockReading) (spread time.Duration, hasSettled bool) {
	lowest, highest := readings[0].Earliest, readings[0].Earliest
	for _, reading := range readings {
		lowest, highest = min(lowest, reading.Earliest), max(highest, reading.Earliest)
		hasSettled = hasSettled || reading.Trust == statemachine.ClockSettled
	}
	return highest - lowest, hasSettled
}

// readClock returns nil after a failure.
func (n *Node) readClock(ctx context.Context, member multiraft.Node) *statemachine.ClockReading {
	if member.Name == n.config.Name {
		return new(n.wallClock.ReadTime(ctx))
	}
	reply, err := n.relayTransport.Call(ctx, member.Address, logproto.MethodReadClock, []byte(member.Name))
	reader := wire.NewReader(reply)
	reading := &statemachine.ClockReading{
		Earliest: time.Duration(reader.ReadUint64()), Latest: time.Duration(reader.ReadUint64()), Trust: statemachine.ClockTrust(reader.ReadUint8()),
	}
	if err != nil || reader.Err() != nil {
		return nil
	}
	return reading
}

// handleReadClock answers only for the expected node, so that no clock counts twice (I13).
func (n *Node) handleReadClock(ctx context.Context, body []byte) ([]byte, error) {
	if string(body) != n.config.Name {
		return nil, errcode.Errorf(errcode.Unavailable, "log node=%q is not node=%.100q", n.config.Name, body)
	}
	reading := n.wallClock.ReadTime(ctx)
	return append(wire.AppendUint64(wire.AppendUint64(nil, uint64(reading.Earliest)), uint64(reading.Latest)), byte(reading.Trust)), nil
}

// startWallClock precedes the first request.
func (n *Node) startWallClock() {
	n.wallClock = wallclock.NewClock(wallclock.Config{
		Machine: n.config.Clocks, FS: cmp.Or(n.config.FS, vfs.Default), Directory: n.config.Directory,
		ReadStoreTime: n.config.ObjectStore.ReadTime, Logger: n.config.Logger,
	})
	n.goroutines.Go(func() { n.wallClock.RunSampler(n.ctx) })
}
