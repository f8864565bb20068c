package staging

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// An elided message is a uvarint count, that many references, and the bytes of the message without the referenced bodies.
//
//	reference: uvarint  number of those bytes since the previous reference
//	           16 bytes request ID
//	           uint32   CRC-32C of the body

// Elider removes staged bodies from a leader's messages. The zero value is ready, and safe for concurrent use.
type Elider struct {
	mutex sync.Mutex // guards the fields below
	// bodies is ordered by age. The oldest are dropped above maxStagedBytes, and then sent in full.
	bodies    []*loggedBody
	sizeBytes int
}

// loggedBody is a body that some followers hold, and whose entry they have not been sent.
type loggedBody struct {
	*Body
	entryPosition int
	holders       []string
}

// AddBody records that body starts at entryPosition of a Raft entry, and that the rpc targets holders have staged it.
// It takes ownership of holders.
func (e *Elider) AddBody(body *Body, entryPosition int, holders []string) {
	if len(holders) == 0 {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.bodies = append(e.bodies, &loggedBody{body, entryPosition, holders})
	for e.sizeBytes += len(body.Data); e.sizeBytes > maxStagedBytes; {
		e.removeBodyLocked(e.bodies[0].id)
	}
	id := body.id // The timer must not retain body.
	time.AfterFunc(retention, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.removeBodyLocked(id)
	})
}

func (e *Elider) removeBodyLocked(id logproto.RequestID) {
	if index := slices.IndexFunc(e.bodies, func(body *loggedBody) bool { return body.id == id }); index >= 0 {
		e.sizeBytes -= len(e.bodies[index].Data)
		e.bodies = slices.Delete(e.bodies, index, index+1)
	}
}

// ElideMessage returns the parts of an elided message for target, or nil if target holds no body of the message.
// It finds a body only in a part that starts with its entry. The result aliases parts.
func (e *Elider) ElideMessage(target string, parts [][]byte) [][]byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	elided := [][]byte{nil, nil} // for the count and the references
	referenceCount, literalBytes := 0, 0
	for _, part := range parts {
		position := 0
		for body := e.takeMatchLocked(target, part, position); body != nil; body = e.takeMatchLocked(target, part, position) {
			elided = append(elided, part[position:body.entryPosition])
			elided[1] = wire.AppendUvarint(elided[1], uint64(literalBytes+body.entryPosition-position))
			elided[1] = wire.AppendUint32(append(elided[1], body.id[:]...), body.checksum)
			referenceCount, literalBytes, position = referenceCount+1, 0, body.entryPosition+len(body.Data)
		}
		elided, literalBytes = append(elided, part[position:]), literalBytes+len(part)-position
	}
	if referenceCount == 0 {
		return nil
	}
	elided[0] = wire.AppendUvarint(nil, uint64(referenceCount))
	return elided
}

// takeMatchLocked returns the oldest body of target that entry has at minPosition or later, and removes target from its holders.
func (e *Elider) takeMatchLocked(target string, entry []byte, minPosition int) *loggedBody {
	for _, body := range e.bodies {
		holderIndex := slices.Index(body.holders, target)
		if holderIndex < 0 || body.entryPosition < minPosition || body.entryPosition > len(entry) || !bytes.HasPrefix(entry[body.entryPosition:], body.Data) {
			continue
		}
		if body.holders = slices.Delete(body.holders, holderIndex, holderIndex+1); len(body.holders) == 0 {
			e.removeBodyLocked(body.id)
		}
		return body
	}
	return nil
}

// RestoreMessage reverses Elider.ElideMessage, and removes the bodies that it uses. It returns errcode.NotFound if
// one is absent, or differs from the leader's.
func (s *Store) RestoreMessage(elided []byte) ([]byte, error) {
	reader := wire.NewReader(elided)
	references := make([]struct {
		literalBytes uint64
		body         *Body
	}, reader.ReadCount())
	var err error
	for index := range references {
		literalBytes, id, checksum := reader.ReadUvarint(), logproto.ReadRequestID(&reader), reader.ReadUint32()
		body := s.TakeBody(id)
		if body == nil || body.checksum != checksum {
			err = errcode.Errorf(errcode.NotFound, "no staged body has request_id=%x and checksum=%08x", id, checksum)
		}
		references[index].literalBytes, references[index].body = literalBytes, body
	}
	if err != nil {
		return nil, err
	}
	var parts [][]byte
	for _, reference := range references {
		parts = append(parts, reader.ReadFixed(int(min(reference.literalBytes, uint64(len(elided))))), reference.body.Data)
	}
	if reader.Err() != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "malformed elided message of %d bytes", len(elided))
	}
	return bytes.Join(append(parts, reader.PeekRemaining()), nil), nil
}
