package collection

// LogSize is an amount of log in both units that limits use.
type LogSize struct{ Records, Bytes uint64 }

func (s LogSize) AddSize(other LogSize) LogSize {
	return LogSize{s.Records + other.Records, s.Bytes + other.Bytes}
}

func (s LogSize) ReachesLimit(limit LogSize) bool {
	return s.Records >= limit.Records || s.Bytes >= limit.Bytes
}
