package chaos

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
)

// injection is the context of one fault. The two faults of a round have different targets.
type injection struct {
	*cluster
	random                        *rand.Rand
	logNode, queryNode, compactor *node
}

type faultClass int

const (
	// classEnvironment faults start and stop no process, so they combine with any other.
	classEnvironment faultClass = iota
	// classProcess faults affect only their own target.
	classProcess
	// classState faults destroy or move replicas. The round ends when all replicas are restored.
	classState
	// classCluster faults affect the processes of other targets too.
	classCluster
)

type fault struct {
	name   string
	class  faultClass
	inject func(*injection) (undo func())
	// isAvailable may be nil.
	isAvailable func() bool
}

var allFaults = []fault{
	{"kill-log", classProcess, func(i *injection) func() { return killNodes(i.logNode) }, nil},
	{"kill-query", classProcess, func(i *injection) func() { return killNodes(i.queryNode) }, nil},
	{"kill-compactor", classProcess, func(i *injection) func() { return killNodes(i.compactor) }, nil},
	{"pause-log", classProcess, func(i *injection) func() { return pauseNodes(i.logNode) }, nil},
	{"pause-query", classProcess, func(i *injection) func() { return pauseNodes(i.queryNode) }, nil},
	{"pause-compactor", classProcess, func(i *injection) func() { return pauseNodes(i.compactor) }, nil},
	{"slow-log", classProcess, func(i *injection) func() { return slowNodes(i.logNode) }, nil},
	{"slow-query", classProcess, func(i *injection) func() { return slowNodes(i.queryNode) }, nil},
	{"corrupt-query-cache", classProcess, func(i *injection) func() { return i.corruptDisk(i.queryNode, 50) }, nil},
	{"reuse-log-address", classProcess, func(i *injection) func() { return i.reuseAddress(i.logNode, i.logNodes) }, nil},
	{"reuse-query-address", classProcess, func(i *injection) func() { return i.reuseAddress(i.queryNode, slices.Concat(i.logNodes, i.queryNodes)) }, nil},
	{"isolate-log", classEnvironment, func(i *injection) func() { return i.isolateNodes(i.logNode) }, nil},
	{"isolate-query", classEnvironment, func(i *injection) func() { return i.isolateNodes(i.queryNode) }, nil},
	{"split-network", classEnvironment, func(i *injection) func() { return i.isolateNodes(i.logNode, i.queryNode, i.compactor) }, nil},
	{"one-way-partition", classEnvironment, (*injection).blockOneDirection, nil},
	{"random-links", classEnvironment, (*injection).blockRandomLinks, nil},
	{"store-errors", classEnvironment, (*injection).injectStoreErrors, nil},
	{"store-unreachable", classEnvironment, func(i *injection) func() { return i.isolateNodes(i.storeNode) }, nil},
	{"clock-skew", classEnvironment, (*injection).skewClocks, func() bool { return *clockSkewFlag }},
	{"full-disk", classEnvironment, func(i *injection) func() { return i.fillDisks(i.logNode) }, canMount},
	{"full-caches", classEnvironment, func(i *injection) func() { return i.fillDisks(i.queryNode, i.compactor) }, canMount},
	{"lose-log-disk", classState, (*injection).loseDisk, nil},
	{"roll-back-log-disk", classState, (*injection).rollBackDisk, nil},
	{"corrupt-log-disk", classState, func(i *injection) func() { return i.corruptDisk(i.logNode, 1+i.random.IntN(8)) }, nil},
	{"drain-log", classState, (*injection).drainNode, nil},
	{"replace-log", classState, (*injection).replaceNode, nil},
	{"kill-store", classCluster, func(i *injection) func() { return killNodes(i.storeNode) }, nil},
	{"kill-majority", classCluster, func(i *injection) func() { return killNodes(i.selectAllButMinority()...) }, nil},
	{"pause-majority", classCluster, func(i *injection) func() { return pauseNodes(i.selectAllButMinority()...) }, nil},
	{"full-majority", classCluster, func(i *injection) func() { return i.fillDisks(i.selectAllButMinority()...) }, canMount},
	{"kill-all", classCluster, func(i *injection) func() { return killNodes(i.listMembers()...) }, nil},
}

func killNodes(targets ...*node) func() {
	for _, target := range targets {
		target.process.isExitExpected.Store(true)
		target.sendSignal(syscall.SIGKILL)
	}
	for _, target := range targets {
		target.stopProcess(syscall.SIGKILL)
	}
	return func() {
		for _, target := range targets {
			target.startProcess()
		}
	}
}

func pauseNodes(targets ...*node) func() {
	sendSignals := func(signal syscall.Signal) {
		for _, target := range targets {
			target.sendSignal(signal)
		}
	}
	sendSignals(syscall.SIGSTOP)
	return func() { sendSignals(syscall.SIGCONT) }
}

// slowNodes lets targets run for a twentieth of the time, in slices that are too frequent for a timeout.
func slowNodes(targets ...*node) func() {
	var isEnded atomic.Bool
	var cycles sync.WaitGroup
	cycles.Go(func() {
		for ; !isEnded.Load(); time.Sleep(15 * time.Millisecond) {
			resume := pauseNodes(targets...)
			time.Sleep(285 * time.Millisecond)
			resume()
		}
	})
	stop := func() {
		isEnded.Store(true)
		cycles.Wait()
	}
	targets[0].cluster.t.Cleanup(stop)
	return stop
}

// selectAllButMinority returns log nodes without which no shard has a quorum.
func (i *injection) selectAllButMinority() []*node {
	return shuffleCopy(i.random, i.logNodes)[i.replicationFactor/2:]
}

func shuffleCopy[Element any](random *rand.Rand, elements []Element) []Element {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
	return shuffled
}

// isolateNodes separates targets from all other nodes. Clients still reach every query node.
func (c *cluster) isolateNodes(targets ...*node) func() {
	return c.network.blockFlows(func(f flow) bool { return slices.Contains(targets, f.sender) != slices.Contains(targets, f.receiver) })
}

func (i *injection) blockOneDirection() func() {
	target := []*node{i.logNode, i.logNode, i.queryNode}[i.random.IntN(3)]
	descriptions := []string{"bytes from", "bytes to", "connections from", "connections to"}
	mode := i.random.IntN(len(descriptions))
	i.logEvent("blocking %s %s", descriptions[mode], target)
	return i.network.blockFlows(func(f flow) bool {
		return [...]bool{f.sender == target, f.receiver == target, f.dialer == target, f.dialer != target && (f.sender == target || f.receiver == target)}[mode]
	})
}

func (i *injection) blockRandomLinks() func() {
	isBlocked := map[flow]bool{}
	for _, dialer := range i.listMembers() {
		for _, listener := range i.listMembers() {
			isBlocked[flow{dialer, dialer, listener}], isBlocked[flow{dialer, listener, dialer}] = i.random.IntN(8) == 0, i.random.IntN(8) == 0
		}
	}
	return i.network.blockFlows(func(f flow) bool { return isBlocked[f] })
}

func (i *injection) injectStoreErrors() func() {
	i.setStoreFaults(server.Faults{
		ErrorRate: i.random.Float64() * 0.7, LostReplyRate: i.random.Float64() * 0.7, CutUploadRate: i.random.Float64(),
		CutDownloadRate: 0.2, StalledDownloadRate: 0.1,
	})
	return func() { i.setStoreFaults(server.Faults{}) }
}

// skewClocks steps every node's wall clock. The larger steps exceed what S3 signatures and certificates tolerate.
func (i *injection) skewClocks() func() {
	setOffsets := func(maxSeconds int) {
		for _, member := range i.listMembers() {
			file, err := os.OpenFile(member.getClockPath(), os.O_WRONLY, 0)
			requireNoError(i.t, err)
			requireNoError(i.t, errors.Join(binary.Write(file, binary.LittleEndian, int32(i.random.IntN(2*maxSeconds+1)-maxSeconds)), file.Close()))
		}
	}
	setOffsets([]int{400, 400, 3600, 400 * 24 * 3600}[i.random.IntN(4)])
	return func() { setOffsets(400) }
}

// fillDisks keeps taking all free space, including what the nodes free.
func (c *cluster) fillDisks(targets ...*node) func() {
	stop := make(chan struct{})
	var writers sync.WaitGroup
	for _, target := range targets {
		file, err := os.CreateTemp(target.diskPath, "filler")
		requireNoError(c.t, errors.Join(err, os.Remove(file.Name())))
		writers.Go(func() {
			defer func() { _ = file.Close() }()
			for zeros := make([]byte, 1<<20); ; {
				if _, err := file.Write(zeros); err != nil {
					select {
					case <-stop:
						return
					case <-time.After(time.Millisecond):
					}
				}
			}
		})
	}
	return func() {
		close(stop)
		writers.Wait()
	}
}

func (i *injection) loseDisk() func() {
	restart := killNodes(i.logNode)
	requireNoError(i.t, os.RemoveAll(i.logNode.getDataPath()))
	return restart
}

// copyDisk takes a crash-consistent copy of a running node's data. The returned function restores it on the stopped node.
func (c *cluster) copyDisk(target *node) (restore func()) {
	copyPath := filepath.Join(c.directory, target.name+"-copy")
	defer pauseNodes(target)()
	target.waitUntilPaused()
	requireNoError(c.t, os.CopyFS(copyPath, os.DirFS(target.getDataPath())))
	return func() {
		requireNoError(c.t, errors.Join(os.RemoveAll(target.getDataPath()), os.CopyFS(target.getDataPath(), os.DirFS(copyPath)), os.RemoveAll(copyPath)))
	}
}

// rollBackDisk undoes between a few milliseconds and a few seconds of the node's writes.
func (i *injection) rollBackDisk() func() {
	restore := i.copyDisk(i.logNode)
	time.Sleep(10 * time.Millisecond << i.random.IntN(9))
	restart := killNodes(i.logNode)
	restore()
	return restart
}

// reuseAddress kills target, and lets its address reach another node of candidates, as a reused IP address does.
func (i *injection) reuseAddress(target *node, candidates []*node) func() {
	restart := killNodes(target)
	target.addressHolder.Store(slices.DeleteFunc(shuffleCopy(i.random, candidates), func(candidate *node) bool { return candidate == target })[0])
	return func() {
		target.addressHolder.Store(nil)
		restart()
	}
}

// corruptDisk flips random bits in the files of a killed node.
func (i *injection) corruptDisk(target *node, flipCount int) func() {
	restart := killNodes(target)
	// The files differ between runs, so they must not influence the schedule's generator.
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	var paths []string
	requireNoError(i.t, filepath.Walk(target.getDataPath(), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	for _, path := range shuffleCopy(random, paths)[:min(flipCount, len(paths))] {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		requireNoError(i.t, err)
		info, err := file.Stat()
		requireNoError(i.t, err)
		// Preallocated and sparse files are used from their start.
		position, content := random.Int64N(1+(info.Size()-1)>>random.IntN(8)), make([]byte, 1)
		_, readErr := file.ReadAt(content, position)
		content[0] ^= 1 << random.IntN(8)
		_, writeErr := file.WriteAt(content, position)
		requireNoError(i.t, errors.Join(readErr, writeErr, file.Close()))
		if target == i.logNode {
			i.logEvent("flipped a bit in %s at position=%d of size=%d", filepath.Base(path), position, info.Size())
		}
	}
	return restart
}

func (i *injection) waitUntilReplicasMoved(target *node, expected membership.NodeState) {
	i.waitUntil(fmt.Sprintf("%s is %s and has no replicas", target, expected), func() error {
		if expected == membership.StateDead {
			i.endWaitsFor(target)
		}
		status, err := i.membership.GetStatus(i.t.Context())
		if err != nil {
			return err
		}
		if reported := findNodeStatus(status, target); reported.State != expected || reported.ReplicaCount > 0 {
			return fmt.Errorf("status=%+v", status)
		}
		return nil
	})
}

// endWaitsFor is the operator's step for a log node that has restarted while destroyed was still a member. Only if that
// node reports that it awaits destroyed does an empty node run under that name, until the waiting node is ready.
func (c *cluster) endWaitsFor(destroyed *node) {
	for _, member := range c.logNodes {
		if metrics, _ := member.fetchDiagnostics("/metrics"); strings.Contains(metrics, fmt.Sprintf("awaited_nodes=%q", destroyed.name)) {
			c.logEvent("%s waits for %s, which starts with an empty disk", member, destroyed)
			destroyed.startProcess()
			c.waitUntil(member.name+" is ready", member.checkReadiness)
			killNodes(destroyed)
		}
	}
}

func (i *injection) drainNode() func() {
	i.waitUntil("the drain is accepted", func() error { return i.membership.DrainNode(i.t.Context(), i.logNode.name) })
	return func() {
		i.waitUntilReplicasMoved(i.logNode, membership.StateDrained)
		i.waitUntil("the node is resumed", func() error { return i.membership.ResumeNode(i.t.Context(), i.logNode.name) })
	}
}

// replaceNode destroys a log node, adds one with a new name, and waits for the automatic replacement.
func (i *injection) replaceNode() func() {
	killNodes(i.logNode)
	requireNoError(i.t, os.RemoveAll(i.logNode.getDataPath()))
	i.logNodes = slices.DeleteFunc(slices.Clone(i.logNodes), func(member *node) bool { return member == i.logNode })
	i.addLogNode(i.formatSeedsFlag()).startProcess()
	for _, member := range slices.Concat(i.logNodes, i.queryNodes, i.compactors) {
		member.arguments = append(member.arguments, i.formatSeedsFlag())
	}
	return func() {
		i.waitUntilReplicasMoved(i.logNode, membership.StateDead)
		i.waitUntil("the node is removed", func() error { return i.membership.RemoveNode(i.t.Context(), i.logNode.name) })
	}
}
