package localcluster

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/nerola/logvec/internal/node"
)

// Server controls the process of one server, to inject faults. Server i is in zone i modulo the number of zones.
type Server struct{ child *child }

// PrepareServer returns the server with the given index. The pool servers follow the others.
// If the cluster has no pool and was started with fewer servers, it plans one that
// joins at its first StartProcess; a reopened data directory does not have that server. PrepareServer must not run
// concurrently with other methods of c.
func (c *Cluster) PrepareServer(index int) (Server, error) {
	if c.options.ServerCount == 0 || index < 0 || index >= maxQueryNodeCount {
		return Server{}, fmt.Errorf("server index=%d needs --servers, and must be 0 to %d", index, maxQueryNodeCount-1)
	}
	name := formatNodeName(RoleLog, index)
	if poolIndex := index - c.options.ServerCount; poolIndex >= 0 && poolIndex < c.options.PoolCount {
		name = formatNodeName("pool", poolIndex) + node.QuerySuffix
	}
	for _, existing := range c.children {
		if existing.node.Name == name {
			return Server{existing}, nil
		}
	}
	if c.options.PoolCount > 0 {
		return Server{}, fmt.Errorf("server index=%d cannot be added: --pool-servers uses the next ports", index)
	}
	extended := c.layout
	extended.LogNodeCount = index + 1
	nodes := createPlan(&c.options, extended, nil).description.Nodes
	added := newChild(c, nodes[slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name })])
	c.children = append(c.children, added)
	return Server{added}, nil
}

// GetEndpoint returns the base URL of the server with the given index, whether or not it runs.
func (c *Cluster) GetEndpoint(index int) string {
	return "http://" + formatAddress(c.options.Port+queryHTTPOffset+index)
}

// GetNode describes the server's log role, without a PID.
func (s Server) GetNode() Node { return s.child.node }

// StartProcess starts a stopped server, and returns when it is ready.
func (s Server) StartProcess(ctx context.Context) error {
	if err := s.child.startProcess(); err != nil {
		return err
	}
	return s.child.cluster.waitForChildren(ctx, []*child{s.child})
}

// StopProcess shuts the server down gracefully. The supervisor does not restart it.
func (s Server) StopProcess() { s.child.stopProcess(stopTimeout) }

// KillProcess crashes the server. The supervisor does not restart it.
func (s Server) KillProcess() error {
	defer s.StopProcess()
	return s.SendSignal(syscall.SIGKILL)
}

// SendSignal fails if the server is not running.
func (s Server) SendSignal(signal os.Signal) error {
	if process := s.child.process.Load(); process != nil {
		return process.Signal(signal)
	}
	return os.ErrProcessDone
}
