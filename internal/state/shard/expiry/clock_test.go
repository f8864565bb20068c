package expiry

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const trueOffset = 500_000 * time.Hour

func createMeasurement(voterCount int, isSettled bool, clockErrors ...time.Duration) *measurement {
	measured := &measurement{voterCount: voterCount}
	for _, clockError := range clockErrors {
		reading := statemachine.ClockReading{Earliest: trueOffset + clockError, Latest: trueOffset + clockError, Trust: statemachine.ClockConfirmed}
		if isSettled {
			reading.Trust = statemachine.ClockSettled
		}
		measured.readings = append(measured.readings, reading)
	}
	return measured
}

func createClock(lag time.Duration) shardproto.WallClock {
	return shardproto.WallClock{ExpiryOffset: trueOffset - driftMargin - lag, WriteOffset: trueOffset - lag}
}

func TestMinorityOfWrongClocksExpiresNothingEarly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawDuration := func() time.Duration { return time.Duration(random.Int64N(1 << random.IntN(56))) }
	for range 20_000 {
		voterCount := 1 + 2*random.IntN(3)
		clockErrors := make([]time.Duration, voterCount)
		for index := range voterCount / 2 {
			forwardError, backwardError := drawDuration(), drawDuration()
			clockErrors[index] = forwardError - backwardError
		}
		answerCount, isSettled, current := voterCount-random.IntN(voterCount/2+1), random.IntN(2) == 0, createClock(drawDuration())
		if random.IntN(4) == 0 {
			current = shardproto.WallClock{}
		}
		corrected, hasMajority := createMeasurement(voterCount, isSettled, clockErrors[:answerCount]...).correctClock(current)
		if !hasMajority || corrected.ExpiryOffset > trueOffset || corrected.WriteOffset < trueOffset ||
			isSettled && answerCount == voterCount && corrected != createClock(0) {
			t.Fatalf("errors=%v answer_count=%d is_settled=%t current=%+v: corrected=%+v", clockErrors, answerCount, isSettled, current, corrected)
		}
	}
}

func TestUnconfirmedClocksDoNotAdvanceExpiry(t *testing.T) {
	for _, current := range []shardproto.WallClock{{}, createClock(0), createClock(time.Hour)} {
		for _, clockError := range []time.Duration{time.Minute, time.Hour, -time.Hour} {
			measured := createMeasurement(3, false, clockError, clockError, clockError)
			measured.readings[0].Trust, measured.readings[1].Trust = statemachine.ClockUnconfirmed, statemachine.ClockUnconfirmed
			if corrected, _ := measured.correctClock(current); corrected.ExpiryOffset != current.ExpiryOffset || !corrected.IsUnconfirmed {
				t.Errorf("current=%+v clock_error=%v: corrected=%+v", current, clockError, corrected)
			}
		}
	}
}

func TestSettledClockOutweighsARebootedMajority(t *testing.T) {
	for _, clockError := range []time.Duration{time.Minute, -time.Minute} {
		measured := createMeasurement(3, false, 0, clockError, clockError)
		measured.readings[0].Trust = statemachine.ClockSettled
		if corrected, _ := measured.correctClock(createClock(time.Hour)); corrected.ExpiryOffset > trueOffset || corrected.WriteOffset < trueOffset {
			t.Errorf("clock_error=%v: corrected=%+v", clockError, corrected)
		}
	}
}

func TestConfirmedClocksOnlyAdvanceTheClock(t *testing.T) {
	for _, test := range []struct{ lag, clockError time.Duration }{{lag: time.Minute}, {lag: time.Hour}, {clockError: -time.Hour}} {
		corrected, _ := createMeasurement(3, false, test.clockError, test.clockError, test.clockError).correctClock(createClock(test.lag))
		if corrected != createClock(0) {
			t.Errorf("%+v: corrected=%+v", test, corrected)
		}
	}
	if _, hasMajority := createMeasurement(3, true, 0).correctClock(createClock(0)); hasMajority {
		t.Error("one of three clocks counts as a majority")
	}
}

func TestBatchWithAnExpiringRecordIsLongerThanADelete(t *testing.T) {
	builder := record.StartBatch(nil, record.OperationAdd, nil)
	builder.AddRecord(&record.Record{ID: []byte("a")})
	if batch, err := record.ActivateExpiry(builder.FinishBatch(), record.TTL{DefaultTime: record.AppendIntValue(nil, 1)}); err != nil || len(batch) <= deleteBatchBytes {
		t.Errorf("length=%d error=%v, expected more than %d bytes", len(batch), err, deleteBatchBytes)
	}
}
