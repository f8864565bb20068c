package gateway

import (
	"testing"
	"time"
)

func TestRecreatedTenantStartsWithoutUsage(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		deleted := s.createTenant("reused")
		expectedUsage := s.requireResponse(deleted.key, "GET", deleted.path+"/usage", "", 200, `"collection_count":1,"records_written":1`).body
		s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
		recreated := s.createTenant("reused")
		for range 2 { // before and after the shards remove the deleted collections
			s.requireResponse(recreated.key, "GET", recreated.path+"/usage", "", 200, expectedUsage)
			time.Sleep(5 * time.Second)
		}
	})
}
