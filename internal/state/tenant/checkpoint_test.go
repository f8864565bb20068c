package tenant

import (
	"fmt"
	"strings"
	"testing"
)

func TestLoadErrorOmitsTheTenantName(t *testing.T) {
	const name = "acme"
	for _, keyType := range []byte{tenantKeyPrefix, binKeyPrefix, 0xff} {
		err := newMachine().LoadKey(append([]byte{keyType}, name...), nil)
		if err == nil || strings.Contains(err.Error(), name) || strings.Contains(err.Error(), fmt.Sprintf("%x", name)) {
			t.Errorf("key_type=%#x: error=%v, expected one without name=%q", keyType, err, name)
		}
	}
}
