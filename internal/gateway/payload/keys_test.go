package payload

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/tenant"
)

func FuzzParseKeyRequest(f *testing.F) {
	f.Add(`{"collection":"notes","database":"main","application":true,"name":"a","read_only":true,"expires_at":"2100-01-01T00:00:00+01:00"}`)
	f.Add(`{"database":"main","application":false}`)
	f.Fuzz(func(t *testing.T, body string) {
		currentTime := time.Unix(1e9, 0)
		request, err := new(Parser).ParseKeyRequest([]byte(body), currentTime)
		if err == nil && ((request.Scope >= tenant.ScopeDatabase) != (request.Database != "") ||
			(request.Scope == tenant.ScopeCollection) != (request.CollectionName != "") ||
			request.ExpiresAt != 0 && request.ExpiresAt <= currentTime.Unix()) {
			t.Errorf("body=%q gives the inconsistent request=%+v", body, request)
		}
	})
}
