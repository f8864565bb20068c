package gateway

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// getAppendOverhead returns the spare capacity with which appendBatch does not copy the request's batch.
func (e *exchange) getAppendOverhead() int {
	if e.writeKey == nil {
		return shardproto.GetAppendOverhead(e.reference)
	}
	return shardproto.GetAppendOverhead(e.reference) + shardproto.KeySuffixBytes
}

// appendBatch logs batch and the request's key. Without either it only checks that the collection exists.
func (g *Gateway) appendBatch(ctx context.Context, e *exchange, batch []byte) (err error) {
	switch {
	case len(batch) > 0:
		_, err = g.appendRecords(ctx, e, batch, shardclient.AppendOptions{Key: e.writeKey})
	case e.writeKey != nil:
		err = g.config.Shards.StoreKey(ctx, e.reference, e.writeKey)
	default:
		_, err = g.describeCollection(ctx, e.reference)
	}
	return err
}

func (g *Gateway) createTarget(e *exchange) mutation.Target {
	return mutation.Target{Collection: e.reference, Key: e.writeKey, Append: func(
		ctx context.Context, _ collection.Reference, batch []byte, options shardclient.AppendOptions,
	) (collection.OffsetRange, error) {
		return g.appendRecords(ctx, e, batch, options)
	}}
}

// appendRecords logs a batch of the request, after the checks that its shard requires.
func (g *Gateway) appendRecords(
	ctx context.Context, e *exchange, batch []byte, options shardclient.AppendOptions,
) (offsets collection.OffsetRange, err error) {
	if e.parser.HasFalseExpiry() {
		if err := g.requirePermanentRecords(ctx, e.reference); err != nil {
			return offsets, err
		}
	}
	if e.parser.HasExpiryKey() {
		if batch, err = activateExpiry(ctx, batch, record.TTL{}); err != nil {
			return offsets, err
		}
	}
	// Each check starts from the unchecked batch, because a default expiry time must not pass as an explicit one.
	uncheckedBatch := batch
	// A shard requires no check of an update, but the effect of a null expiry time depends on the TTL.
	header, _, _ := record.ReadBatch(batch)
	for needsCheck := e.parser.HasNullExpiry() && header.Operation == record.OperationUpdate; ; needsCheck = true {
		if needsCheck {
			if batch, err = g.checkBatch(ctx, e, uncheckedBatch); err != nil {
				return offsets, err
			}
			options.IsChecked = true
		}
		write := g.config.Queries.BeginWrite(e.reference, batch)
		if offsets, err = g.config.Shards.AppendWithOptions(ctx, e.reference, batch, options); err == nil {
			g.config.Queries.FinishWrite(write, offsets)
			e.writtenRecordCount += uint64(offsets.End - offsets.Start)
		}
		if errcode.GetCode(err) != errcode.CheckRequired {
			return offsets, err
		}
	}
}

// checkBatch makes the shardproto.WriteChecks of the collection, and returns the batch with its TTL applied, and without
// expired records.
func (g *Gateway) checkBatch(ctx context.Context, e *exchange, batch []byte) ([]byte, error) {
	checks, err := g.config.Shards.PrepareCheckedAppend(ctx, e.reference)
	checkTime := time.Now()
	if err == nil && checks.HasOversizedMetadata {
		err = g.checkMergedSizes(ctx, e.reference, batch)
	}
	if err == nil {
		batch, err = replaceExpiredRecords(ctx, batch, checks.ExpiredSeconds)
	}
	if err != nil || !checks.HasTTL {
		return batch, err
	}
	entry, err := g.config.Catalog.GetCollectionByID(ctx, e.owner, e.reference.Database, e.reference.ID)
	ttlSeconds := payload.FindTTL(entry.Metadata)
	if err != nil || ttlSeconds == 0 {
		return batch, err
	}
	var ttl record.TTL
	if e.parser.HasNullExpiry() {
		// Until that version is active, a null value only removes the time.
		err := g.requirePermanentRecords(ctx, e.reference)
		if ttl.MakesNullPermanent = err == nil; err != nil && errcode.GetCode(err) != errcode.VersionNotActive {
			return nil, err
		}
	}
	if header, _, _ := record.ReadBatch(batch); header.Operation == record.OperationUpdate {
		return activateExpiry(ctx, batch, ttl)
	}
	if checks.UnixSeconds == 0 {
		return nil, errcode.Errorf(errcode.Unavailable,
			"cannot apply %s: the log nodes' machines have restarted, and the object store has not confirmed their clocks", catalog.TTLKey)
	}
	startSeconds := math.Ceil((checks.UnixSeconds+time.Since(checkTime).Seconds())*1000) / 1000
	ttl.DefaultTime = record.AppendFloatValue(nil, startSeconds+ttlSeconds)
	return activateExpiry(ctx, batch, ttl)
}

func (g *Gateway) requirePermanentRecords(ctx context.Context, reference collection.Reference) error {
	return g.config.Shards.RequireVersion(ctx, reference, version.ScaleOut, "the value false of "+record.ExpiresAtKey)
}

// activateExpiry is record.ActivateExpiry as a metered step.
func activateExpiry(ctx context.Context, batch []byte, ttl record.TTL) ([]byte, error) {
	return rewriteBatch(ctx, batch, func() ([]byte, error) { return record.ActivateExpiry(batch, ttl) })
}

// replaceExpiredRecords is record.ReplaceExpiredRecords as a metered step. It returns batch if its first expiry is later.
func replaceExpiredRecords(ctx context.Context, batch []byte, unixSeconds float64) ([]byte, error) {
	header, _, err := record.ReadBatch(batch)
	if err != nil || header.FirstExpiry == 0 || float64(header.FirstExpiry) > unixSeconds {
		return batch, err
	}
	return rewriteBatch(ctx, batch, func() ([]byte, error) { return record.ReplaceExpiredRecords(batch, unixSeconds) })
}

// rewriteBatch charges the request for createCopy, which copies batch.
func rewriteBatch(ctx context.Context, batch []byte, createCopy func() ([]byte, error)) (copied []byte, err error) {
	if err := overload.GetRequest(ctx).ReserveMemory(ctx, len(batch)); err != nil {
		return nil, err
	}
	stepErr := overload.RunStep(ctx, time.Duration(len(batch)), func() { copied, err = createCopy() })
	return copied, cmp.Or(stepErr, err)
}
