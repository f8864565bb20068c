// Package staging keeps the bodies of large commands off the links of their shard's leader.
//
// A client first stages a body in the memory of every replica, and then proposes it by reference. The Raft entry holds
// the whole body as usual, but the message that carries it to a follower omits the bytes that the follower has. The
// follower restores the message before Raft sees it. See journal/measurements/bulk-load-links.md.
//
// Invariant: a message arrives with exactly the bytes that were sent, or is lost. Raft repeats a lost one, and a
// body is omitted at most once per follower, so the repetition is complete.
package staging

import (
	"hash/crc32"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxStagedBytes holds the delayed writes of two collections at their backlog limit.
	maxStagedBytes = 128 << 20
	// retention ends with the deadline of a command.
	retention = statemachine.RequestTimeout
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Body is a staged command body. It is immutable.
type Body struct {
	Data []byte
	id   logproto.RequestID
	// Each replica computes checksum from its own copy.
	checksum uint32
	expiry   *time.Timer
}

// Store holds the bodies that a node has received. The zero value is ready, and safe for concurrent use.
type Store struct {
	mutex     sync.Mutex // guards the fields below
	bodies    map[logproto.RequestID]*Body
	sizeBytes int
}

// AddBody retains data until TakeBody, or for retention. It returns errcode.Overloaded at maxStagedBytes.
func (s *Store) AddBody(id logproto.RequestID, data []byte) error {
	body := &Body{Data: data, id: id, checksum: crc32.Checksum(data, checksumTable)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bodies[id] != nil {
		return nil
	}
	if s.sizeBytes+len(data) > maxStagedBytes {
		return errcode.Errorf(errcode.Overloaded, "stage body of %d bytes: staged_bytes=%d, limit=%d", len(data), s.sizeBytes, maxStagedBytes)
	}
	if s.bodies == nil {
		s.bodies = map[logproto.RequestID]*Body{}
	}
	body.expiry = time.AfterFunc(retention, func() { s.TakeBody(id) })
	s.bodies[id] = body
	s.sizeBytes += len(data)
	return nil
}

// TakeBody removes and returns the body of id, or returns nil.
func (s *Store) TakeBody(id logproto.RequestID) *Body {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	body := s.bodies[id]
	if body != nil {
		body.expiry.Stop()
		delete(s.bodies, id)
		s.sizeBytes -= len(body.Data)
	}
	return body
}

// GetSizeBytes returns the size of the retained bodies.
func (s *Store) GetSizeBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sizeBytes
}
