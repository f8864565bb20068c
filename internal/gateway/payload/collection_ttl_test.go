package payload

import (
	"encoding/json"
	"testing"

	"github.com/nerola/logvec/internal/state/catalog"
)

func TestLiteralTTLKeyIsStoredWithoutEffect(t *testing.T) {
	for metadata, expectedSeconds := range map[string]float64{
		`{"logvec:ttl_seconds":5}`:                                   5,
		`{"logvec\u003attl_seconds":5}`:                              5,
		`{"logvec:literal:ttl_seconds":5}`:                           0,
		`{"logvec:literal:ttl_seconds":5,"a\"logvec:ttl_seconds":1}`: 0,
		`{"logvec:ttl_seconds":9,"logvec:literal:ttl_seconds":5}`:    0,
		`{"logvec:literal:ttl_seconds":9,"logvec:ttl_seconds":5}`:    5,
	} {
		created, createErr := new(Parser).ParseCreateCollection([]byte(`{"name":"notes","metadata":` + metadata + `}`))
		updated, updateErr := new(Parser).ParseUpdateCollection([]byte(`{"new_metadata":` + metadata + `}`))
		if createErr != nil || updateErr != nil {
			t.Fatalf("metadata=%s: createErr=%v updateErr=%v", metadata, createErr, updateErr)
		}
		for _, stored := range [][]byte{created.Metadata, updated.Metadata} {
			var decoded map[string]float64
			if err := json.Unmarshal(stored, &decoded); err != nil || decoded[catalog.TTLKey] != 5 {
				t.Errorf("metadata=%s: stored=%s err=%v, expected %s=5", metadata, stored, err, catalog.TTLKey)
			}
			if seconds := FindTTL(stored); seconds != expectedSeconds {
				t.Errorf("metadata=%s: FindTTL=%v, expected %v", metadata, seconds, expectedSeconds)
			}
		}
	}
}
