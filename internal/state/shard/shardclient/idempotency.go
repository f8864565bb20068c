package shardclient

import (
	"context"
	"crypto/rand"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// RequireVersion is version.CheckActive for the shard of reference.
func (c *Client) RequireVersion(
	ctx context.Context, reference collection.Reference, required version.Version, feature string,
) error {
	return c.versions.RequireVersion(ctx, c.log, c.SelectShard(reference.ID), required, feature)
}

func (c *Client) sendKeyRequest(
	ctx context.Context, send statemachine.ReadFunc, kind statemachine.Kind, request shardproto.KeyRequest,
) (shardproto.KeyStatus, error) {
	return callControlOnOwner[shardproto.KeyStatus](ctx, c, send, request.Reference.ID, kind, request)
}

// GetKeyStatus is a linearizable read of an idempotency key and of its issue time.
func (c *Client) GetKeyStatus(
	ctx context.Context, reference collection.Reference, key *shardproto.WriteKey,
) (shardproto.KeyStatus, error) {
	request := shardproto.KeyRequest{Reference: reference, Key: *key}
	return c.sendKeyRequest(ctx, c.log.Read, shardproto.ReadKeyStatus, request)
}

// ConfirmKeyStatus is GetKeyStatus for an answer that acknowledges the key's write. Only the result of a command has a
// receipt and waits for a commit record, so a command without effect follows the write in its shard's log. The last
// read shows that no rollback or move has come between them.
func (c *Client) ConfirmKeyStatus(
	ctx context.Context, reference collection.Reference, key *shardproto.WriteKey,
) (shardproto.KeyStatus, error) {
	readConfirmed := func(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
		noOperation := statemachine.Address{Shard: address.Shard, Service: address.Service, Kind: shardproto.CommandNoOperation}
		if _, err := c.log.Propose(ctx, noOperation, nil); err != nil {
			return nil, err
		}
		return c.log.Read(ctx, address, body)
	}
	if status, err := c.GetKeyStatus(ctx, reference, key); err != nil || !status.IsStored {
		return status, err
	}
	return c.sendKeyRequest(ctx, readConfirmed, shardproto.ReadKeyStatus, shardproto.KeyRequest{Reference: reference, Key: *key})
}

// StoreKey stores the key of a write that changes no record.
func (c *Client) StoreKey(ctx context.Context, reference collection.Reference, key *shardproto.WriteKey) error {
	request := shardproto.KeyRequest{Reference: reference, Key: *key}
	_, err := c.sendKeyRequest(ctx, c.log.Propose, shardproto.CommandStoreKey, request)
	return err
}

// CancelKey stores a key as canceled unless it is stored, and returns its status.
func (c *Client) CancelKey(
	ctx context.Context, reference collection.Reference, hash shardproto.KeyHash,
) (shardproto.KeyStatus, error) {
	request := shardproto.KeyRequest{Reference: reference, Key: shardproto.WriteKey{Hash: hash}, IsCancellation: true}
	return c.sendKeyRequest(ctx, c.log.Propose, shardproto.CommandStoreKey, request)
}

// CreateIssueTime returns an issue time that is valid for the whole retention of a key. It stores an unused key.
func (c *Client) CreateIssueTime(ctx context.Context, reference collection.Reference) (shardproto.IssueTime, error) {
	status, err := c.CancelKey(ctx, reference, shardproto.HashKey(reference.ID, []byte(rand.Text())))
	return status.IssueTime, err
}
