// Package statemachinetest runs services in memory, on one replica and without Raft, for unit tests.
package statemachinetest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Cluster is a statemachine.Client whose shards are in this process.
type Cluster struct {
	isPacingAfterProposal atomic.Bool
	nextCommitDelay       atomic.Int64

	services   []statemachine.Service
	shards     []*shardState
	startTime  time.Time
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex       sync.Mutex // guards interceptor
	interceptor Interceptor
}

// Interceptor wraps every request, to delay it, fail it or lose its reply. It calls execute to run the request.
type Interceptor func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error)

type storedKeys map[string][]byte

func (keys storedKeys) SetKey(key, value []byte) { keys[string(key)] = bytes.Clone(value) }
func (keys storedKeys) DeleteKey(key []byte)     { delete(keys, string(key)) }

type shardState struct {
	mutex       sync.RWMutex // guards the fields below and the machines
	machines    map[statemachine.ServiceID]statemachine.Machine
	checkpoints map[statemachine.ServiceID]storedKeys
	// entries holds the Raft entries from log.FirstIndex on.
	entries [][]byte
	log     statemachine.LogStatus
}

// NewCluster starts the services, including their RunLeader tasks, on the system shard and shardCount data shards.
// Every shard has version.Binary.
func NewCluster(shardCount int, services ...statemachine.Service) *Cluster {
	return NewClusterAtVersion(version.Binary, shardCount, services...)
}

// NewClusterAtVersion is NewCluster with every shard at initial. statemachine.RaiseVersion raises one shard.
func NewClusterAtVersion(initial version.Version, shardCount int, services ...statemachine.Service) *Cluster {
	disks := make([]Disk, shardCount+1)
	for index := range disks {
		disks[index] = Disk{log: statemachine.LogStatus{FirstIndex: 1}, startTime: time.Now()}
	}
	return startCluster(initial, disks, services)
}

func startCluster(initial version.Version, disks []Disk, services []statemachine.Service) *Cluster {
	newMachine := func(statemachine.ShardID) statemachine.Machine { return statemachine.NewVersionMachine(version.Binary) }
	services = append(slices.Clone(services),
		statemachine.Service{ID: statemachine.ServiceVersion, NewMachine: newMachine},
		statemachine.Service{ID: statemachine.ServiceVersion, NewMachine: newMachine, IsSystem: true})
	ctx, cancel := context.WithCancel(context.Background())
	cluster := &Cluster{services: services, startTime: disks[0].startTime, cancel: cancel}
	for _, disk := range disks {
		cluster.shards = append(cluster.shards, &shardState{
			machines:    map[statemachine.ServiceID]statemachine.Machine{},
			checkpoints: cloneCheckpoints(disk.checkpoints),
			entries:     slices.Clone(disk.entries), log: disk.log,
		})
	}
	cluster.Restart()
	if initial > version.Base {
		cluster.RaiseVersion(initial)
	}
	cluster.visitServices(func(shardID statemachine.ShardID, _ *shardState, service statemachine.Service) {
		if service.RunLeader != nil {
			cluster.goroutines.Go(func() { service.RunLeader(ctx, shardID, cluster) })
		}
	})
	return cluster
}

// RaiseVersion raises every shard to target, without a log entry.
func (c *Cluster) RaiseVersion(target version.Version) {
	if target == version.Base {
		return // That version has no key.
	}
	for _, shard := range c.shards {
		shard.mutex.Lock()
		key, value := []byte(statemachine.VersionKey), wire.Marshal(max(target, shard.getVersionLocked()))
		shard.checkpoints[statemachine.ServiceVersion].SetKey(key, value)
		err := shard.machines[statemachine.ServiceVersion].LoadKey(key, value)
		shard.mutex.Unlock()
		if err != nil {
			panic(fmt.Sprintf("raise to version=%d: %v", target, err))
		}
	}
}

func (s *shardState) getVersionLocked() version.Version {
	return s.machines[statemachine.ServiceVersion].(*statemachine.VersionMachine).GetVersion()
}

// Close stops the RunLeader tasks.
func (c *Cluster) Close() {
	c.cancel()
	c.goroutines.Wait()
}

func (c *Cluster) visitServices(visit func(statemachine.ShardID, *shardState, statemachine.Service)) {
	for index, shard := range c.shards {
		for _, service := range c.services {
			if shardID := statemachine.ShardID(index); service.IsSystem == (shardID == statemachine.SystemShard) {
				func() {
					shard.mutex.Lock()
					defer shard.mutex.Unlock() // Otherwise Close would wait forever after a panic.
					visit(shardID, shard, service)
				}()
			}
		}
	}
}

// Restart checkpoints every machine and replaces it with one loaded from all its stored keys. It panics if loading fails.
func (c *Cluster) Restart() {
	c.visitServices(func(shardID statemachine.ShardID, shard *shardState, service statemachine.Service) {
		if previous := shard.machines[service.ID]; previous != nil {
			statemachine.WriteCheckedChanges(previous, shard.getVersionLocked(), shard.checkpoints[service.ID])
			if err := CheckAllKeys(previous, shard.checkpoints[service.ID]); err != nil {
				panic(fmt.Sprintf("check keys of service=%d: %v", service.ID, err))
			}
		} else if shard.checkpoints[service.ID] == nil {
			shard.checkpoints[service.ID] = storedKeys{}
		}
		keys, machine := shard.checkpoints[service.ID], service.NewMachine(shardID)
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			value := bytes.Clone(keys[key])
			if err := machine.LoadKey([]byte(key), value); err != nil {
				panic(fmt.Sprintf("load key=%q of service=%d: %v", key, service.ID, err))
			}
			clear(value)
		}
		if err := machine.FinishLoad(); err != nil {
			panic(fmt.Sprintf("finish loading service=%d: %v", service.ID, err))
		}
		shard.machines[service.ID] = machine
	})
}

// Truncate drops every entry that no machine retains.
func (c *Cluster) Truncate() {
	for _, shard := range c.shards {
		shard.mutex.Lock()
		firstIndex := shard.getNextIndexLocked()
		for _, machine := range shard.machines {
			if retainer, ok := machine.(statemachine.Retainer); ok {
				if index, isRetained := retainer.GetRetainedIndex(); isRetained {
					firstIndex = min(firstIndex, index)
				}
			}
		}
		shard.entries = slices.Clone(shard.entries[firstIndex-shard.log.FirstIndex:])
		shard.log.FirstIndex = firstIndex
		shard.mutex.Unlock()
	}
}

// SetDiskPressure reports diskUsage to the machines and, if shouldReclaim, asks them to release every present entry.
func (c *Cluster) SetDiskPressure(diskUsage float64, shouldReclaim bool) {
	for _, shard := range c.shards {
		shard.mutex.Lock()
		shard.log.DiskUsage, shard.log.ReclaimIndex = diskUsage, 0
		if shouldReclaim {
			shard.log.ReclaimIndex = shard.getNextIndexLocked()
		}
		shard.mutex.Unlock()
	}
}

// SetWALBudget reports statemachine.LogStatus.BudgetBytes to the machines.
func (c *Cluster) SetWALBudget(budgetBytes int64) {
	for _, shard := range c.shards {
		shard.mutex.Lock()
		shard.log.BudgetBytes = budgetBytes
		shard.mutex.Unlock()
	}
}

// SetRollback reports statemachine.LogStatus.HasRollback to the machines.
func (c *Cluster) SetRollback(hasRollback bool) {
	for _, shard := range c.shards {
		shard.mutex.Lock()
		shard.log.HasRollback = hasRollback
		shard.mutex.Unlock()
	}
}

// GetEntryCount returns the number of entries that are not truncated, over all shards.
func (c *Cluster) GetEntryCount() int {
	entryCount := 0
	for _, shard := range c.shards {
		shard.mutex.RLock()
		entryCount += len(shard.entries)
		shard.mutex.RUnlock()
	}
	return entryCount
}

// MovePacingAfterProposal makes each paced command spend its delay after its last Admission.ExtendDelay, like a command
// whose commit is slow.
func (c *Cluster) MovePacingAfterProposal() { c.isPacingAfterProposal.Store(true) }

// DelayNextCommit makes the next admitted command wait for delay before its Apply.
func (c *Cluster) DelayNextCommit(delay time.Duration) { c.nextCommitDelay.Store(int64(delay)) }

// SetInterceptor installs interceptor, or removes it if nil.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptor = interceptor
}

// GetInterceptor returns the installed interceptor, or nil.
func (c *Cluster) GetInterceptor() Interceptor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.interceptor
}

func (c *Cluster) interceptRequest(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, errcode.Errorf(errcode.Unavailable, "shard=%d: %v", address.Shard, err)
	}
	interceptor := c.GetInterceptor()
	if interceptor == nil {
		return execute()
	}
	return interceptor(ctx, address, isCommand, execute)
}

func (c *Cluster) getTime() statemachine.Time { return statemachine.Time(time.Since(c.startTime)) }

// GetShardCount implements statemachine.Client.
func (c *Cluster) GetShardCount() int { return len(c.shards) - 1 }

// Propose implements statemachine.Client.
func (c *Cluster) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.interceptRequest(ctx, address, true, func() ([]byte, error) {
		if address.OrderKey != 0 {
			if err := statemachine.CheckCaller(ctx); err != nil {
				return nil, err
			}
		}
		// The copy is cleared afterwards, so that a machine that retains Command.Body fails its tests.
		command := statemachine.Command{Kind: address.Kind, Body: bytes.Clone(body), ArrivalTime: c.getTime()}
		defer clear(command.Body)
		release, err := c.admitCommand(ctx, address, &command)
		if release != nil {
			defer release()
		}
		if err != nil {
			return nil, err
		}
		time.Sleep(time.Duration(c.nextCommitDelay.Swap(0)))
		shard := c.shards[address.Shard]
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		command.Time, command.Version = c.getTime(), shard.getVersionLocked()
		command.ArrivalTime = 0
		command.Location = statemachine.PayloadLocation{Index: shard.getNextIndexLocked(), Length: uint32(len(command.Body))}
		shard.entries = append(shard.entries, bytes.Clone(command.Body))
		result, err := shard.machines[address.Service].Apply(&command)
		statemachine.RequireValidChange(shard.machines[address.Service], address.Service, &command)
		return bytes.Clone(result), err
	})
}

func (c *Cluster) admitCommand(ctx context.Context, address statemachine.Address, command *statemachine.Command) (func(), error) {
	ctx, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	for shard := c.shards[address.Shard]; ; {
		var admission statemachine.Admission
		shard.mutex.RLock()
		command.Time, command.Version = c.getTime(), shard.getVersionLocked()
		err := statemachine.CheckCommand(shard.machines[address.Service], command.Kind, command.Version)
		if admitter, ok := shard.machines[address.Service].(statemachine.Admitter); ok && err == nil {
			admission, err = admitter.Admit(command, shard.log)
		}
		shard.mutex.RUnlock()
		extendDelay := func() time.Duration {
			if admission.ExtendDelay == nil {
				return 0
			}
			shard.mutex.RLock()
			defer shard.mutex.RUnlock()
			return admission.ExtendDelay(c.getTime())
		}
		if admission.ExtendDelay != nil && c.isPacingAfterProposal.Load() && extendDelay() == 0 {
			admission.ExtendDelay = nil
		}
		for delay := admission.Delay; err == nil && delay > 0; {
			select {
			case <-time.After(delay):
				delay = extendDelay()
			case <-ctx.Done():
				err = &errcode.Error{Code: errcode.Overloaded, Message: "command was not admitted before its deadline", RetryAfter: time.Second}
			}
		}
		if err != nil || !admission.Retry {
			return admission.Release, err
		}
	}
}

// Read implements statemachine.Client.
func (c *Cluster) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.interceptRequest(ctx, address, false, func() ([]byte, error) {
		shard := c.shards[address.Shard]
		shard.mutex.RLock()
		reply, err := shard.machines[address.Service].Read(&statemachine.Query{
			Kind: address.Kind, Body: body, Time: c.getTime(), Version: shard.getVersionLocked(), Log: shard.log,
		})
		shard.mutex.RUnlock()
		if err == nil && reply.Await != nil {
			reply.Body = reply.Await(ctx)
		}
		if err != nil || reply.Complete == nil {
			return bytes.Clone(reply.Body), err
		}
		return reply.Complete(reply.Body, shard)
	})
}

// ReadBulk implements statemachine.Client.
func (c *Cluster) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.Read(ctx, address, body)
}

// ReadBulkHint implements statemachine.Client.
func (c *Cluster) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.ReadHint(ctx, address, body)
}

// ReadHint implements statemachine.Client.
func (c *Cluster) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.Read(ctx, address, body)
}

func (s *shardState) getNextIndexLocked() statemachine.RaftIndex {
	return s.log.FirstIndex + statemachine.RaftIndex(len(s.entries))
}

func (s *shardState) AppendPayload(destination []byte, location statemachine.PayloadLocation) ([]byte, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if location.Index < s.log.FirstIndex {
		return nil, errcode.Errorf(errcode.Truncated, "index=%d is below first_index=%d", location.Index, s.log.FirstIndex)
	}
	return append(destination, s.entries[location.Index-s.log.FirstIndex][location.Position:][:location.Length]...), nil
}

// ReadClocks implements statemachine.ClockReader for one voter with a correct clock.
func (c *Cluster) ReadClocks(context.Context, statemachine.ShardID) ([]statemachine.ClockReading, int) {
	unixTime := time.Duration(time.Now().UnixNano())
	return []statemachine.ClockReading{{Earliest: unixTime, Latest: unixTime, Trust: statemachine.ClockSettled}}, 1
}
