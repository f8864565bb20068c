package multiraft

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/clock"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

// The witness file holds the records of peers whose marker was late. It is replaced atomically. It is not part
// of the WAL, whose sequence would then keep the peers publishing, nor of a checkpoint, which can take seconds.
//
//	file = checksum:u32 witnessFile:CBOR
const (
	witnessFileName    = "witness"
	witnessFileVersion = 1
	checksumBytes      = 4
)

type witnessFile struct {
	Version int
	Peers   map[string]*witnessedPeer
}

type witnessedPeer struct {
	Seen    peerRecord
	Records map[statemachine.ShardID]witnessRecord
}

// witnessCopies is what this node stores for its peers.
type witnessCopies struct {
	peers       map[string]*witnessedPeer // guarded by the loopLock
	changeCount uint64                    // guarded by the loopLock

	fileLock          semaphore // precedes the loopLock
	storedChangeCount uint64    // guarded by the fileLock
}

type witnessRequest struct {
	Node     Node
	Identity nodeIdentity
	Records  []witnessRecord
}

// runPeerPublications sends this node's records to the other replicas while the marker is late.
func (s *session) runPeerPublications() error {
	for {
		select {
		case <-s.markerLateSignal:
		case <-s.ctx.Done():
			return nil
		}
		for s.isMarkerLate.Load() {
			s.runLocked(s.publishToPeers)
			if !clock.SleepFor(s.ctx, publishInterval) {
				return nil
			}
		}
	}
}

func (s *session) publishToPeers() {
	byPeer := map[*peer][]*publication{}
	for _, p := range s.capturePublications() {
		for _, m := range p.config.Members {
			if receiver := s.peers[m.Name]; receiver != nil && m.Name != s.config.Node.Name && !slices.Contains(byPeer[receiver], p) {
				byPeer[receiver] = append(byPeer[receiver], p)
			}
		}
	}
	for receiver, publications := range byPeer {
		node, request := Node{Name: receiver.name, Address: receiver.Address}, witnessRequest{Node: s.config.Node, Identity: s.getIdentity()}
		for _, p := range publications {
			request.Records = append(request.Records, p.record)
		}
		s.startTask(func() error {
			// The timeout bounds the calls in flight. The next publication replaces a failed one.
			ctx, cancel := context.WithTimeout(s.ctx, storeRequestTimeout)
			defer cancel()
			var disk incarnation
			if body, err := s.host.client.Call(ctx, node.Address, methodWitness, wire.Marshal(request)); err == nil && wire.Unmarshal(body, &disk) == nil {
				s.runLocked(func() {
					for _, p := range publications {
						p.recordPeerCopy(node.Name, disk)
					}
				})
			}
			return nil
		})
	}
}

// handleWitnessRequest returns this node's incarnation once it has synced the records. Like handleVerification,
// it also answers before this node is verified itself.
func (s *session) handleWitnessRequest(body []byte) ([]byte, error) {
	var request witnessRequest
	if err := wire.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	var own incarnation
	var changeCount uint64
	var err error = errHostClosed
	s.runLocked(func() {
		err = s.mergeWitnessRecords(&request)
		own, changeCount = s.incarnation, s.copies.changeCount
	})
	if err == nil {
		err = s.syncWitnessFile(changeCount)
	}
	return wire.Marshal(own), err
}

func (s *session) mergeWitnessRecords(request *witnessRequest) error {
	name, sender := request.Node.Name, s.getPeer(request.Node)
	if !sender.acceptIdentity(request.Identity) {
		return errcode.Errorf(errcode.Unavailable, "refused the witness records of node=%s: its disk is rolled back", name)
	}
	held := s.copies.peers[name]
	if held == nil {
		held = &witnessedPeer{Records: map[statemachine.ShardID]witnessRecord{}}
		s.copies.peers[name] = held
	}
	held.Seen = sender.peerRecord
	for _, record := range request.Records {
		if previous := held.Records[record.Group]; record.compareTo(&previous) > 0 {
			held.Records[record.Group] = record
			s.copies.changeCount++
		}
	}
	return nil
}

// syncWitnessFile returns once the first changeCount changes are durable. Concurrent callers share a write.
func (s *session) syncWitnessFile(changeCount uint64) error {
	s.copies.fileLock.acquire()
	defer s.copies.fileLock.release()
	if s.copies.storedChangeCount >= changeCount {
		return nil
	}
	var body []byte
	s.runLocked(func() {
		body, changeCount = wire.Marshal(witnessFile{Version: witnessFileVersion, Peers: s.copies.peers}), s.copies.changeCount
	})
	if body == nil {
		return errHostClosed
	}
	if err := replaceFile(s.config.FS, s.host.getPath(stateDirectoryName, witnessFileName), body); err != nil {
		return fmt.Errorf("write the witness file: %w", err)
	}
	s.copies.storedChangeCount = changeCount
	return nil
}

// replaceFile stores a checksum and body. It may be repeated after a failed sync, because each attempt writes a new file.
func replaceFile(fileSystem vfs.FS, path string, body []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(wire.AppendUint32(nil, wire.ComputeChecksum(body)), body...))
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(fileSystem, fileSystem.PathDir(path))
}

// decodeFile reads the CBOR body that replaceFile has stored. A missing file leaves target unchanged.
func decodeFile(fileSystem vfs.FS, path string, target any) error {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var contents []byte
	if err == nil {
		contents, err = io.ReadAll(file)
		// After a kill, the file's name may be only in the page cache.
		err = cmp.Or(err, file.Close(), syncDirectory(fileSystem, fileSystem.PathDir(path)))
	}
	if err != nil {
		return fmt.Errorf("read path=%q: %w", path, err)
	}
	if len(contents) < checksumBytes || binary.LittleEndian.Uint32(contents) != wire.ComputeChecksum(contents[checksumBytes:]) {
		return errcode.Errorf(errcode.Corruption, "file path=%q has a wrong checksum", path)
	}
	return wire.Unmarshal(contents[checksumBytes:], target)
}

// loadWitnessFile runs after the checkpoint's peers are loaded, and may know later sequences.
func (s *session) loadWitnessFile() error {
	stored := witnessFile{Version: witnessFileVersion, Peers: s.copies.peers}
	if err := decodeFile(s.config.FS, s.host.getPath(stateDirectoryName, witnessFileName), &stored); err != nil {
		return err
	}
	if stored.Version != witnessFileVersion {
		return fmt.Errorf("witness file has format version=%d, expected %d", stored.Version, witnessFileVersion)
	}
	s.copies.peers = stored.Peers
	for name, held := range stored.Peers {
		p := s.getPeer(Node{Name: name, Address: held.Seen.Address})
		if cmp.Or(cmp.Compare(held.Seen.Incarnation, p.Incarnation), cmp.Compare(held.Seen.Sequence, p.Sequence)) > 0 {
			p.Incarnation, p.BootID, p.Sequence = held.Seen.Incarnation, held.Seen.BootID, held.Seen.Sequence
		}
	}
	return nil
}
