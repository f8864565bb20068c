package localcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// PortCount is the size of a cluster's port range.
const PortCount = 100

// The most nodes of each role that fit in the port range.
const (
	maxQueryNodeCount   = 12
	maxLogNodeCount     = 15
	maxCompactorCount   = 16
	maxObjectStoreCount = 9
)

// Offsets in the port range. Node i of a role uses offset + i, so no address depends on a node count.
const (
	queryHTTPOffset          = 0
	queryRPCOffset           = queryHTTPOffset + maxQueryNodeCount
	queryMetricsOffset       = queryRPCOffset + maxQueryNodeCount
	logRPCOffset             = queryMetricsOffset + maxQueryNodeCount
	logMetricsOffset         = logRPCOffset + maxLogNodeCount
	compactorMetricsOffset   = logMetricsOffset + maxLogNodeCount
	objectStoreOffset        = compactorMetricsOffset + maxCompactorCount
	objectStoreMetricsOffset = objectStoreOffset + maxObjectStoreCount
)

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func checkAddressIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// FindFreePorts returns the first of PortCount loopback ports that were free a moment ago. The range is
// below Linux's ephemeral ports, so that an outgoing connection cannot take the port of a stopped node.
func FindFreePorts() (int, error) {
	const minPort, rangeCount, maxAttempts = 20_000, 120, 50
	for range maxAttempts {
		firstPort := minPort + rand.IntN(rangeCount)*PortCount
		if reserveRange(firstPort) == nil {
			return firstPort, nil
		}
	}
	return 0, errors.New("found no free range of loopback ports from 20000 to 31999")
}

// reserveRange fails unless the PortCount ports from firstPort are free. The nodes bind them only later, so a UDP
// socket keeps other callers, also in other processes, off the range for reservationDuration.
func reserveRange(firstPort int) error {
	const reservationDuration = 20 * time.Second
	reservation, err := net.ListenPacket("udp", formatAddress(firstPort))
	if err != nil {
		return err
	}
	for offset := range PortCount {
		if err := checkAddressIsFree(formatAddress(firstPort + offset)); err != nil {
			return errors.Join(err, reservation.Close())
		}
	}
	time.AfterFunc(reservationDuration, func() { _ = reservation.Close() })
	return nil
}

// validateCounts checks that the nodes fit in the port range.
func validateCounts(options *Options) error {
	for _, limit := range []struct {
		flag         string
		value, limit int
	}{
		{"port", options.Port, math.MaxUint16 - PortCount + 1},
		{"servers", options.ServerCount, maxQueryNodeCount},
		{"log-nodes", options.LogNodeCount, maxLogNodeCount},
		{"query-nodes", options.QueryNodeCount, maxQueryNodeCount},
		{"pool-servers", options.PoolCount, maxQueryNodeCount - options.QueryNodeCount},
		{"compactors", options.CompactorCount, maxCompactorCount},
		{"object-stores", options.ObjectStoreCount, maxObjectStoreCount},
		{"zones", options.ZoneCount, maxLogNodeCount},
	} {
		if limit.value < 0 || limit.value > limit.limit {
			return fmt.Errorf("--%s=%d: expected 1 to %d", limit.flag, limit.value, limit.limit)
		}
	}
	return nil
}
