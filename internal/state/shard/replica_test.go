package shard

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

type storedKeys map[string][]byte

func (keys storedKeys) SetKey(key, value []byte) { keys[string(key)] = bytes.Clone(value) }

func (keys storedKeys) DeleteKey(key []byte) { delete(keys, string(key)) }

func loadMachine(config Config, keys storedKeys) (*Machine, error) {
	config.ApplyDefaults()
	m := newMachine(1, &config, newMetrics(nil))
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if err := m.LoadKey([]byte(key), keys[key]); err != nil {
			return nil, err
		}
	}
	return m, m.FinishLoad()
}

func formatResult(result []byte, err error) string { return fmt.Sprintf("%x %v", result, err) }

// commandRecorder is a machine that records what it applies.
type commandRecorder struct {
	*Machine
	commands []statemachine.Command
	results  []string
}

func (r *commandRecorder) Apply(command *statemachine.Command) ([]byte, error) {
	recorded := *command
	recorded.Body = bytes.Clone(command.Body)
	result, err := r.Machine.Apply(command)
	r.commands, r.results = append(r.commands, recorded), append(r.results, formatResult(result, err))
	return result, err
}

// recordRandomHistory interleaves writes, deletions and jobs that commit, fail or expire in any order.
func recordRandomHistory(t *testing.T, seed uint64, stepCount int) *commandRecorder {
	config := Config{FlushAge: time.Second, DeletionDelay: time.Second, PurgeAge: time.Minute, MaxBacklogRecords: 500, PartitionRows: 500, LargeBytes: 20_000}
	leader, _ := loadMachine(config, nil)
	recorder, service := &commandRecorder{Machine: leader}, NewService(config)
	service.NewMachine = func(statemachine.ShardID) statemachine.Machine { return recorder }
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(1, service)
		defer cluster.Close()
		f := &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}
		random := rand.New(rand.NewPCG(seed, 0))
		var jobs []*shardclient.Job
		var issueTime shardproto.IssueTime
		for step := range stepCount {
			number := 1 + step/200 + random.IntN(6)
			spec := makeSpec(number, fmt.Sprint("tenant-", number/3))
			// Errors are part of the history: the replica must return the same ones.
			switch draw := random.IntN(1000); {
			case draw < 350:
				_ = f.client.CreateCollection(f.Context(), spec)
				_ = f.tryAppend(spec.Reference, record.OperationUpsert, 1+random.IntN(1<<random.IntN(7)))
				if step%5 == 0 {
					issueTime, _ = f.client.CreateIssueTime(f.Context(), spec.Reference)
				}
				_ = f.appendWithKey(spec.Reference, fmt.Sprint(step%16), issueTime)
			case draw < 700:
				if job := f.acquireJob(shardproto.JobClass(random.IntN(int(shardproto.ClassCount)))); job != nil {
					jobs = append(jobs, job)
				}
			case draw < 900 && len(jobs) > 0:
				index := random.IntN(len(jobs))
				if draw < 715 {
					f.expectCode(f.client.RevokeJob(f.Context(), jobs[index]), errcode.OK)
				}
				if _, err := f.client.CommitJob(f.Context(), jobs[index], simulateOutput(jobs[index])); errcode.GetCode(err) != errcode.Overloaded {
					jobs = slices.Delete(jobs, index, index+1)
				}
			case draw < 996:
				time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			case draw < 999:
				f.expectCode(f.client.DeleteCollection(f.Context(), spec.Reference.ID), errcode.OK)
			default:
				f.expectCode(f.client.DeleteDatabase(f.Context(), spec.DatabaseID), errcode.OK)
			}
		}
	})
	return recorder
}

// A replica with another policy, which restarts from its checkpoint at random, computes the same results and keys.
func TestReplicasAgreeDespiteConfigAndRestarts(t *testing.T) {
	for seed := range uint64(10) {
		leader := recordRandomHistory(t, seed, 3000)
		leaderKeys, replicaKeys := storedKeys{}, storedKeys{}
		leader.WriteChanges(leaderKeys)
		random := rand.New(rand.NewPCG(seed, 1))
		replica, err := loadMachine(Config{}, nil)
		for index := range leader.commands {
			if random.IntN(20) == 0 {
				replica.WriteChanges(replicaKeys)
				if random.IntN(2) == 0 {
					if err := statemachinetest.CheckAllKeys(replica, replicaKeys); err != nil {
						t.Fatalf("seed=%d: %v", seed, err)
					}
					replica, err = loadMachine(Config{CompactionRate: random.IntN(2)}, replicaKeys)
				}
			}
			if err != nil {
				t.Fatalf("seed=%d: %v", seed, err)
			}
			if result := formatResult(replica.Apply(&leader.commands[index])); result != leader.results[index] {
				t.Fatalf("seed=%d, command_index=%d: result=%s, expected %s", seed, index, result, leader.results[index])
			}
		}
		replica.WriteChanges(replicaKeys)
		if !maps.EqualFunc(leaderKeys, replicaKeys, bytes.Equal) {
			t.Fatalf("seed=%d: the replica's %d keys differ from the leader's %d", seed, len(replicaKeys), len(leaderKeys))
		}
		for number := range 10 {
			name := fmt.Sprint("tenant-", number)
			usage, expected := requireResult(replica.registry.GetUsage(name, nil)), requireResult(leader.registry.GetUsage(name, nil))
			if usage.Usage != expected.Usage || !slices.Equal(usage.IncarnationCounts, expected.IncarnationCounts) {
				t.Fatalf("seed=%d, tenant=%s: usage=%+v, expected %+v", seed, name, usage, expected)
			}
		}
		for _, c := range leader.registry.ListCollections() {
			tenant, expected := replica.registry.FindCollection(c.ID).GetDatabase().Tenant, c.GetDatabase().Tenant
			if tenant.LogBytes != expected.LogBytes {
				t.Fatalf("seed=%d, tenant=%s: log_bytes=%d, expected %d", seed, tenant.Name, tenant.LogBytes, expected.LogBytes)
			}
		}
	}
}

// buildSampleMachine returns a machine with segments, a tail, a running job and a queued deletion, and the commands that made it.
func buildSampleMachine() (*Machine, []statemachine.Command) {
	m, _ := loadMachine(Config{}, nil)
	driver := &machineDriver{Machine: m, isRecording: true}
	for number := 1; number <= 3; number++ {
		driver.createCollection(number, "a")
	}
	for round := range 4 {
		for number := 1; number <= 3; number++ {
			driver.appendBatch(makeSpec(number, "a").Reference, makeBatch(record.OperationAdd, 2, 2))
		}
		driver.now += statemachine.Time(time.Minute)
		if job := driver.acquireJob(shardproto.ClassFlush); round == 0 {
			driver.applyCommand(shardproto.CommandRevokeJob, wire.Marshal(job.Epoch))
		} else if round < 3 {
			driver.commitJob(job)
		}
	}
	return m, driver.commands
}

func FuzzApply(f *testing.F) {
	_, commands := buildSampleMachine()
	for _, command := range commands {
		f.Add(uint8(command.Kind), command.Body)
	}
	for _, batchLength := range []byte{1, 2} {
		header := append(wire.AppendUint64(shardproto.AppendReference(nil, makeSpec(1, "a").Reference), 7), 0, byte(record.OperationAdd))
		f.Add(uint8(shardproto.CommandAppendChunk), append(header, 1, 0, 0, 0, 2, 0, 0, 0, batchLength, 0, 0, 0, 0, 0, 0, 0, 'x'))
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		m, _ := buildSampleMachine()
		keys := storedKeys{}
		m.WriteChanges(keys)
		before := maps.Clone(keys)
		_, _ = m.Read(&statemachine.Query{Kind: statemachine.Kind(kind), Body: body, Time: statemachine.Time(time.Hour)})
		if statemachine.CheckCommand(m, statemachine.Kind(kind), version.Binary) != nil {
			return
		}
		_, err := m.Apply(&statemachine.Command{
			Kind: statemachine.Kind(kind), Body: body, Time: statemachine.Time(time.Hour), Location: statemachine.PayloadLocation{Index: 1000},
		})
		if err := m.CheckInvariants(); err != nil {
			t.Fatal(err)
		}
		if m.WriteChanges(keys); err != nil && !maps.EqualFunc(before, keys, bytes.Equal) {
			t.Fatalf("a command failed with error=%v, but changed the state", err)
		}
		if _, err := loadMachine(Config{}, keys); err != nil {
			t.Fatalf("the checkpoint does not load: %v", err)
		}
	})
}

func FuzzLoadKey(f *testing.F) {
	m, _ := buildSampleMachine()
	keys := storedKeys{}
	m.WriteChanges(keys)
	for key, value := range keys {
		f.Add(key, value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		changed := maps.Clone(keys)
		changed[key] = value
		if _, err := loadMachine(Config{}, changed); err != nil {
			if coded, _ := errors.AsType[*errcode.Error](err); coded == nil || coded.Code != errcode.Corruption && coded.Code != errcode.NewerFormat {
				t.Fatalf("error=%v, expected Corruption or NewerFormat", err)
			}
		}
	})
}

func FuzzDecodeTail(f *testing.F) {
	m, _ := buildSampleMachine()
	request := append(shardproto.AppendReference(nil, makeSpec(1, "a").Reference), 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
	reply, err := m.Read(&statemachine.Query{Kind: shardproto.ReadTail, Body: request})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(reply.Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if tail, err := shardproto.DecodeTail(body); err == nil && !bytes.HasSuffix(body, tail.Batches) {
			t.Fatalf("batches=%x are not the end of the reply", tail.Batches)
		}
	})
}
