package backup

import "github.com/nerola/logvec/internal/platform/version"

// replaceUnsupportedSuspensions removes the keys of the suspended tenants if the image of the system shard is from a version
// that stores no suspension. It returns their number.
func (s *shardImage) replaceUnsupportedSuspensions() int {
	if s.versions.GetVersion() >= version.KeyRestrictions {
		return 0
	}
	return s.tenants.ReplaceSuspensions()
}
