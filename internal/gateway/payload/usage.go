package payload

import (
	"bytes"
	"encoding/hex"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/usage"
)

// A page of maxUsageLimit records has about 3 MB.
const defaultUsageLimit, maxUsageLimit = 1000, 10_000

// EncodeUsageCursor returns the cursor of the page that starts with key.
func EncodeUsageCursor(key usage.Key) string { return hex.EncodeToString(usage.AppendKey(nil, key)) }

// ParseUsageQuery parses the query string of the listing of usage. It refuses empty values, which would widen the selection.
func ParseUsageQuery(rawQuery string) (usage.ListRequest, error) {
	request := usage.ListRequest{LastNameHash: math.MaxUint64, LastDay: math.MaxUint32, Limit: defaultUsageLimit}
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return request, newInvalidError("query=%.200q: %v", rawQuery, err)
	}
	for name, day := range map[string]*usage.Day{"from": &request.FirstDay, "to": &request.LastDay} {
		if values.Has(name) {
			parsed, err := time.Parse(time.DateOnly, values.Get(name))
			if err != nil || parsed.Unix() < 0 {
				return request, newInvalidError("%s: expected a date from 1970 on, such as 2027-01-31, got %.40q", name, values.Get(name))
			}
			*day = usage.ConvertToDay(parsed)
		}
	}
	if request.FirstDay > request.LastDay {
		return request, newInvalidError("from=%v is after to=%v", request.FirstDay, request.LastDay)
	}
	if values.Has("limit") {
		if request.Limit, err = strconv.Atoi(values.Get("limit")); err != nil || request.Limit < 1 || request.Limit > maxUsageLimit {
			return request, newInvalidError("limit: expected an integer from 1 to %d, got %.40q", maxUsageLimit, values.Get("limit"))
		}
	}
	if values.Has("tenant") {
		if values.Get("tenant") == "" {
			return request, newInvalidError("tenant: expected a name, got an empty string")
		}
		request.LastNameHash = usage.HashName(values.Get("tenant"))
		request.FirstKey.NameHash = request.LastNameHash
	}
	if values.Has("cursor") {
		encoded, err := hex.DecodeString(values.Get("cursor"))
		key := usage.ReadKey(new(wire.NewReader(encoded)))
		if err != nil || !bytes.Equal(encoded, usage.AppendKey(nil, key)) ||
			key.NameHash < request.FirstKey.NameHash || key.NameHash > request.LastNameHash {
			return request, newInvalidError("cursor: %.60q is not a next_cursor of this listing", values.Get("cursor"))
		}
		request.FirstKey = key
	}
	return request, nil
}
