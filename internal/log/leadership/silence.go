package leadership

const (
	// A peer is steady after steadyTickCount consecutive ticks with minSteadyFrameCount frames each. Heartbeats alone are
	// fewer, and a node that is saturated or stalls leaves gaps.
	steadyTickCount, minSteadyFrameCount = 20, 4
	// maxSteadySilenceTicks exceeds one retransmission timeout of TCP.
	maxSteadySilenceTicks = 5
)

// SilenceDetector finds that a steady peer is paused or unreachable in half of the election timeout.
type SilenceDetector struct {
	// frameCount frames have arrived in lastTick. Each tick from steadyStartTick to the previous one had enough of them.
	lastTick, steadyStartTick int64
	frameCount                int
}

// ObserveFrame takes each frame of the peer.
func (d *SilenceDetector) ObserveFrame(tick int64) {
	if tick != d.lastTick {
		if tick > d.lastTick+1 || d.frameCount < minSteadyFrameCount {
			d.steadyStartTick = tick
		}
		d.lastTick, d.frameCount = tick, 0
	}
	d.frameCount++
}

// HasPeerStopped reports whether the peer was steady until its last frame, and has been silent for too long since.
func (d *SilenceDetector) HasPeerStopped(tick int64) bool {
	return d.lastTick-d.steadyStartTick >= steadyTickCount && tick-d.lastTick >= maxSteadySilenceTicks
}
