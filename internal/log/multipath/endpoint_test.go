package multipath

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

const (
	methodMessage rpc.Method = 1
	// These give 60 MB/s, a bulk load of 30,000 records per second.
	messageBytes    = 2_000_000
	messageInterval = time.Second / 30
)

var relayAddresses = []string{"relay0:1", "relay1:1", "relay2:1"}

type fixture struct {
	*testing.T
	network       *rpctest.Network
	source        *Endpoint
	stopTarget    func()
	relayedBytes  atomic.Int64
	sentCount     uint32
	mutex         sync.Mutex // guards the fields below
	lastNumber    uint32
	receivedCount uint32
}

func makeMessage(number uint32) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint32(nil, number), []int{messageBytes / 4, 1}[number%2])
}

func (f *fixture) checkMessage(message []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	number := binary.LittleEndian.Uint32(message)
	if number <= f.lastNumber || !bytes.Equal(message, makeMessage(number)) {
		f.Errorf("message number=%d of %d bytes follows number=%d", number, len(message), f.lastNumber)
	}
	f.lastNumber, f.receivedCount = number, f.receivedCount+1
}

func (f *fixture) startEndpoint(address string, deliver func([]byte)) (*Endpoint, func()) {
	host, server := f.network.GetHost(address), rpc.NewServer()
	listener, err := host.Listen(address)
	if err != nil {
		f.Fatal(err)
	}
	client := rpc.NewClient(host, rpc.ClientOptions{})
	server.Handle(methodMessage, func(call *rpc.ServerCall) { deliver(call.Body) })
	endpoint := NewEndpoint(Config{
		Client: client, Server: server, Method: methodMessage, Deliver: deliver,
		ListRelays: func(string) []string { return relayAddresses }, CountRelayed: func(byteCount float64) { f.relayedBytes.Add(int64(byteCount)) },
	})
	server.Serve(listener)
	stop := sync.OnceFunc(func() {
		server.Close()
		endpoint.Close()
		client.Close()
	})
	f.Cleanup(stop)
	return endpoint, stop
}

func runWithFixture(t *testing.T, linkBytesPerSecond int, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, network: rpctest.NewNetwork()}
		f.network.SetDelay(func(string, string) time.Duration { return 500 * time.Microsecond })
		f.network.SetLinkBandwidth(linkBytesPerSecond)
		for _, address := range relayAddresses {
			f.startEndpoint(address, nil)
		}
		f.source, _ = f.startEndpoint("source:1", nil)
		_, f.stopTarget = f.startEndpoint("target:1", f.checkMessage)
		test(f)
	})
}

// sendForOneSecond returns how many of all sent messages have not arrived.
func (f *fixture) sendForOneSecond() (missingCount uint32) {
	for range time.Second / messageInterval {
		for range 2 {
			f.sentCount++
			_ = f.source.Send("target:1", makeMessage(f.sentCount)) // A loss shows in the result.
		}
		time.Sleep(messageInterval)
	}
	return f.countMissingMessages()
}

func (f *fixture) countMissingMessages() uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sentCount - f.receivedCount
}

func TestOnlyASlowLinkIsBypassed(t *testing.T) {
	for linkBytesPerSecond, isRelayed := range map[int]bool{30e6: true, 1e9: false} {
		t.Run(fmt.Sprint(linkBytesPerSecond), func(t *testing.T) {
			runWithFixture(t, linkBytesPerSecond, func(f *fixture) {
				if missingCount := f.sendForOneSecond(); missingCount > 2 || (f.relayedBytes.Load() > 0) != isRelayed {
					f.Errorf("missing_count=%d, relayed_bytes=%d", missingCount, f.relayedBytes.Load())
				}
			})
		})
	}
}

func TestFailedRelayLosesNoMessage(t *testing.T) {
	runWithFixture(t, 50e6, func(f *fixture) {
		f.sendForOneSecond()
		f.network.Block(relayAddresses[0], "target:1")
		f.network.RefuseConnections(relayAddresses[1])
		f.sendForOneSecond()
		time.Sleep(time.Second)
		if missingCount := f.countMissingMessages(); missingCount > 0 {
			f.Errorf("missing_count=%d", missingCount)
		}
	})
}

func TestDeliveryResumesAfterTheTargetRestarts(t *testing.T) {
	runWithFixture(t, 100e6, func(f *fixture) {
		f.sendForOneSecond()
		f.stopTarget()
		f.startEndpoint("target:1", f.checkMessage)
		if missingCount := f.sendForOneSecond(); missingCount > 10 {
			f.Errorf("missing_count=%d of 60", missingCount)
		}
	})
}

func TestRelaysCopyAStripeToBothTargets(t *testing.T) {
	const messageCount = 30
	runWithFixture(t, 50e6, func(f *fixture) {
		var receivedBytes atomic.Int64
		for _, address := range []string{"first:1", "second:1"} {
			f.startEndpoint(address, func(message []byte) { receivedBytes.Add(int64(len(message))) })
		}
		for number := range uint32(messageCount) {
			for _, address := range []string{"first:1", "second:1"} {
				_ = f.source.Send(address, []byte(address[:1]), makeMessage(2*number)) // A loss shows in receivedBytes.
			}
			time.Sleep(messageInterval)
		}
		time.Sleep(messageInterval)
		const totalBytes = messageCount * (1 + messageBytes)
		if relayedBytes := f.relayedBytes.Load(); receivedBytes.Load() != 2*totalBytes || relayedBytes == 0 || relayedBytes > totalBytes {
			f.Errorf("received_bytes=%d, relayed_bytes=%d for total_bytes=%d per target", receivedBytes.Load(), relayedBytes, totalBytes)
		}
	})
}

func TestLargePartIsSharedAcrossAGarbageCollection(t *testing.T) {
	var endpoint Endpoint
	first := endpoint.copyLargePartLocked(makeMessage(0))
	runtime.GC()
	if second := endpoint.copyLargePartLocked(makeMessage(0)); &second[0] != &first[0] {
		t.Error("an equal part was copied again while its first copy was in use")
	}
}
