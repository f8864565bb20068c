package rpc_test

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
)

const panicModeVariable, injectedPanic = "RPC_TEST_PANIC_MODE", "injected by the test"

// callPanickingHandler recovers from a panic, as the gateway does.
func callPanickingHandler(t *testing.T, isInTask bool) (err error) {
	defer panics.Recover(&err)
	const address = "advertised:1"
	network, server := rpc.NewProcessNetwork(rpctest.NewNetwork()), rpc.NewServer()
	server.SetIdentity("a", address)
	server.Handle(methodEcho, func(call *rpc.ServerCall) {
		if !isInTask {
			panic(injectedPanic)
		}
		call.RunOnCaller(taskFunc(func() { panic(injectedPanic) }))
	})
	listener, err := network.Listen(address)
	if err != nil {
		return err
	}
	server.Serve(listener)
	_, err = createClient(t, network, 0).Call(t.Context(), address, methodEcho)
	return err
}

func TestCallerCannotRecoverFromAPanicOfALocalHandler(t *testing.T) {
	if mode := os.Getenv(panicModeVariable); mode != "" {
		t.Logf("the call returned error=%v", callPanickingHandler(t, mode == "task"))
		return
	}
	for _, mode := range []string{"handler", "task"} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), panicModeVariable+"="+mode)
		output, err := child.CombinedOutput()
		if err == nil || !bytes.Contains(output, []byte("panic: "+injectedPanic)) || !bytes.Contains(output, []byte("callPanickingHandler")) {
			t.Errorf("mode=%s: error=%v, expected an exit with the panic and its stack:\n%s", mode, err, output)
		}
	}
}
