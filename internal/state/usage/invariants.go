package usage

import "fmt"

// CheckInvariants implements statemachine.InvariantChecker. The ledger has no check in production, because a wrong
// figure is no reason to stop the collections of its shard.
func (l *ledger) CheckInvariants() error {
	for _, accountKey := range l.accounts.Keys() {
		owner, _ := l.accounts.Get(accountKey)
		if len(owner.records) == 0 || formatAccountKey(owner.getKey(0)) != accountKey {
			return fmt.Errorf("the account of incarnation=%d has record_count=%d and key=%x", owner.incarnation, len(owner.records), accountKey)
		}
		for index, record := range owner.records {
			if index > 0 && record.day <= owner.records[index-1].day {
				return fmt.Errorf("incarnation=%d has day=%d after day=%d", owner.incarnation, record.day, owner.records[index-1].day)
			}
			if record.PeakLiveBytes < record.LiveBytes {
				return fmt.Errorf("incarnation=%d has peak_live_bytes=%d below live_bytes=%d on day=%d",
					owner.incarnation, record.PeakLiveBytes, record.LiveBytes, record.day)
			}
		}
	}
	return nil
}
