// Package tenantrestore copies one tenant, or one collection, from a backup into a running cluster.
// journal/decisions/tenant-restore.md has the alternatives.
//
// Invariants:
//  1. Every step can be repeated, and the cluster holds all progress. So the same command resumes a restore, on any machine.
//  2. Records are added, in their insertion order, only to a staging collection. The restored collection is a fork of
//     that. So it appears complete, and no delayed write of a killed or paused restore reaches it.
//  3. A restore changes and deletes only its own staging collections and its marker database.
//  4. The destination's clock decides which records have expired.
//  5. A collection counts as restored only with evidence of its fork (publication.go), and never because its name exists.
package tenantrestore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/retry"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/transfer"
)

const (
	// temporaryPrefix starts the names of staging collections and marker databases.
	temporaryPrefix = "logvec-restore-"
	// collectionConcurrency bounds the collections that are copied at once, each with its segments in TMPDIR.
	collectionConcurrency = 8
)

var retryBackoff = retry.Backoff{Initial: 50 * time.Millisecond, Max: 2 * time.Second}

// Request describes a restore.
type Request struct {
	Source    objectstore.Store
	Manifest  *backup.Manifest
	Selection backup.Selection
	// TargetTenant and TargetCollection are empty for their defaults.
	TargetTenant, TargetCollection string
	DamagePolicy                   backup.DamagePolicy
	// RetryTimeout bounds the retries of one step.
	RetryTimeout time.Duration
	// ReportProgress counts the position in stored bytes of the backup. Its calls do not overlap.
	ReportProgress transfer.Progress
	// ReportRetry is called concurrently.
	ReportRetry func(cause error, delay time.Duration)
}

// Result describes a complete restore.
type Result struct {
	// TargetCollection is empty for a whole tenant.
	TargetTenant, TargetCollection string
	CollectionCount                int
	// RecordCount excludes the records that an earlier run has copied, and includes expired ones.
	RecordCount int64
	Omitted     []verify.Damage
}

type restorer struct {
	*Request
	log     statemachine.Client
	tenants *tenant.Client
	names   *catalog.Client
	shards  *shardclient.Client
	image   *backup.TenantImage
	// owner is the target tenant.
	owner *tenant.Tenant
	// claimFence is the condition for the creation of the marker.
	claimFence *catalog.Fence

	mutex                sync.Mutex // guards the fields below
	result               Result
	position, totalBytes int64
}

// Restore runs request against the cluster of log. After an error, the same request resumes it.
func Restore(ctx context.Context, log statemachine.Client, request Request) (Result, error) {
	r := &restorer{Request: &request, log: log, names: catalog.NewClient(log), shards: shardclient.NewClient(log)}
	r.tenants = tenant.NewClient(tenant.Config{Client: log})
	defer r.tenants.Close()
	if err := r.selectTargetNames(); err != nil {
		return r.result, err
	}
	if err := r.retrySourceRead(ctx, func() (err error) {
		r.image, err = backup.LoadTenantImage(ctx, r.Source, r.Manifest, r.Selection)
		return err
	}); err != nil {
		return r.result, err
	}
	defer r.image.Close()
	if err := r.requireClusterVersion(ctx); err != nil {
		return r.result, err
	}
	if err := r.prepareTarget(ctx); err != nil {
		return r.result, err
	}
	if err := r.restoreCollections(ctx); err != nil {
		return r.result, err
	}
	return r.result, r.finishTarget(ctx)
}

func (r *restorer) isWholeTenant() bool { return r.Selection.Collection == "" }

func (r *restorer) restoreCollections(ctx context.Context) error {
	var copies []*collectionCopy
	for _, source := range r.image.Collections {
		copies, r.totalBytes = append(copies, r.newCollectionCopy(source)), r.totalBytes+source.GetStoredBytes()
	}
	err := r.runCopyStep(ctx, copies, (*collectionCopy).restoreCollection)
	if err != nil || !r.isWholeTenant() {
		return err
	}
	copies = slices.DeleteFunc(copies, func(finished *collectionCopy) bool { return finished.isOmitted })
	return r.runCopyStep(ctx, copies, func(finished *collectionCopy, ctx context.Context) error {
		return r.callCluster(ctx, errcode.OK, finished.confirmPublication)
	})
}

// runCopyStep continues after errcode.AlreadyExists, so that the repetition of the command has only those collections left.
func (r *restorer) runCopyStep(ctx context.Context, copies []*collectionCopy, runStep func(*collectionCopy, context.Context) error) error {
	steps, stepContext := errgroup.WithContext(ctx)
	steps.SetLimit(collectionConcurrency)
	failedCopies, nameErrors := make([]*collectionCopy, len(copies)), make([]error, len(copies))
	for index, started := range copies {
		steps.Go(func() error {
			if stepContext.Err() != nil {
				return context.Cause(stepContext)
			}
			err := runStep(started, stepContext)
			if err != nil {
				failedCopies[index], err = started, fmt.Errorf("collection %q of database %q: %w", started.source.Name, started.source.DatabaseName, err)
			}
			if errcode.GetCode(err) == errcode.AlreadyExists {
				nameErrors[index], err = err, nil
			}
			return err
		})
	}
	err := steps.Wait()
	// After another run has finished the tenant, no run resumes the copies that the first error has canceled.
	if errcode.GetCode(err) == errcode.NotFound && errors.Is(r.callCluster(ctx, errcode.OK, r.checkMarker), errMarkerDeleted) {
		for _, failed := range failedCopies {
			if failed != nil {
				err = errors.Join(err, failed.deleteStaging(ctx))
			}
		}
	}
	return errors.Join(err, errors.Join(nameErrors...))
}

func (r *restorer) addProgress(recordCount int, sizeBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.RecordCount, r.position = r.result.RecordCount+int64(recordCount), r.position+sizeBytes
	r.ReportProgress(r.result.RecordCount, r.position, r.totalBytes)
}

// addOutcome counts source as restored if damage is nil, and otherwise as omitted.
func (r *restorer) addOutcome(source *backup.CollectionImage, damage error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if damage == nil {
		r.result.CollectionCount++
		return
	}
	reference := collection.Reference{Tenant: r.Selection.Tenant, Database: source.DatabaseName, ID: source.ID}
	r.result.Omitted = append(r.result.Omitted, verify.Damage{
		Collection: shardproto.CollectionSpec{Reference: reference}, CollectionName: source.Name, Err: damage,
	})
}

// formatTemporaryName returns a name that only runs with the same backup and the same subject compute.
func (r *restorer) formatTemporaryName(subject ...string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", r.Manifest.StartTime.UnixNano(), r.Selection.Tenant, subject))
	return fmt.Sprintf("%s%d-%x", temporaryPrefix, r.Manifest.ID, digest[:8])
}

// retryOperation repeats operation, which must be idempotent, while its error may be temporary.
func (r *restorer) retryOperation(ctx context.Context, operation func() error) error {
	deadline := time.Now().Add(r.RetryTimeout)
	for attemptIndex := 0; ; attemptIndex++ {
		err := operation()
		switch errcode.GetCode(err) {
		case errcode.Overloaded, errcode.Unavailable, errcode.UnknownOutcome, errcode.Fenced, errcode.Moved:
		default:
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("still failing after --retry-timeout=%s: %w", r.RetryTimeout, err)
		}
		delay := retryBackoff.GetDelay(attemptIndex)
		if r.ReportRetry(err, delay); !clock.SleepFor(ctx, delay) {
			return context.Cause(ctx)
		}
	}
}

// callCluster is retryOperation with the timeout of a request for each attempt. It treats ignoredCode as success.
func (r *restorer) callCluster(ctx context.Context, ignoredCode errcode.Code, call func(context.Context) error) error {
	return r.retryOperation(ctx, func() error {
		attemptContext, cancel := statemachine.LimitDeadline(ctx)
		defer cancel()
		switch err := call(attemptContext); {
		case errcode.GetCode(err) == ignoredCode:
			return nil
		case errcode.GetCode(err) == errcode.Internal && attemptContext.Err() != nil:
			return errcode.Errorf(errcode.UnknownOutcome, "%v", err)
		default:
			return err
		}
	})
}

// retrySourceRead is retryOperation for a read of the backup. The end of its retention is not reported as damage.
func (r *restorer) retrySourceRead(ctx context.Context, read func() error) error {
	err := r.retryOperation(ctx, read)
	if verify.IsDamage(err) {
		if err := backup.CheckRetained(ctx, r.Source, r.Manifest.ID); err != nil {
			return errcode.Errorf(errcode.Expired, "%v", err)
		}
	}
	return err
}
