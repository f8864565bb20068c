package shard

import (
	"context"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func (r *registry) recordCreationTime(id collection.ID) {
	if uuid.UUID(id).Version() == 4 {
		r.version4CreationTime = time.Now()
	}
}

func (r *registry) getMinVersion4Age(empty, *statemachine.Query) (time.Duration, error) {
	return time.Since(r.version4CreationTime), nil
}

// GetMinVersion4Age returns a lower bound for the age of every collection with an ID of version 4 in the shard of id.
func (c *Client) GetMinVersion4Age(ctx context.Context, id collection.ID) (time.Duration, error) {
	age, err := callControl[time.Duration](ctx, c.log.Read, c.SelectShard(id), readMinVersion4Age, empty{})
	if errcode.GetCode(err) == errcode.InvalidArgument { // The leader runs a release without this read.
		return 0, nil
	}
	return age, err
}
