package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/state/shard/checkpoint"
)

func TestLoadErrorOmitsTheTenantName(t *testing.T) {
	const name = "acme"
	err := NewService(Config{}).NewMachine(1).LoadKey(append([]byte{checkpoint.KeyTenant}, name...), nil)
	if err == nil || strings.Contains(err.Error(), name) || strings.Contains(err.Error(), fmt.Sprintf("%x", name)) {
		t.Errorf("error=%v, expected one without name=%q", err, name)
	}
}
