package expiry

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// findPostponed returns the collection of request if that describes its head, and is later than its NextExpiry.
func (t *Table) findPostponed(request *shardproto.Postponement) (*registry.Collection, error) {
	c, err := t.registry.RequireCollection(request.Reference)
	if err != nil {
		return nil, err
	}
	if next := c.Stored.NextExpiry; c.Stored.HeadOffset != request.Head.Offset || next.SelectEarlier(request.NextExpiry) == request.NextExpiry {
		return nil, errcode.Errorf(errcode.Conflict,
			"postpone expiry: collection_id=%s has head_offset=%d and next_expiry=%d, request=%+v", c.ID, c.Stored.HeadOffset, next, request)
	}
	return c, nil
}

// AdmitPostponement also refuses a head from before a rollback. Apply cannot, because replicas know different fingerprints.
func (t *Table) AdmitPostponement(body []byte) error {
	var request shardproto.Postponement
	if err := shardproto.DecodeRequest(body, &request); err != nil {
		return err
	}
	c, err := t.findPostponed(&request)
	if err != nil {
		return err
	}
	if isConfirmed, _ := c.CheckMark(request.Head); !isConfirmed {
		return errcode.Errorf(errcode.Conflict, "postpone expiry: collection_id=%s cannot confirm head=%+v", c.ID, request.Head)
	}
	return nil
}

func (t *Table) postponeExpiry(request shardproto.Postponement, _ statemachine.Time) (shardproto.Empty, error) {
	c, err := t.findPostponed(&request)
	if err == nil {
		t.setNextExpiry(c, request.NextExpiry)
	}
	return shardproto.Empty{}, err
}
