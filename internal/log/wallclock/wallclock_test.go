package wallclock

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const synchronizationError = 30 * time.Millisecond

type testMachine struct {
	t                                         *testing.T
	fs                                        vfs.FS
	bootTime                                  time.Time
	wallError, storeError, storeReadCount     atomic.Int64
	isStoreDown, isStoreLocal, isSynchronized atomic.Bool
	clock                                     *Clock
	stopProcess                               func()
}

func runWithMachine(t *testing.T, run func(*testMachine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &testMachine{t: t, fs: vfs.NewMem(), bootTime: time.Now(), stopProcess: func() {}}
		defer func() { m.stopProcess() }()
		run(m)
	})
}

func (m *testMachine) restartProcess(wallError, storeError time.Duration) {
	m.stopProcess()
	m.wallError.Store(int64(wallError))
	m.storeError.Store(int64(storeError))
	bootTime := m.bootTime
	m.clock = NewClock(Config{FS: m.fs, Directory: "/", Logger: slog.New(slog.DiscardHandler), ReadStoreTime: m.readStoreTime, Machine: Machine{
		BootID: bootTime.String(), ReadUptime: func() time.Duration { return time.Since(bootTime) },
		ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(m.wallError.Load())) },
		ReadMaxError:  func() (time.Duration, bool) { return synchronizationError, m.isSynchronized.Load() },
	}})
	var sampler sync.WaitGroup
	ctx, cancel := context.WithCancel(m.t.Context())
	sampler.Go(func() { m.clock.RunSampler(ctx) })
	m.stopProcess = func() { synctest.Wait(); cancel(); sampler.Wait() }
}

func (m *testMachine) readStoreTime(context.Context) (objectstore.ServerTime, error) {
	defer time.Sleep(10 * time.Millisecond)
	if m.storeReadCount.Add(1); m.isStoreDown.Load() {
		return objectstore.ServerTime{}, errors.New("connection refused")
	}
	time.Sleep(10 * time.Millisecond)
	storeTime := time.Now().Add(time.Duration(m.storeError.Load()))
	return objectstore.ServerTime{UnixSeconds: storeTime.Unix(), IsLocal: m.isStoreLocal.Load()}, nil
}

// readErrors returns a reading relative to the true time.
func (m *testMachine) readErrors() statemachine.ClockReading {
	reading := m.clock.ReadTime(m.t.Context())
	trueTime := time.Duration(time.Now().UnixNano())
	reading.Earliest, reading.Latest = reading.Earliest-trueTime, reading.Latest-trueTime
	return reading
}

func (m *testMachine) requireErrors(earliest, latest time.Duration, trust statemachine.ClockTrust) {
	m.t.Helper()
	if actual, expected := m.readErrors(), (statemachine.ClockReading{Earliest: earliest, Latest: latest, Trust: trust}); actual != expected {
		m.t.Fatalf("errors=%+v, expected %+v", actual, expected)
	}
}

func TestClockFollowsOnlyALastingStep(t *testing.T) {
	runWithMachine(t, func(m *testMachine) {
		m.isStoreDown.Store(true)
		m.restartProcess(time.Hour, 0) // The process starts during a brief step.
		const briefDuration, unconfirmed, settled = settlingDuration - time.Minute, statemachine.ClockUnconfirmed, statemachine.ClockSettled
		for _, phase := range []struct {
			step, duration, expectedError time.Duration
			trust                         statemachine.ClockTrust
		}{
			{time.Hour, 2 * time.Minute, time.Hour, unconfirmed},
			{0, briefDuration, time.Hour, unconfirmed},
			{0, 2 * time.Minute, 0, settled},
			{24 * time.Hour, briefDuration, 0, settled},
			{0, sampleInterval, 0, settled},
			{24 * time.Hour, briefDuration, 0, settled},
			{-time.Hour, briefDuration, 0, settled},
			{-time.Hour, 2 * time.Minute, -time.Hour, settled},
		} {
			m.wallError.Store(int64(phase.step))
			time.Sleep(phase.duration)
			m.requireErrors(phase.expectedError, phase.expectedError, phase.trust)
		}
	})
}

// This asserts the known issue J19. The uptime omits a pause of the machine, after which both other clocks are right.
func TestKnownIssueClockLagsAfterAPauseOfTheMachine(t *testing.T) {
	const pauseDuration = time.Hour
	runWithMachine(t, func(m *testMachine) {
		m.restartProcess(-pauseDuration, -pauseDuration)
		time.Sleep(2 * settlingDuration)
		m.wallError.Store(0)
		m.storeError.Store(0)
		time.Sleep(settlingDuration - time.Minute)
		m.requireErrors(-pauseDuration, -pauseDuration, statemachine.ClockSettled)
		time.Sleep(2 * time.Minute)
		m.requireErrors(0, 0, statemachine.ClockSettled)
	})
}

func TestConfirmedBoundsContainTheTrueTimeIfEitherClockIsCorrect(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		runWithMachine(t, func(m *testMachine) {
			var clockErrors [3]time.Duration // The last element has no effect.
			clockErrors[random.IntN(3)] = time.Duration(random.Int64N(1<<(20+random.IntN(35))) * int64(2*random.IntN(2)-1))
			time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			m.restartProcess(clockErrors[0], clockErrors[1])
			for index := range 20 {
				reading := m.readErrors()
				mustBeExact := clockErrors[0] == 0 && clockErrors[1] == 0 && index > 11
				if reading.Trust != statemachine.ClockConfirmed || max(reading.Earliest, -reading.Latest) > confirmationTolerance ||
					mustBeExact && reading.Earliest != reading.Latest {
					m.t.Fatalf("clock_errors=%v index=%d: errors=%+v", clockErrors, index, reading)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func TestRestartDuringAStepOfAllClocksKeepsTheSetting(t *testing.T) {
	for age, trust := range map[time.Duration]statemachine.ClockTrust{time.Minute: statemachine.ClockConfirmed, time.Hour: statemachine.ClockSettled} {
		runWithMachine(t, func(m *testMachine) {
			m.restartProcess(0, 0)
			m.readErrors()
			time.Sleep(age)
			m.storeReadCount.Store(0)
			for _, step := range []time.Duration{time.Minute, -time.Minute, 0} {
				m.restartProcess(step, step)
				m.requireErrors(min(step, 0), max(step, 0), trust)
			}
			if readCount := m.storeReadCount.Load(); readCount != 0 {
				m.t.Errorf("age=%v: store_read_count=%d, expected 0", age, readCount)
			}
		})
	}
}

func TestRebootNeedsAStoreOnAnotherMachine(t *testing.T) {
	runWithMachine(t, func(m *testMachine) {
		m.restartProcess(0, 0)
		if time.Sleep(time.Hour); m.storeReadCount.Load() != 0 {
			m.t.Error("an unused clock has sent a request to the store")
		}
		m.bootTime = time.Now()
		m.isStoreLocal.Store(true)
		for range 2 {
			if m.restartProcess(time.Minute, time.Minute); m.readErrors().Earliest > 0 {
				m.t.Errorf("errors=%+v: a local store has confirmed a fast clock", m.readErrors())
			}
		}
		m.bootTime = time.Now()
		m.isStoreLocal.Store(false)
		m.isStoreDown.Store(true)
		m.restartProcess(0, 0)
		m.requireErrors(0, 0, statemachine.ClockUnconfirmed)
		m.isStoreDown.Store(false)
		time.Sleep(2 * storeTimeout)
		m.readErrors()
		time.Sleep(maxPollDuration)
		m.requireErrors(0, 0, statemachine.ClockConfirmed)
	})
}

func TestSettingSettlesAcrossRestartsOfTheProcess(t *testing.T) {
	for lastError, expectedTrust := range map[time.Duration]statemachine.ClockTrust{0: statemachine.ClockSettled, time.Hour: statemachine.ClockUnconfirmed} {
		runWithMachine(t, func(m *testMachine) {
			m.isStoreDown.Store(true)
			for range 9 {
				m.restartProcess(0, 0)
				m.requireErrors(0, 0, statemachine.ClockUnconfirmed)
				time.Sleep(time.Minute)
			}
			m.stopProcess()
			time.Sleep(time.Minute)
			m.restartProcess(lastError, 0)
			m.requireErrors(0, lastError, expectedTrust)
		})
	}
}

func TestSynchronizedClockReplacesOnlyAStoreWithoutAClock(t *testing.T) {
	for _, isStoreLocal := range []bool{false, true} {
		runWithMachine(t, func(m *testMachine) {
			m.restartProcess(0, 0)
			time.Sleep(time.Second)
			m.bootTime = time.Now()
			m.isStoreLocal.Store(isStoreLocal)
			m.isStoreDown.Store(!isStoreLocal)
			m.restartProcess(time.Hour, time.Hour)
			if reading := m.readErrors(); reading.Trust != statemachine.ClockUnconfirmed && reading.Earliest > 0 {
				t.Errorf("is_store_local=%t: errors=%+v before the synchronization", isStoreLocal, reading)
			}
			m.wallError.Store(0)
			m.isSynchronized.Store(true)
			m.requireErrors(-synchronizationError, time.Hour, statemachine.ClockConfirmed)
		})
	}
	runWithMachine(t, func(m *testMachine) {
		m.isSynchronized.Store(true)
		if m.restartProcess(time.Hour, 0); m.readErrors().Earliest > confirmationTolerance {
			t.Errorf("errors=%+v: a wrong NTP server has outweighed the store", m.readErrors())
		}
	})
}

func TestDetectedUptimeAdvances(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	machine := DetectMachine()
	startUptime := machine.ReadUptime()
	if time.Sleep(2 * time.Millisecond); machine.BootID == "" || machine.ReadUptime()-startUptime < time.Millisecond {
		t.Errorf("boot_id=%q start_uptime=%v end_uptime=%v", machine.BootID, startUptime, machine.ReadUptime())
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(encodeState(storedState{bootID: "boot", origin: time.Hour, isSettled: true}), uint(3))
	f.Fuzz(func(t *testing.T, data []byte, index uint) {
		if _, isValid := decodeState(data); isValid {
			data = append([]byte(nil), data...)
			data[index%uint(len(data))] ^= 1
			if state, isValid := decodeState(data); isValid {
				t.Errorf("damaged data=%x gives state=%+v", data, state)
			}
		}
	})
}

// Rounding and margins use 1.4 s of the 2 s within which a record must expire.
func TestFirstReadingAfterARebootLagsByAtMostHalfASecond(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 37 * time.Millisecond {
		runWithMachine(t, func(m *testMachine) {
			time.Sleep(phase)
			m.restartProcess(0, 0)
			startTime := time.Now()
			if reading, delay := m.readErrors(), time.Since(startTime); reading.Earliest < -time.Second/2 || delay > 600*time.Millisecond {
				t.Errorf("a start at phase=%v of the store's second has errors=%+v after delay=%v", phase, reading, delay)
			}
		})
	}
}
