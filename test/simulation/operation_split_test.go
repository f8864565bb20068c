package simulation

import (
	"errors"
	"math/rand/v2"
	"time"
)

const finalSplitIDCount = 120

// The model's collection grows through several splits, and each write is followed by a read of one partition and a read
// of all. A split takes milliseconds, so other steps rarely send that sequence during one.
var _ = registerOperation(operation{
	name: "split", percent: 25, effects: []string{"split"}, writesRows: true,
	adjustScenario: func(s *scenario, _ *rand.Rand) {
		s.Policy.PartitionRows, s.Policy.FlushAge, s.Policy.CompactionRate, s.DocumentBytes = 20, 200*time.Millisecond, 0, 20
	},
	startOnModel: func(m *modelClient) workload {
		if m.index != 1 {
			return workload{}
		}
		if m.idCount = 20; m.random.IntN(3) == 0 {
			m.growWithoutFaults()
		}
		return workload{stepWeight: 3, runStep: m.growCollection}
	},
})

func (m *modelClient) growWithoutFaults() {
	m.cluster.waitUntil(m.runPendingSteps)
	defer m.cluster.startManifestMonitor()()
	for m.idCount < finalSplitIDCount && !m.cluster.t.Failed() {
		if err := m.growCollection(); err != nil {
			m.cluster.t.Fatalf("violation: a request failed without a fault: %v", err)
		}
	}
}

func (m *modelClient) growCollection() error {
	const writesPerStep, writesPerID = 12, 3
	for index := range writesPerStep {
		if index%writesPerID == 0 {
			m.idCount = min(m.idCount+1, finalSplitIDCount)
		}
		if err := m.writeRandomBatch(); err != nil {
			return err
		}
		if err := errors.Join(m.compareOneRow(), m.compareAllRows()); err != nil {
			return err
		}
	}
	return nil
}
