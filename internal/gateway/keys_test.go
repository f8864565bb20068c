package gateway

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestKeysAreListedInPagesByName(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		const path = "/api/v2/tenants/default_tenant/keys"
		for _, name := range []string{"c", "a", "b"} {
			s.requireResponse(testAdminKey, "POST", path, `{"name":"`+name+`"}`, 200)
		}
		for query, expected := range map[string]string{"": "abc", "?limit=1": "a", "?offset=1&limit=5": "bc", "?offset=4": "", "?limit=0": ""} {
			var keys []keyResponse
			requireNoError(t, json.Unmarshal([]byte(s.requireResponse(testAdminKey, "GET", path+query, "", 200, "[").body), &keys))
			if names := strings.Join(convertList(keys, func(key keyResponse) string { return key.Name }), ""); names != expected {
				t.Errorf("query=%q: names=%q, expected %q", query, names, expected)
			}
		}
	})
}
