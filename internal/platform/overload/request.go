package overload

import (
	"context"
	"sync/atomic"
	"time"
)

// Request is what one request holds on a node. The methods of a nil Request, that of background work, reserve nothing.
type Request struct {
	// Context is set by AttachTo.
	context.Context
	scheduler *Scheduler
	tenant    string
	// admitted is zero after FinishProcessing.
	admitted admission
	memory   reservation
	// cpuTime is a time.Duration.
	cpuTime, scannedRowCount atomic.Int64
	isLockHeld               atomic.Bool
	// parent is nil unless this is the Request of a memory scope, whose admission, memory and counters are those of its root.
	parent     *Request
	scopeBytes atomic.Int64
}

// getRoot returns the admitted Request to which r belongs.
func (r *Request) getRoot() *Request {
	for r != nil && r.parent != nil {
		r = r.parent
	}
	return r
}

// OpenMemoryScope returns a context for a step whose allocations end before the request does. release frees what was reserved
// through the Request of that context, and must follow the end of the step's goroutines.
func OpenMemoryScope(ctx context.Context) (_ context.Context, release func()) {
	parent := GetRequest(ctx)
	if parent == nil {
		return ctx, func() {}
	}
	scope := &Request{Context: ctx, scheduler: parent.scheduler, tenant: parent.tenant, parent: parent}
	return scope, func() { scope.ReleaseMemory(int(scope.scopeBytes.Load())) }
}

func (r *Request) addScopeBytes(sizeBytes int) {
	for ; r.parent != nil; r = r.parent {
		r.scopeBytes.Add(int64(sizeBytes))
	}
}

type requestKey struct{}

// AdmitRequest waits until the node can start a client's request. The caller must call Close.
func (s *Scheduler) AdmitRequest(ctx context.Context, tenant string) (*Request, error) {
	return s.admitRequest(ctx, &Request{}, tenant, admissionOptions{})
}

// AdmitRequestWithin is AdmitRequest for a client that prefers a refusal to a wait of over queueTimeout. A queueTimeout
// of 0 sets no limit. It initializes request, which must be a zero value, and returns it.
func (s *Scheduler) AdmitRequestWithin(ctx context.Context, request *Request, tenant string, queueTimeout time.Duration) (*Request, error) {
	return s.admitRequest(ctx, request, tenant, admissionOptions{queueTimeout: queueTimeout})
}

// AdmitForwardedRequest is AdmitRequest for a part of a request that another node has admitted. It does not wait,
// because two nodes could then wait for each other, and a refusal would waste the work of the other parts.
func (s *Scheduler) AdmitForwardedRequest(ctx context.Context, tenant string) (*Request, error) {
	return s.admitRequest(ctx, &Request{}, tenant, admissionOptions{isForwarded: true})
}

func (s *Scheduler) admitRequest(ctx context.Context, request *Request, tenant string, options admissionOptions) (*Request, error) {
	admitted, err := s.gate.admitRequest(ctx, tenant, options)
	if err != nil {
		return nil, err
	}
	request.scheduler, request.tenant, request.admitted, request.memory.isForwarded = s, tenant, admitted, options.isForwarded
	return request, nil
}

// AttachTo returns ctx with r, for GetRequest. It may be called once.
func (r *Request) AttachTo(ctx context.Context) context.Context {
	r.Context = ctx
	return r
}

// GetRequest returns the Request that ctx derives from, or nil.
func GetRequest(ctx context.Context) *Request {
	request, _ := ctx.Value(requestKey{}).(*Request)
	return request
}

// Value implements context.Context.
func (r *Request) Value(key any) any {
	if key == (requestKey{}) {
		return r
	}
	return r.Context.Value(key)
}

// IsForwarded reports whether r comes from AdmitForwardedRequest.
func (r *Request) IsForwarded() bool { return r != nil && r.getRoot().memory.isForwarded }

// GetCPUTime returns the time that the request's stopped Meters held a slot or delegated. It omits computations below one quantum.
func (r *Request) GetCPUTime() time.Duration {
	if r == nil {
		return 0
	}
	return time.Duration(r.getRoot().cpuTime.Load())
}

func (r *Request) addCPUTime(duration time.Duration) {
	if r != nil {
		r.getRoot().cpuTime.Add(int64(duration))
	}
}

// AddScannedRows counts a read that has succeeded. It is safe for concurrent use.
func (r *Request) AddScannedRows(rowCount int) {
	if r != nil {
		r.getRoot().scannedRowCount.Add(int64(rowCount))
	}
}

// GetScannedRowCount returns the sum of AddScannedRows.
func (r *Request) GetScannedRowCount() int64 {
	if r == nil {
		return 0
	}
	return r.getRoot().scannedRowCount.Load()
}

// ReserveMemory waits, within ctx, until the request may allocate sizeBytes more. It returns errcode.TooLarge at once
// if the request can never hold that much. It is safe for concurrent use.
func (r *Request) ReserveMemory(ctx context.Context, sizeBytes int) error {
	if r == nil {
		return nil
	}
	root := r.getRoot()
	err := root.scheduler.memory.growReservation(ctx, root.tenant, &root.memory, int64(sizeBytes))
	if err == nil {
		r.addScopeBytes(sizeBytes)
	}
	return err
}

// ReleaseMemory reverses a ReserveMemory of sizeBytes. It is safe for concurrent use.
func (r *Request) ReleaseMemory(sizeBytes int) {
	if root := r.getRoot(); root != nil && sizeBytes > 0 {
		r.addScopeBytes(-sizeBytes)
		root.scheduler.memory.releaseBytes(&root.memory, int64(sizeBytes))
	}
}

// RunWithMemoryPriority runs a step for which other requests wait while they hold memory. Its reservations precede
// theirs, and one such step per tenant may exceed the share. step must not wait for another request of this node.
func (r *Request) RunWithMemoryPriority(step func()) {
	if r = r.getRoot(); r != nil {
		r.scheduler.memory.setPriority(&r.memory, true)
		defer r.scheduler.memory.setPriority(&r.memory, false)
	}
	step()
}

// RunWithoutMemoryWaits runs a step that holds a slot or memory for which other requests may wait. Meanwhile, a reservation
// that does not fit fails at once with errcode.Overloaded, on every goroutine of the request.
func (r *Request) RunWithoutMemoryWaits(step func() error) error {
	if r = r.getRoot(); r != nil {
		r.scheduler.memory.addNonblockingSteps(&r.memory, 1)
		defer r.scheduler.memory.addNonblockingSteps(&r.memory, -1)
	}
	return step()
}

// BeginLockedStep starts a step in which the request holds a lock, such as the reservation of a collection, for which requests
// on any node wait while they hold memory. The step never waits for memory, as with RunWithoutMemoryWaits, and one such step per
// tenant may exceed the share. After an error for which IsMemoryShortage holds, the caller releases the lock and starts again.
func (r *Request) BeginLockedStep() (end func()) {
	if r = r.getRoot(); r == nil {
		return func() {}
	}
	r.isLockHeld.Store(true)
	r.scheduler.memory.addNonblockingSteps(&r.memory, 1)
	r.scheduler.memory.setPriority(&r.memory, true)
	return func() {
		r.scheduler.memory.setPriority(&r.memory, false)
		r.scheduler.memory.addNonblockingSteps(&r.memory, -1)
		r.isLockHeld.Store(false)
	}
}

// IsLockHeld reports whether the request is within BeginLockedStep. Its parts on other nodes must then be too.
func (r *Request) IsLockHeld() bool { return r != nil && r.getRoot().isLockHeld.Load() }

// RunPeerCall runs a call to another node, which may need memory there that requests hold while they wait for this node.
func (r *Request) RunPeerCall(call func()) {
	if r = r.getRoot(); r != nil {
		r.scheduler.memory.addPeerCalls(&r.memory, 1)
		defer r.scheduler.memory.addPeerCalls(&r.memory, -1)
	}
	call()
}

// ResizeMemory makes the request's reservation sizeBytes. It waits, and can fail, only if that is an increase.
func (r *Request) ResizeMemory(ctx context.Context, sizeBytes int) error {
	if addedBytes := sizeBytes - int(r.scheduler.memory.getReservedBytes(&r.memory)); addedBytes > 0 {
		return r.ReserveMemory(ctx, addedBytes)
	}
	r.scheduler.memory.shrinkReservation(&r.memory, int64(sizeBytes))
	return nil
}

// GetMaxMemoryBytes returns the largest reservation that a request can have.
func (r *Request) GetMaxMemoryBytes() int {
	return int(maxRequestFactor * r.scheduler.memory.limitBytes)
}

// FinishProcessing releases everything but retainedBytes of memory, which the response holds until it is sent.
func (r *Request) FinishProcessing(retainedBytes int) {
	if r.admitted.owner != nil {
		r.scheduler.gate.finishRequest(r.admitted)
		r.admitted = admission{}
	}
	r.scheduler.memory.shrinkReservation(&r.memory, int64(retainedBytes))
}

// Close releases everything.
func (r *Request) Close() { r.FinishProcessing(0) }
