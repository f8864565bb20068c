package table

// AcquireSnapshot returns a read-only table that keeps the current rows, so that several reads agree. It is valid until
// the call of release, and must not be closed.
func (t *Table) AcquireSnapshot() (snapshot *Table, release func(), err error) {
	v, err := t.acquireVersion()
	if err != nil {
		return nil, nil, err
	}
	snapshot = &Table{config: t.config}
	snapshot.current.Store(v)
	return snapshot, func() {
		snapshot.current.Store(nil)
		t.releaseVersion(v)
	}, nil
}
