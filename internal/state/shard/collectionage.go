package shard

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func (r *registry) recordCreationTime(id collection.ID) {
	if uuid.UUID(id).Version() == 4 {
		r.version4CreationTime = time.Now()
	}
}

func (r *registry) getMinVersion4Age(empty, *statemachine.Query) (time.Duration, error) {
	return time.Since(r.version4CreationTime), nil
}

// GetMinVersion4Age returns a lower bound for the age of every collection with an ID of version 4 in a shard.
func (c *Client) GetMinVersion4Age(ctx context.Context, shardID statemachine.ShardID) (time.Duration, error) {
	age, err := callControl[time.Duration](ctx, c.log.Read, shardID, readMinVersion4Age, empty{})
	if errcode.GetCode(err) == errcode.InvalidArgument { // The leader runs a release without this read.
		return 0, nil
	}
	return age, err
}

// GetIDSuffix returns the last eight bytes of id. In a UUID of version 4, they have 62 random bits and are never 0.
func GetIDSuffix(id collection.ID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

// maxVisitedIDCount bounds the time for which readVersion4Page holds the machine's lock, and its reply at 36 KiB.
const maxVisitedIDCount = 4096

type version4Page struct {
	Suffixes []uint64
	// NextID starts the next page. It is zero in the last page.
	NextID collection.ID
}

func (r *registry) scanVersion4IDs(startID collection.ID, _ *statemachine.Query) (page version4Page, _ error) {
	visitedCount := 0
	r.collections.ordered.AscendGreaterOrEqual(startID, func(id collection.ID) bool {
		if visitedCount++; visitedCount > maxVisitedIDCount {
			page.NextID = id
			return false
		}
		if uuid.UUID(id).Version() == 4 {
			page.Suffixes = append(page.Suffixes, GetIDSuffix(id))
		}
		return true
	})
	return page, nil
}

// ListVersion4Suffixes returns GetIDSuffix of each collection ID of version 4 in a shard.
// A leader of an earlier release returns errcode.InvalidArgument.
func (c *Client) ListVersion4Suffixes(ctx context.Context, shardID statemachine.ShardID) (suffixes []uint64, _ error) {
	var startID collection.ID
	for {
		page, err := callControl[version4Page](ctx, c.log.Read, shardID, readVersion4Page, startID)
		if err != nil {
			return nil, err
		}
		if suffixes, startID = append(suffixes, page.Suffixes...), page.NextID; startID == (collection.ID{}) {
			return suffixes, nil
		}
	}
}
