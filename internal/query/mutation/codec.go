package mutation

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// EncodedToken is a ReadToken as clients see it. 0 is no token.
type EncodedToken uint64

// An encoded value is below 2^53, so that JavaScript holds it in a number, and at least encodedFlag, which no offset reaches.
// A version is encodedFlag, plus a base of versionBaseBits, plus the table.RowVersion. A token is encodedFlag, then
// tokenMACBits of its offset's MAC, then the low tokenOffsetBits of that offset, which span 16 times the default backlog limit.
const (
	encodedFlag                   = 1 << 52
	versionBaseBits               = 51
	tokenMACBits, tokenOffsetBits = 30, 22
	tokenOffsetMask               = 1<<tokenOffsetBits - 1
)

// These separate the uses of a Codec's key.
const (
	purposeVersion byte = iota
	purposeToken
	purposeCursor
)

// Codec binds the versions, read tokens and cursors that clients see to one history of one collection. Other
// collections, restored clusters and later histories use the same offsets for other writes. The zero Codec,
// of a read without these values or of an absent collection, converts nothing.
//
// Get the Codec before the read whose results it encodes. A history that starts in between then only invalidates them.
type Codec struct {
	id          collection.ID
	historyKey  shardproto.HistoryKey
	headOffset  collection.Offset
	versionBase table.RowVersion
}

// NewCodec returns the Codec of the collection id, which exists.
func NewCodec(id collection.ID, description *shardproto.Description) Codec {
	codec := Codec{id: id, historyKey: description.HistoryKey, headOffset: description.HeadOffset}
	if codec.isActive() {
		codec.versionBase = table.RowVersion(encodedFlag | codec.computeMAC(purposeVersion, 0)>>(64-versionBaseBits))
	}
	return codec
}

// ReadCodec is a linearizable read.
func (c *Coordinator) ReadCodec(ctx context.Context, reference collection.Reference) (Codec, error) {
	description, err := c.shards.DescribeCollection(ctx, reference)
	return NewCodec(reference.ID, &description), err
}

// mayHaveLeftHistory reports whether offsets that were read after historyKey may now name other writes. Call it after the
// preparation of a round. The shard refuses an append whose preparation preceded its history.
func (c *Coordinator) mayHaveLeftHistory(ctx context.Context, reference collection.Reference, historyKey shardproto.HistoryKey) bool {
	if historyKey == (shardproto.HistoryKey{}) {
		return false
	}
	current, err := c.ReadCodec(ctx, reference)
	return err != nil || current.historyKey != historyKey
}

func (c *Codec) isActive() bool { return c.historyKey != shardproto.HistoryKey{} }

func (c *Codec) computeMAC(purpose byte, offset collection.Offset) uint64 {
	mac := hmac.New(sha256.New, c.historyKey[:])
	mac.Write(binary.BigEndian.AppendUint64(append(c.id[:], purpose), uint64(offset)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// EncodeVersion keeps the order of versions, and AbsentVersion.
func (c *Codec) EncodeVersion(version table.RowVersion) table.RowVersion {
	if version == AbsentVersion {
		return AbsentVersion
	}
	return c.versionBase + version
}

// EncodeToken returns a value from which no other token follows, so a client reads no snapshot that it was not given.
func (c *Codec) EncodeToken(token ReadToken) EncodedToken {
	if !c.isActive() {
		return EncodedToken(token)
	}
	mac := c.computeMAC(purposeToken, token.GetOffset()) >> (64 - tokenMACBits)
	return EncodedToken(encodedFlag | mac<<tokenOffsetBits | uint64(token.GetOffset())&tokenOffsetMask)
}

// DecodeToken returns errcode.StaleRead unless encoded was issued for this collection and history. It returns
// errcode.InvalidArgument for a plain offset beyond the head.
func (c *Codec) DecodeToken(encoded EncodedToken) (ReadToken, error) {
	if encoded < encodedFlag {
		if err := ReadToken(encoded).CheckIssued(c.headOffset); err != nil || !c.isActive() {
			return ReadToken(encoded), err
		}
	}
	lag := (c.headOffset - collection.Offset(encoded)) & tokenOffsetMask
	if token := ReadToken(c.headOffset - lag + 1); lag <= c.headOffset && c.EncodeToken(token) == encoded {
		return token, nil
	}
	return 0, newForeignTokenError(encoded)
}

func newForeignTokenError(encoded EncodedToken) error {
	return errcode.Errorf(errcode.StaleRead,
		"read_token=%d has expired, is from another collection, or precedes an upgrade, a restore or an accepted loss", encoded)
}

// GetCursorScope returns bytes for the digest of a cursor.
func (c *Codec) GetCursorScope() []byte {
	if !c.isActive() {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, c.computeMAC(purposeCursor, 0))
}
