package collection

import "math"

// ExpirySecond is a Unix time from which a record has expired. 0 is none.
type ExpirySecond uint32

// RoundExpiryTime returns the first ExpirySecond at or after unixSeconds, or the last one, which is in the year 2106.
func RoundExpiryTime(unixSeconds float64) ExpirySecond {
	return ExpirySecond(max(1, min(math.Ceil(unixSeconds), math.MaxUint32)))
}

// SelectEarlier returns the earlier of s and other, disregarding 0.
func (s ExpirySecond) SelectEarlier(other ExpirySecond) ExpirySecond {
	if s == 0 || other != 0 && other < s {
		return other
	}
	return s
}
