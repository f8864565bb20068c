package lognode_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const dataShard statemachine.ShardID = 1

const (
	// kindAppend adds its body to the list and returns the new length.
	kindAppend statemachine.Kind = iota + 1
	// kindFail returns errcode.AlreadyExists from Apply.
	kindFail
	// kindClear empties the list, which releases its entries.
	kindClear
	// kindList returns the values, read from the Raft entries and each followed by a newline.
	kindList
	// kindReadLocation returns the payload at the location in its body.
	kindReadLocation
	// kindGetTime returns Query.Time.
	kindGetTime
	// kindPanicInRead and kindPanicInComplete panic with and without the machine's lock.
	kindPanicInRead
	kindPanicInComplete
)

// listMachine is a list of values that stay in their Raft entries.
type listMachine struct {
	statemachine.Registry
	hooks     *listHooks
	locations []statemachine.PayloadLocation
}

type admitFunction func(command *statemachine.Command, valueCount int) (statemachine.Admission, error)

// listHooks is shared by all replicas of a test.
type listHooks struct {
	admit atomic.Pointer[admitFunction]
	// leaderTaskCount is the number of running RunLeader calls.
	leaderTaskCount atomic.Int64
}

func (h *listHooks) setAdmit(admit admitFunction) { h.admit.Store(&admit) }

func (h *listHooks) createService() statemachine.Service {
	return statemachine.Service{
		ID:         statemachine.ServiceCollections,
		NewMachine: func(statemachine.ShardID) statemachine.Machine { return newListMachine(h) },
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, _ statemachine.Client) {
			h.leaderTaskCount.Add(1)
			<-ctx.Done()
			h.leaderTaskCount.Add(-1)
		},
	}
}

func newListMachine(hooks *listHooks) *listMachine {
	m := &listMachine{hooks: hooks}
	for _, kind := range []statemachine.Kind{kindAppend, kindFail, kindClear} {
		m.AddCommand(kind, version.Base, m.applyCommand)
	}
	m.AddKeyType('l', version.Base, m.writeList, m.loadList)
	return m
}

func (m *listMachine) Admit(command *statemachine.Command, _ statemachine.LogStatus) (statemachine.Admission, error) {
	if admit := m.hooks.admit.Load(); admit != nil && *admit != nil {
		return (*admit)(command, len(m.locations))
	}
	return statemachine.Admission{}, nil
}

func (m *listMachine) applyCommand(command *statemachine.Command) ([]byte, error) {
	switch command.Kind {
	case kindFail:
		return nil, errcode.Errorf(errcode.AlreadyExists, "value=%s exists", command.Body)
	case kindClear:
		m.locations = nil
		return nil, nil
	}
	m.locations = append(m.locations, command.Location)
	return fmt.Append(nil, len(m.locations)), nil
}

func (m *listMachine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	locations := slices.Clip(m.locations)
	switch query.Kind {
	case kindGetTime:
		return statemachine.Reply{Body: wire.AppendUint64(nil, uint64(query.Time))}, nil
	case kindPanicInRead:
		panic("injected by the test")
	case kindPanicInComplete:
		return statemachine.Reply{Complete: func([]byte, statemachine.PayloadReader) ([]byte, error) { panic("injected by the test") }}, nil
	case kindReadLocation:
		locations = make([]statemachine.PayloadLocation, 1)
		if err := wire.Unmarshal(query.Body, &locations[0]); err != nil {
			return statemachine.Reply{}, err
		}
	}
	reply := statemachine.Reply{Complete: func(body []byte, payloads statemachine.PayloadReader) ([]byte, error) {
		for _, location := range locations {
			var err error
			if body, err = payloads.AppendPayload(body, location); err != nil {
				return nil, err
			}
			body = append(body, '\n')
		}
		return body, nil
	}}
	for _, location := range locations {
		reply.PayloadBytes += int(location.Length)
	}
	reply.IsBackground = string(query.Body) == "background"
	return reply, nil
}

func (m *listMachine) GetRetainedIndex() (statemachine.RaftIndex, bool) {
	if len(m.locations) == 0 {
		return 0, false
	}
	return m.locations[0].Index, true
}

func (*listMachine) MarkAllKeysChanged() {}

func (m *listMachine) writeList(writer statemachine.ChangeWriter) {
	writer.SetKey([]byte("list"), wire.Marshal(m.locations))
}

func (m *listMachine) loadList(_, value []byte) error { return wire.Unmarshal(value, &m.locations) }
func (m *listMachine) FinishLoad() error              { return nil }

type testCluster struct {
	*lognodetest.Cluster
	t     *testing.T
	hooks *listHooks
}

// startCluster adds the list service to options, and makes checkpoints and truncation frequent.
func startCluster(t *testing.T, options lognodetest.Options) *testCluster {
	hooks, configure := &listHooks{}, options.Configure
	options.Services = []statemachine.Service{hooks.createService()}
	options.Configure = func(config *lognode.Config) {
		config.CheckpointInterval, config.RetentionPeriod = time.Second, time.Second
		if configure != nil {
			configure(config)
		}
	}
	return &testCluster{Cluster: lognodetest.Start(t, options), t: t, hooks: hooks}
}

func getAddress(shard statemachine.ShardID, kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: shard, Service: statemachine.ServiceCollections, Kind: kind}
}

func proposeValue(client statemachine.Client, value string) (string, error) {
	result, err := client.Propose(context.Background(), getAddress(dataShard, kindAppend), []byte(value))
	return string(result), err
}

type proposalOutcome struct {
	result string
	err    error
}

func startProposal(client statemachine.Client, value string) <-chan proposalOutcome {
	outcomes := make(chan proposalOutcome, 1)
	go func() {
		result, err := proposeValue(client, value)
		outcomes <- proposalOutcome{result, err}
	}()
	return outcomes
}

func (c *testCluster) appendValue(value string) {
	c.t.Helper()
	if _, err := proposeValue(c.Client, value); err != nil {
		c.t.Fatalf("append value=%.20q: %v", value, err)
	}
}

func (c *testCluster) listValues(shard statemachine.ShardID) []string {
	c.t.Helper()
	body, err := c.Client.Read(context.Background(), getAddress(shard, kindList), nil)
	if err != nil {
		c.t.Fatalf("list shard=%d: %v", shard, err)
	}
	return strings.Fields(string(body))
}

func (c *testCluster) checkValues(expected ...string) {
	c.t.Helper()
	if values := c.listValues(dataShard); !slices.Equal(values, expected) {
		c.t.Fatalf("values=%.20q, expected %.20q", values, expected)
	}
}

func (c *testCluster) readShardTime() time.Duration {
	c.t.Helper()
	body, err := c.Client.Read(context.Background(), getAddress(dataShard, kindGetTime), nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return time.Duration(binary.LittleEndian.Uint64(body))
}

func checkCode(t *testing.T, err error, expected errcode.Code) {
	t.Helper()
	if errcode.GetCode(err) != expected {
		t.Fatalf("error=%v has code=%d, expected %d", err, errcode.GetCode(err), expected)
	}
}

// writeLoad appends distinct values to every data shard, from one sequential writer each.
type writeLoad struct {
	cluster    *testCluster
	isStopped  atomic.Bool
	goroutines sync.WaitGroup
	writers    []loadWriter
}

type loadWriter struct {
	// acknowledged and unknown hold values in the order of their requests.
	acknowledged, unknown []string
	rejectionCount        int
	maxLatency            time.Duration
}

func (c *testCluster) startLoad() *writeLoad {
	load := &writeLoad{cluster: c, writers: make([]loadWriter, c.Client.GetShardCount())}
	client := c.NewClient("load")
	for index := range load.writers {
		writer, address := &load.writers[index], getAddress(statemachine.ShardID(index+1), kindAppend)
		load.goroutines.Go(func() {
			for sequence := 0; !load.isStopped.Load(); sequence++ {
				value, startTime := fmt.Sprintf("%06d", sequence), time.Now()
				_, err := client.Propose(context.Background(), address, []byte(value))
				writer.maxLatency = max(writer.maxLatency, time.Since(startTime))
				switch errcode.GetCode(err) {
				case errcode.OK:
					writer.acknowledged = append(writer.acknowledged, value)
				case errcode.UnknownOutcome:
					writer.unknown = append(writer.unknown, value)
				default:
					writer.rejectionCount++
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	c.t.Cleanup(load.stopWriters)
	return load
}

func (l *writeLoad) stopWriters() {
	l.isStopped.Store(true)
	l.goroutines.Wait()
}

// checkHistory stops the load. Each shard must hold the acknowledged values and perhaps some unknown
// ones, each once and in the order of the requests.
func (l *writeLoad) checkHistory() {
	t := l.cluster.t
	t.Helper()
	l.stopWriters()
	for index, writer := range l.writers {
		values := l.cluster.listValues(statemachine.ShardID(index + 1))
		if !slices.IsSorted(values) || len(slices.Compact(slices.Clone(values))) != len(values) {
			t.Errorf("shard=%d has reordered or repeated values: %v", index+1, values)
		}
		values = slices.DeleteFunc(values, func(value string) bool { return slices.Contains(writer.unknown, value) })
		if len(values) == 0 || !slices.Equal(values, writer.acknowledged) {
			t.Errorf("shard=%d has values=%v, expected %v", index+1, values, writer.acknowledged)
		}
	}
}

// checkAvailability also requires that no write failed or took longer than maxLatency of virtual time.
func (l *writeLoad) checkAvailability(maxLatency time.Duration) {
	t := l.cluster.t
	t.Helper()
	l.checkHistory()
	for index, writer := range l.writers {
		t.Logf("shard=%d write_count=%d max_latency=%s", index+1, len(writer.acknowledged), writer.maxLatency)
		if len(writer.unknown) > 0 || writer.rejectionCount > 0 || writer.maxLatency > maxLatency {
			t.Errorf("shard=%d has unknown=%v, rejection_count=%d, max_latency=%s", index+1, writer.unknown, writer.rejectionCount, writer.maxLatency)
		}
	}
}
