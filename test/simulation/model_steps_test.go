package simulation

import (
	"context"
	"errors"
	"time"
)

const plainStepWeight = 20

// startWorkload plans the creation of the model's tenant, database and collection.
func (m *modelClient) startWorkload() workload {
	m.planCreation()
	settle := func() error {
		if err := m.runPendingSteps(); err != nil {
			return err
		}
		defer m.addSnapshot()
		return m.compareEveryRead()
	}
	m.steps = []workload{{runStep: m.sendPlainRequest, stepWeight: plainStepWeight}}
	return workload{
		sendRequests: func(ctx context.Context) {
			m.addSnapshot()
			repeatStep(ctx, m.random, m.cluster.ThinkTime/2, m.runRandomStep)
		},
		settle: settle, returnToPoint: m.returnToPoint, audit: m.compareEveryRead,
		finish: func() {
			if m.ttl == 0 {
				m.cluster.waitUntil(m.writeRandomBatch)
				m.cluster.waitUntil(m.compareAllRows)
			}
		},
	}
}

// addWorkload returns added. It varies the weight of its step, so that some collections keep their ID for a whole run,
// and others lose it again and again.
func (m *modelClient) addWorkload(added workload) workload {
	if added.runStep != nil {
		added.stepWeight *= pickValue(m.random, 0.2, 1, 2)
		m.steps = append(m.steps, added)
	}
	return added
}

func (m *modelClient) runRandomStep() error {
	defer m.addSnapshot()
	if err := m.runPendingSteps(); err != nil {
		return err
	}
	if m.isUncertain {
		return m.compareAllRows()
	}
	var selected workload
	totalWeight := 0.0
	for _, step := range m.steps {
		if totalWeight += step.stepWeight; totalWeight*m.random.Float64() <= step.stepWeight {
			selected = step
		}
	}
	return selected.runStep()
}

// planSteps adds steps that precede any other request of the model. Each is repeated until it succeeds.
func (m *modelClient) planSteps(steps ...func() error) {
	m.pendingSteps = append(m.pendingSteps, steps...)
}

func (m *modelClient) runPendingSteps() error {
	for len(m.pendingSteps) > 0 {
		switch err := m.pendingSteps[0](); {
		case errors.Is(err, errEntryExpired):
			m.planCreation()
		case err != nil:
			return err
		default:
			m.pendingSteps = m.pendingSteps[1:]
		}
		m.addSnapshot()
	}
	m.isCreating, m.deleteTime = false, time.Time{}
	return nil
}
