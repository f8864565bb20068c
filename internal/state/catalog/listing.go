package catalog

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// A shard answers all reads on one goroutine, so a large read would delay the barriers of every tenant. A listing is
// therefore a series of pages, and each node sends a shard only a few large reads at once.
const (
	// maxSmallMessageBytes bounds a command or a reply on the connection that barriers use.
	maxSmallMessageBytes = 16 << 10
	listingPageBytes     = 256 << 10
	// maxListingBytes bounds a listing. A larger one is refused, never truncated.
	maxListingBytes       = 48 << 20
	pageGrowthFactor      = 4
	elementOverheadBytes  = 40
	binEntryOverheadBytes = 100
	maxLargeReadCount     = 8
	// A page that fails with less than minPageTimeout left does not show that the shard is unavailable.
	minPageTimeout = time.Second
	// replyCopyCount counts a reply and its decoded form, which has more bytes per element.
	replyCopyCount = 3
	// maxPageBytesPerEncodedByte bounds what an element counts toward MaxReplyBytes, with its overhead, by its encoded size.
	maxPageBytesPerEncodedByte = 2
	// listedCreationTimeout bounds a page's wait for unfinished creations, which a shard with full disks cannot commit.
	listedCreationTimeout = time.Second
)

// SetScheduler makes large requests take turns by tenant. It precedes the first request for a collection or a listing.
func (c *Client) SetScheduler(scheduler *overload.Scheduler) {
	c.largeRequests = scheduler.NewLimiterSet(overload.LimiterConfig{
		// The memory that each waiter has reserved bounds the queue.
		Name: "large catalog requests", Capacity: maxLargeReadCount, MaxQueueLength: math.MaxInt32, QueueTimeout: statemachine.RequestTimeout / 2,
	})
}

func newListingTooLargeError(elementCount int) error {
	return errcode.Errorf(errcode.TooLarge, "the listing exceeds %d bytes; use offset and a limit below %d", maxListingBytes, elementCount)
}

// ListDatabases returns a range of a tenant's databases in name order. A negative limit means all.
func (c *Client) ListDatabases(ctx context.Context, owner *tenant.Tenant, offset, limit int) (databases []Database, _ error) {
	pages := newListing(newRequest(owner, ""), offset, limit)
	for {
		result, err := c.sendLargeRead(ctx, readDatabasePage, &pages.next)
		if err != nil {
			return nil, err
		}
		if pages.restartAfterChange(&result) {
			databases = nil
			continue
		}
		for _, listed := range result.Databases {
			if err := pages.addElement(listed.Name, 0); err != nil {
				return nil, err
			}
		}
		if databases = append(databases, result.Databases...); !result.IsIncomplete {
			return databases, nil
		}
	}
}

// ListCollections returns a range of a database's collections in name order. A negative limit means all.
func (c *Client) ListCollections(ctx context.Context, owner *tenant.Tenant, database string, offset, limit int) (collections []Collection, _ error) {
	pages := newListing(newRequest(owner, database), offset, limit)
	for isRepeated := false; ; {
		pageTime := time.Now()
		result, err := c.sendLargeRead(ctx, readCollectionPage, &pages.next)
		if err == nil && pages.restartAfterChange(&result) {
			collections = nil
			continue
		}
		if err == nil {
			var needsRepetition bool
			if needsRepetition, err = c.describePage(ctx, &pages, &result, isRepeated); needsRepetition && err == nil {
				isRepeated = true
				continue
			}
		}
		isRepeated = false
		if deadline, hasDeadline := ctx.Deadline(); err != nil && len(collections) > 0 && hasDeadline && deadline.Sub(pageTime) < minPageTimeout {
			return nil, errcode.Errorf(errcode.Overloaded,
				"the listing reached its deadline after collection_count=%d; use a limit, or send fewer listings at once", len(collections))
		}
		if err != nil {
			return nil, err
		}
		for _, listed := range result.Collections {
			if err := pages.addElement(listed.Name, len(listed.Metadata)+len(listed.Configuration)); err != nil {
				return nil, err
			}
		}
		if collections = append(collections, result.Collections...); !result.IsIncomplete {
			return collections, nil
		}
	}
}

// describePage is completeCollections, except that a collection stays in the page if its creation cannot be finished now.
// The catalog has committed it, so it is counted and its name is in use. See ConfirmAbsence. It describes each collection once,
// so that only a new one can be missing from a repeated page.
//
// A repetition omits the collections that were deleted before their descriptions. Beside continual deletions that might
// never end, so a repeated page needs another one only if the dimension of such a collection is unknown.
func (c *Client) describePage(ctx context.Context, pages *listing, page *reply, isRepeated bool) (needsRepetition bool, _ error) {
	undescribed := *page
	undescribed.Collections = slices.DeleteFunc(slices.Clone(page.Collections), func(listed Collection) bool {
		_, isDescribed := pages.dimensions[listed.ID]
		return isDescribed
	})
	missing, unknown, err := c.describeCollections(ctx, &pages.next, &undescribed)
	if needsRepetition = len(missing) > 0; needsRepetition && isRepeated {
		needsRepetition, err = c.isAnyDeleted(ctx, &pages.next, unknown)
	}
	if pages.dimensions == nil {
		pages.dimensions = make(map[collection.ID]int, len(page.Collections))
	}
	for index := range undescribed.Collections {
		pages.dimensions[undescribed.Collections[index].ID] = undescribed.Collections[index].Dimension
	}
	for index := range page.Collections {
		page.Collections[index].Dimension = pages.dimensions[page.Collections[index].ID]
	}
	if len(missing) > 0 && !pages.hasCreationFailed {
		ctx, cancel := context.WithTimeout(ctx, listedCreationTimeout)
		defer cancel()
		pages.hasCreationFailed = c.finishCreations(ctx, pages.next.Tenant, missing) != nil
	}
	return needsRepetition, err
}

// isAnyDeleted reports whether the database of selector lacks one of ids. A collection that it still has was missing
// from its data shard before its creation or after a loss, and so had no dimension.
func (c *Client) isAnyDeleted(ctx context.Context, selector *request, ids []collection.ID) (bool, error) {
	var isDeleted atomic.Bool
	var reads errgroup.Group
	reads.SetLimit(intentConcurrency)
	for _, id := range ids {
		reads.Go(func() error {
			exists, err := c.isInCatalog(ctx, selector, id)
			isDeleted.CompareAndSwap(false, !exists)
			return err
		})
	}
	err := reads.Wait()
	return isDeleted.Load(), err
}

// listing is the cursor of a series of pages.
type listing struct {
	first, next             request
	elementCount, sizeBytes int
	// versions is the OrderVersion and the ChangeVersion of the pages so far.
	versions [2]uint64
	// hasCreationFailed leaves the unfinished creations of later pages to the catalog's leader.
	hasCreationFailed bool
	// dimensions has the collections that describePage has described.
	dimensions map[collection.ID]int
}

func newListing(arguments *request, offset, limit int) listing {
	arguments.Offset, arguments.Limit, arguments.MaxReplyBytes = offset, limit, listingPageBytes
	return listing{first: *arguments, next: *arguments}
}

// restartAfterChange reports whether page is from another state than the earlier ones. The listing then starts again with
// larger pages. At last one page holds all of it, so it ends however frequent the changes are.
func (l *listing) restartAfterChange(page *reply) bool {
	versions := [2]uint64{page.OrderVersion, page.ChangeVersion}
	if l.elementCount == 0 || versions == l.versions {
		l.versions = versions
		return false
	}
	l.first.MaxReplyBytes = min(pageGrowthFactor*l.first.MaxReplyBytes, maxListingBytes)
	*l = listing{first: l.first, next: l.first, hasCreationFailed: l.hasCreationFailed, dimensions: l.dimensions}
	return true
}

func (l *listing) addElement(name string, attributeBytes int) error {
	l.next.AfterName = name
	l.next.Limit--
	l.elementCount++
	if l.sizeBytes += elementOverheadBytes + len(name) + attributeBytes; l.sizeBytes > maxListingBytes {
		return newListingTooLargeError(l.elementCount)
	}
	return nil
}

// lookUpCollection reads one collection. One with large attributes takes a second, large read.
func (c *Client) lookUpCollection(ctx context.Context, kind statemachine.Kind, arguments request) (reply, error) {
	arguments.MaxReplyBytes = maxSmallMessageBytes
	result, err := c.sendRead(ctx, kind, &arguments)
	if err == nil && result.IsIncomplete {
		arguments.MaxReplyBytes = 2*MaxAttributeBytes + maxSmallMessageBytes
		return c.sendLargeRead(ctx, kind, &arguments)
	}
	return result, err
}

// sendLargeRead reserves the reply's memory first, so that no slot waits for memory. A read that would queue must first
// get a small reply from the shard: otherwise the waiters of a failed shard would reserve all memory of the node.
// For the same reason it releases what the reply has not used, before the request waits for a data shard.
func (c *Client) sendLargeRead(ctx context.Context, kind statemachine.Kind, arguments *request) (reply, error) {
	if shardID := c.selectShard(arguments.Tenant); c.largeRequests.GetLimiter(int(shardID)).HasWaiters() {
		probe := request{Tenant: arguments.Tenant, Incarnation: arguments.Incarnation, Database: DefaultDatabaseName}
		if _, err := sendRequest(ctx, c.log.Read, shardID, readDatabase, &probe); err != nil {
			return reply{}, err
		}
	}
	admitted := overload.GetRequest(ctx)
	if err := admitted.ReserveMemory(ctx, replyCopyCount*arguments.MaxReplyBytes); err != nil {
		return reply{}, err
	}
	result, err := c.readReply(ctx, kind, arguments)
	if err != nil {
		return reply{}, err
	}
	admitted.ReleaseMemory(replyCopyCount * max(0, arguments.MaxReplyBytes-maxPageBytesPerEncodedByte*result.encodedBytes))
	return c.completeReply(ctx, arguments.Tenant, result)
}

// limitRequest calls send with capacity of the tenant's shard, unless cost is 0. send must wait for no other shard,
// whose outage would then block all tenants of this one.
func (c *Client) limitRequest(ctx context.Context, tenantName string, cost int, send func() (reply, error)) (reply, error) {
	if cost > 0 && c.largeRequests != nil {
		release, err := c.largeRequests.GetLimiter(int(c.selectShard(tenantName))).AcquireCapacity(ctx, tenantName, cost)
		if err != nil {
			return reply{}, err
		}
		defer release()
	}
	return send()
}
