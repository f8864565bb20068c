package payload

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/usage"
)

func FuzzParseUsageQuery(f *testing.F) {
	f.Add("tenant=a%20b&from=2027-01-01&to=2027-01-31&limit=5")
	f.Add("cursor=" + EncodeUsageCursor(usage.Key{NameHash: 1, Incarnation: 2, Day: 3}))
	f.Fuzz(func(t *testing.T, rawQuery string) {
		request, err := ParseUsageQuery(rawQuery)
		isValid := request.Limit >= 1 && request.Limit <= maxUsageLimit && request.FirstDay <= request.LastDay &&
			request.FirstKey.NameHash <= request.LastNameHash
		if code := errcode.GetCode(err); code != errcode.InvalidArgument && (code != errcode.OK || !isValid) {
			t.Errorf("request=%+v err=%v, expected a valid request or InvalidArgument", request, err)
		}
	})
}
