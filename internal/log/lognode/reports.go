package lognode

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/overload"
)

// minRateWindow keeps an early heartbeat from reporting the rate of a few requests.
const minRateWindow = membership.HeartbeatInterval / 2

// rateMeter measures a rate of one leadership.
type rateMeter struct {
	count atomic.Int64
	// The heartbeat goroutine owns the rest. windowStartAge is relative to the start of the leadership.
	windowStartAge time.Duration
	rate           *float64
}

// measureRate returns the count per second in the last complete window, or nil if there is none.
func (m *rateMeter) measureRate(age time.Duration) *float64 {
	if elapsed := age - m.windowStartAge; elapsed >= minRateWindow {
		m.windowStartAge, m.rate = age, new(float64(m.count.Swap(0))/elapsed.Seconds())
	}
	return m.rate
}

func (n *Node) recordBarrier(duration time.Duration) {
	n.metrics.barrierSeconds.Observe(duration.Seconds())
	n.config.Controller.ReportLatency(overload.ResourceLink, duration)
}

// requestReport sends the next heartbeat at once, so that views and routes follow a new leader.
func (n *Node) requestReport() {
	select {
	case n.reportRequests <- struct{}{}:
	default:
	}
}

func (n *Node) collectLogReport() membership.LogReport {
	health := n.host.GetHealth()
	logReport := membership.LogReport{Delay: health.Delay, CPUUsage: health.CPUUsage, SlowCause: string(health.SlowCause)}
	logReport.Process = placement.Process(n.host.GetProcess())
	if n.config.DescribeQueryRole != nil {
		n.config.DescribeQueryRole(&logReport)
	}
	logReport.AwaitsEarlierDisk = !n.host.HasReplacedEarlierDisks()
	for shard, replica := range n.getReplicas() {
		if int64(shard) > n.shardCount.Load() {
			logReport.AddedShards = append(logReport.AddedShards, shard)
		}
		status := replica.handle.GetStatus()
		if !status.IsLeader {
			continue
		}
		report := membership.ShardReport{Shard: shard, Term: status.Term, Version: replica.versions.GetVersion()}
		report.LaggingVoters = replica.handle.GetLaggingVoters()
		if leadership := replica.leadership.Load(); leadership != nil {
			report.RequestRate = leadership.requests.measureRate(time.Since(leadership.startTime))
		}
		for _, member := range status.Members {
			if member.IsLearner {
				report.Learners = append(report.Learners, member.Name)
			} else {
				report.Voters = append(report.Voters, member.Name)
			}
		}
		logReport.Shards = append(logReport.Shards, report)
	}
	return logReport
}

func (n *Node) collectStatistics() map[string]float64 {
	statistics := map[string]float64{"wal_usage": n.getDiskUsage(), "command_bytes_in_flight": float64(n.commandBytes.used.Load())}
	if n.config.GetStatistics != nil {
		maps.Copy(statistics, n.config.GetStatistics())
	}
	return statistics
}

// getDiskUsage returns the highest statemachine.LogStatus.DiskUsage of the local replicas.
func (n *Node) getDiskUsage() float64 {
	diskUsage := 0.0
	for _, replica := range n.getReplicas() {
		diskUsage = max(diskUsage, replica.handle.GetLogStatus().DiskUsage)
	}
	return diskUsage
}
