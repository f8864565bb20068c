package tenant

// MarkAllKeysChanged implements statemachine.Machine. The default tenant always exists, so the header is written too.
func (m *machine) MarkAllKeysChanged() {
	m.areRevocationsDirty = m.areRevocationsDirty || m.revocations.CheckedTerm != nil || len(m.revocations.Pending) > 0
	for _, name := range m.live.Keys() {
		m.dirtyNames[name] = struct{}{}
	}
	for incarnation := range m.bin {
		m.dirtyBinEntries[incarnation] = struct{}{}
	}
	for name := range m.deleting {
		m.dirtyNames[name] = struct{}{}
	}
}
