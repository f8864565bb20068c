package wallclock

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/seccomp/seccomptest"
)

func TestClockIsUnsynchronizedUnderAFilterThatKillsForAdjtimex(t *testing.T) {
	seccomptest.RunWithFatalCall(t, unix.SYS_ADJTIMEX, func() {
		if _, isSynchronized := readMaxError(); isSynchronized {
			t.Error("is_synchronized=true, expected false")
		}
	})
}
