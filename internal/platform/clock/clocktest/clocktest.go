// Package clocktest adjusts the virtual clock of testing/synctest.
package clocktest

import "time"

// AdvanceToValidExpiryTimes moves a virtual clock from its start in 2000 to 2002, because the API refuses an expiry time
// before September 2001. Call it before starting any timer. With a real clock it returns at once.
func AdvanceToValidExpiryTimes() {
	time.Sleep(time.Until(time.Date(2002, time.January, 1, 0, 0, 0, 0, time.UTC)))
}
