package admission

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// historyFenceDuration outlasts every request that was running when the leader learned of a history.
const historyFenceDuration = statemachine.Time(3 * statemachine.RequestTimeout)

// historyFence keeps a conditional append from crossing an accepted loss, after which its offset names other writes.
// Until endTime, the leader admits only the senders that have prepared with it. The others get a conflict, prepare, and read again.
type historyFence struct {
	history        statemachine.HistoryNumber
	endTime        statemachine.Time
	preparedTokens map[uint64]bool
}

// observeHistory reports whether the fence is active.
func (f *historyFence) observeHistory(history statemachine.HistoryNumber, now statemachine.Time) bool {
	if history != f.history {
		*f = historyFence{history: history, endTime: now + historyFenceDuration, preparedTokens: map[uint64]bool{}}
	} else if now >= f.endTime {
		f.preparedTokens = nil
	}
	return f.preparedTokens != nil
}

func (a *Admitter) recordPreparation(token uint64, history statemachine.HistoryNumber, now statemachine.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.historyFence.observeHistory(history, now) {
		a.historyFence.preparedTokens[token] = true
	}
}

func (a *Admitter) checkHistory(condition *shardproto.AppendCondition, history statemachine.HistoryNumber, now statemachine.Time) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.historyFence.observeHistory(history, now) && !a.historyFence.preparedTokens[condition.Token] {
		return errcode.Errorf(errcode.Conflict, "append: read_offset=%d may precede history=%d", condition.ReadOffset, history)
	}
	return nil
}
