package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func (f *fixture) getHeadOffsets(tenantName string) (offsets []collection.Offset) {
	for _, content := range f.readContents(tenantName) {
		offsets = append(offsets, content.headOffset)
	}
	return offsets
}

// TestInterruptedForkNeverCopiesALaterWrite stops a fork after each of its commands.
func TestInterruptedForkNeverCopiesALaterWrite(t *testing.T) {
	for _, isReplyLost := range []bool{false, true} {
		for executedCount, isInterrupted := int64(0), true; isInterrupted; executedCount++ {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, source := f.fillTenant(1)
				owner := f.readTenant("acme")
				time.Sleep(recoveryDelay)
				interruption := f.interruptCommands(executedCount, isReplyLost)
				_, forkErr := f.ForkCollection(t.Context(), owner, DefaultDatabaseName, source.ID, "fork")
				isInterrupted = interruption.Load()
				f.cluster.SetInterceptor(nil)
				f.cluster.Restart()
				requireCode(t, f.appendRecord(source), errcode.OK)
				time.Sleep(recoveryDelay)
				offsets := f.getHeadOffsets("acme")
				isAborted := forkErr != nil && slices.Equal(offsets, []collection.Offset{2})
				if !isAborted && !slices.Equal(offsets, []collection.Offset{1, 2}) {
					t.Errorf("is_reply_lost=%t executed_count=%d: head_offsets=%v after error = %v",
						isReplyLost, executedCount, offsets, forkErr)
				}
			})
		}
	}
}

func TestAnsweredForksDelayNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, source := f.fillTenant(1)
		for _, expectedCode := range []errcode.Code{errcode.OK, errcode.AlreadyExists} {
			fork, err := f.ForkCollection(t.Context(), f.readTenant("acme"), DefaultDatabaseName, source.ID, "fork")
			requireCode(t, err, expectedCode)
			startTime := time.Now()
			requireCode(t, f.appendRecord(source), errcode.OK)
			if err == nil {
				requireCode(t, f.appendRecord(getReference(f.readTenant("acme"), fork.ID)), errcode.OK)
			}
			if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
				t.Errorf("writes took elapsed=%v after error = %v", elapsed, err)
			}
		}
	})
}
