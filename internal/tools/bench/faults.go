package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

const profileSeconds = 5

// faultTarget is a server of the temporary cluster.
type faultTarget struct {
	localcluster.Server
	options    *Options
	isStalling atomic.Bool
}

// serverActions holds the actions whose value is a server's index. Each returns when it is complete.
var serverActions = map[string]func(*faultTarget, context.Context, event) error{
	"kill":  func(t *faultTarget, _ context.Context, _ event) error { return t.KillProcess() },
	"start": func(t *faultTarget, ctx context.Context, _ event) error { return t.StartProcess(ctx) },
	"erase": func(t *faultTarget, _ context.Context, _ event) error { return os.RemoveAll(t.GetNode().DataDirectory) },
	"pause": func(t *faultTarget, _ context.Context, _ event) error { return t.SendSignal(syscall.SIGSTOP) },
	"continue": func(t *faultTarget, _ context.Context, _ event) error {
		t.isStalling.Store(false)
		return t.SendSignal(syscall.SIGCONT)
	},
	"stall":   (*faultTarget).injectStalls,
	"profile": (*faultTarget).saveProfile,
	"trace":   (*faultTarget).saveProfile,
}

// injectStalls pauses the server for half of the time, until the action continue.
func (t *faultTarget) injectStalls(ctx context.Context, _ event) error {
	t.isStalling.Store(true)
	for t.isStalling.Load() && ctx.Err() == nil {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			if err := t.SendSignal(signal); err != nil {
				return err
			}
			clock.SleepFor(ctx, t.options.StallDuration)
		}
	}
	return nil
}

// saveProfile writes a CPU profile or an execution trace to NAME-SECOND.ACTION in the output directory.
func (t *faultTarget) saveProfile(ctx context.Context, cause event) error {
	baseURL := strings.TrimSuffix(t.GetNode().MetricsURL, process.MetricsPath)
	url := fmt.Sprintf("%s/debug/pprof/%s?seconds=%d", baseURL, cause.action, profileSeconds)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+t.options.AdminKey)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	profile, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return &statusError{response.StatusCode, string(profile)}
	}
	name := fmt.Sprintf("%s-%d.%s", t.GetNode().Name, cause.second, cause.action)
	return os.WriteFile(filepath.Join(t.options.OutputDirectory, name), profile, 0o644)
}

// restartServers restarts the founding servers gracefully, each once the previous one is ready.
func (s *scenarioRun) restartServers(ctx context.Context) error {
	for index := range s.options.FounderCount {
		server := s.targets[index]
		server.StopProcess()
		if err := server.StartProcess(ctx); err != nil {
			return err
		}
		s.recordCompletion(fmt.Sprint("restart=", index))
	}
	return nil
}
