package tenant

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// publicationPollInterval follows a failure. A change starts a publication at once.
	publicationPollInterval = time.Second
	// revocationWaitInterval is the interval at which a client asks whether the leader has read or stored the list.
	revocationWaitInterval = 20 * time.Millisecond
	// listTimeout bounds one read of the list with its upload, so that a stalled connection is replaced.
	listTimeout = statemachine.RequestTimeout
)

// revocationPublisher runs steps 2 and 3 of revocations.go while its node leads the system shard.
type revocationPublisher struct {
	RevocationConfig
	demand chan struct{}
}

// RevocationConfig holds the dependencies of a RevocationList. Its functions get the leader's client.
type RevocationConfig struct {
	GetStore func(statemachine.Client) ListStore
	Logger   *slog.Logger
}

// AddRevocationList returns service, a result of NewService, with a RevocationList.
func AddRevocationList(service statemachine.Service, config RevocationConfig) statemachine.Service {
	publisher, extended := &revocationPublisher{RevocationConfig: config, demand: make(chan struct{}, 1)}, service
	extended.NewMachine = func(shardID statemachine.ShardID) statemachine.Machine {
		m, _ := service.NewMachine(shardID).(*machine)
		m.publisher = publisher
		return m
	}
	extended.RunLeader = func(ctx context.Context, shardID statemachine.ShardID, client statemachine.Client) {
		var publications sync.WaitGroup
		publications.Go(func() { publisher.runPublications(ctx, client) })
		service.RunLeader(ctx, shardID, client)
		publications.Wait()
	}
	return extended
}

func (p *revocationPublisher) requestPublication() {
	select {
	case p.demand <- struct{}{}:
	default:
	}
}

func (p *revocationPublisher) runPublications(ctx context.Context, client statemachine.Client) {
	warning := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		work, readErr := readMessage[revocationWork](ctx, client.ReadBulkHint, readRevocationWork, request{})
		var err error
		if readErr == nil && (work.NeedsCheck || len(work.Statuses) > 0) {
			if err = p.synchronizeList(ctx, client); err == nil {
				continue
			}
		}
		if err != nil && ctx.Err() == nil {
			warning.Do(func() {
				p.Logger.Warn("reading or storing the list of revoked API keys failed; retrying", "refuses_keys", work.NeedsCheck, "error", err)
			})
		}
		select {
		case <-ctx.Done():
		case <-p.demand:
		case <-time.After(publicationPollInterval):
		}
	}
}

// synchronizeList reads the machine after the list, so that a deposed leader cannot replace a later status.
func (p *revocationPublisher) synchronizeList(ctx context.Context, client statemachine.Client) error {
	earlier, err := readMessage[revocationWork](ctx, client.ReadBulk, readRevocationWork, request{})
	if err != nil {
		return err
	}
	storeContext, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	list, err := ReadRevocationList(storeContext, p.GetStore(client))
	if ctx.Err() != nil { // The end of the leadership is no failure of the store.
		return ctx.Err()
	} else if err != nil {
		if earlier.NeedsCheck && !earlier.IsListUnreachable && errcode.GetCode(err) != errcode.Corruption {
			// Later leaders of this restart term then need not wait for a timeout of their own.
			failure := request{RestartTerm: earlier.RestartTerm, IsStoreUnreachable: true}
			_, _ = client.Propose(ctx, getAddress(commandApplyRevocations), wire.Marshal(failure)) // The next attempt repeats it.
		}
		return err
	}
	if earlier.NeedsCheck {
		return applyList(ctx, client, list, &earlier)
	}
	work, err := readMessage[revocationWork](ctx, client.ReadBulk, readRevocationWork, request{})
	if err != nil || len(work.Statuses) == 0 {
		return err
	}
	list.origin = &listOrigin{RestartTerm: work.RestartTerm, Version: work.Version}
	if err := list.storeChanges(storeContext, p.GetStore(client), work.Statuses); err != nil {
		return err
	}
	finish := request{RestartTerm: work.RestartTerm, ListID: list.id, Version: work.Version}
	_, err = client.Propose(ctx, getAddress(commandFinishRevocations), wire.Marshal(finish))
	return err
}

// applyList takes a list that was read after work, and so after the restart. The command has only the statuses of the
// machine's keys and tenants, because the list has every key that was ever revoked.
func applyList(ctx context.Context, client statemachine.Client, list *RevocationList, work *revocationWork) error {
	arguments := request{RestartTerm: work.RestartTerm, ListID: list.id, Statuses: accessStatuses{}, ListOrigin: list.origin}
	arguments.DeletedAt, arguments.Seed = time.Now().Unix(), uuid.New()
	if list.id != work.ListID {
		ids, err := readMessage[[]subjectID](ctx, client.ReadBulk, readSubjectIDs, request{})
		if err != nil {
			return err
		}
		for _, id := range ids {
			if status, isListed := list.statuses[id]; isListed {
				arguments.Statuses[id] = status
			}
		}
	}
	_, err := client.Propose(ctx, getAddress(commandApplyRevocations), wire.Marshal(arguments))
	return err
}

func readMessage[Message any](ctx context.Context, read statemachine.ReadFunc, kind statemachine.Kind, arguments request) (message Message, _ error) {
	body, err := read(ctx, getAddress(kind), wire.Marshal(arguments))
	if err == nil {
		err = wire.Unmarshal(body, &message)
	}
	return message, err
}

// proposeAccessChange is proposeAndRefresh with ConfirmAccessChange.
func (c *Client) proposeAccessChange(ctx context.Context, kind statemachine.Kind, arguments request) ([]byte, error) {
	result, err := c.proposeAndRefresh(ctx, kind, arguments)
	if err = c.ConfirmAccessChange(ctx, err); err != nil {
		return nil, err
	}
	return result, nil
}

// ConfirmAccessChange returns err, the outcome of a change. If that is nil, it first waits until the RevocationList has the
// change. So it does for errcode.NotFound, which may answer the repetition of a revocation or a deletion.
func (c *Client) ConfirmAccessChange(ctx context.Context, err error) error {
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return err
	}
	if waitErr := c.waitForRevocationList(ctx); waitErr != nil {
		return errcode.Errorf(errcode.UnknownOutcome,
			"the change is in effect, but a rollback or a restore could undo it until the object store has it; repeat the request: %v", waitErr)
	}
	return err
}

func (c *Client) waitForRevocationList(ctx context.Context) error {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	var err error
	for maxVersion := uint64(math.MaxUint64); err == nil; {
		var pendingVersion uint64
		if pendingVersion, err = readMessage[uint64](ctx, c.config.Client.Read, readPendingVersion, request{Version: maxVersion}); err == nil {
			if maxVersion = pendingVersion; pendingVersion == 0 {
				return nil
			}
			clock.SleepFor(ctx, revocationWaitInterval)
		}
		if ctx.Err() != nil && maxVersion != math.MaxUint64 {
			return errcode.Errorf(errcode.Unavailable, "the system shard's leader has not stored version=%d in the object %s", maxVersion, RevocationListKey)
		}
	}
	return err
}
