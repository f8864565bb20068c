package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// Keyed increments are replayed while their collections move between the same shards, several times per age of a key.
// A former owner then still has keys that have expired in the source.
var _ = registerOperation(operation{
	name: "keyed-increment", percent: 7, effects: []string{"applied increment"}, counters: []string{"refused increment", "replayed increment"},
	adjustScenario: func(s *scenario, _ *rand.Rand) {
		// A slot returns to a shard after statemachine.RequestTimeout at the earliest.
		const keyAge = 3 * statemachine.RequestTimeout
		s.ShardCount, s.Policy.PurgeAge, s.Policy.IdempotencyAge = 2, backupPurgeAge, keyAge
		s.timing, s.QuietPeriod = timing{12 * time.Second, time.Second, time.Second}, 2*keyAge // Few moves end during faults.
	},
	start: startIncrements,
})

func startIncrements(c *cluster, random *rand.Rand) workload {
	const clientCount, moveInterval = 3, 500 * time.Millisecond
	var clients []*incrementingClient
	for index := range clientCount {
		clients = append(clients, c.createIncrementingClient(deriveRandom(random), fmt.Sprint("counter-", index)))
	}
	c.waitUntil(c.announceMoves)
	compareCounters := func() (err error) {
		for _, client := range clients {
			if client.pendingWrite != nil {
				client.sendIncrement()
			}
			if err = errors.Join(err, client.compareCounter()); client.pendingWrite != nil {
				err = errors.Join(err, fmt.Errorf("an increment of path=%s has no outcome", client.path))
			}
		}
		return err
	}
	return workload{
		sendRequests: func(ctx context.Context) {
			var tasks sync.WaitGroup
			defer tasks.Wait()
			for _, client := range clients {
				tasks.Go(func() { client.sendRequests(ctx) })
			}
			for clock.SleepFor(ctx, drawDuration(random, moveInterval)) {
				id := collection.ID(uuid.MustParse(pickValue(random, clients...).getCollectionID()))
				c.orderMove(ctx, random, id)
			}
		},
		settle: func() error { return errors.Join(compareCounters(), c.announceMoves()) }, audit: compareCounters,
		returnToPoint: func(recoveryPoint) error {
			for _, client := range clients {
				client.minCounter = 0 // The replays of its lost increments must still have no effect.
			}
			return nil
		},
	}
}

// incrementingClient is the only writer of a counter, so an increment that is applied twice or after its 412 shows.
type incrementingClient struct {
	*modelClient
	// The counter is in this range. An attempt without an answer may precede a 412.
	minCounter, maxCounter int
	// issueTimes is in the order of issue, and has none that got 412.
	issueTimes []string
	// pendingWrite has not had 2xx or 412 yet, unlike settledWrites.
	pendingWrite      *keyedWrite
	hasUnknownAttempt bool
	settledWrites     []*keyedWrite
	// refusedWrite is the latest one whose first attempt got 412.
	refusedWrite *keyedWrite
}

func (c *cluster) createIncrementingClient(random *rand.Rand, name string) *incrementingClient {
	client := &incrementingClient{modelClient: c.createModelClient(random, name, 0)}
	body := jsonObject{"ids": []string{"counter"}, "embeddings": [][]int{{1}}, "metadatas": []jsonObject{{"counter": 0}}}
	c.waitUntil(func() error { return client.sendRequest(http.MethodPost, "add", body, nil) })
	return client
}

func (i *incrementingClient) sendRequests(ctx context.Context) {
	for clock.SleepFor(ctx, drawDuration(i.random, i.cluster.ThinkTime)) {
		i.sendRepeatedKey()
		if i.sendIncrement(); len(i.settledWrites) > 0 {
			i.replayWrite(pickValue(i.random, i.settledWrites[max(0, len(i.settledWrites)-8):]...))
		}
		if i.refusedWrite != nil {
			i.replayWrite(i.refusedWrite)
		}
		_ = i.compareCounter() // Requests may fail during faults.
	}
}

// sendRepeatedKey uses a key again, also just after its expiry. It leaves the counter unchanged.
func (i *incrementingClient) sendRepeatedKey() {
	write := &keyedWrite{key: fmt.Sprint("repeated-", i.random.IntN(2)), issueTime: i.issueTime}
	if write.issueTime == "" {
		return
	}
	status, err := i.sendWithKey(write, "upsert", jsonObject{"ids": []string{"other"}, "embeddings": [][]int{{1}}}, nil)
	if status != http.StatusPreconditionFailed {
		_ = i.classifyError(status, err)
	}
}

func (i *incrementingClient) sendPatch(write *keyedWrite) (int, error) {
	return i.sendWithKey(write, "patch", jsonObject{"ids": []string{"counter"}, "increment": jsonObject{"counter": 1}}, nil)
}

// sendIncrement repeats pendingWrite, or starts one with the oldest issue time that may be valid.
func (i *incrementingClient) sendIncrement() {
	if i.pendingWrite == nil {
		if i.issueTime = ""; !i.ensureIssueTime() {
			return
		}
		i.issueTimes = append(i.issueTimes, i.issueTime)
		i.pendingWrite = &keyedWrite{key: fmt.Sprint("increment-", len(i.settledWrites)), issueTime: i.issueTimes[0]}
		i.hasUnknownAttempt = false
		i.maxCounter++
	}
	write := i.pendingWrite
	switch status, err := i.sendPatch(write); {
	case err == nil:
		i.minCounter++
		i.cluster.counters.addCount("applied increment", 1)
	case status != http.StatusPreconditionFailed:
		i.hasUnknownAttempt = true
		_ = i.classifyError(status, err)
		return
	default:
		if i.issueTimes = i.issueTimes[1:]; !i.hasUnknownAttempt {
			i.maxCounter--
			i.refusedWrite = write
			i.cluster.counters.addCount("refused increment", 1)
		}
	}
	i.pendingWrite, i.settledWrites = nil, append(i.settledWrites, write)
}

// replayWrite must have no effect, which compareCounter checks.
func (i *incrementingClient) replayWrite(write *keyedWrite) {
	if status, err := i.sendPatch(write); status == http.StatusPreconditionFailed || i.classifyError(status, err) == nil {
		i.cluster.counters.addCount("replayed increment", 1)
	}
}

func (i *incrementingClient) compareCounter() error {
	var answer struct{ Metadatas []struct{ Counter int } }
	if err := i.sendRequest(http.MethodPost, "get", jsonObject{"ids": []string{"counter"}}, &answer); err != nil {
		return err
	}
	if len(answer.Metadatas) != 1 || answer.Metadatas[0].Counter < i.minCounter || answer.Metadatas[0].Counter > i.maxCounter {
		i.cluster.reportViolation("path=%s has metadatas=%+v, expected a counter from %d to %d", i.path, answer.Metadatas, i.minCounter, i.maxCounter)
	} else if i.pendingWrite == nil {
		i.minCounter, i.maxCounter = answer.Metadatas[0].Counter, answer.Metadatas[0].Counter
	}
	return nil
}
