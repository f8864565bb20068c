package blobcache

// residentStepBytes are read at once, which bounds the queue in front of the reads of queries.
const residentStepBytes = 2 << 20

// MakeResident reads a fetched range into the page cache, sequentially and in the background, if it fits in the memory that
// pinned ranges leave of their limit. Each call for one file must name the same range. The kernel may evict it again.
func (m *mapping) MakeResident(position, length int64) {
	c := m.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m.file == nil || m.isBecomingResident || c.ctx.Err() != nil {
		return
	}
	m.releaseResidentBytesLocked()
	if c.pinBudget.usedBytes.Load()+c.residentBytes+length > c.pinBudget.limitBytes {
		m.isResident.Store(false)
		return
	}
	c.residentBytes += length
	m.residentBytes, m.isBecomingResident = length, true
	m.shared.referenceCount++
	reference := &File{mapping: m}
	c.goroutines.Go(func() {
		c.residentSlot <- struct{}{}
		for end := position + length; position < end && c.ctx.Err() == nil && !reference.IsObsolete(); position += residentStepBytes {
			if stepBytes := min(residentStepBytes, end-position); m.RequestPages(position, stepBytes) {
				m.LoadPages(position, stepBytes)
			}
		}
		<-c.residentSlot
		m.isResident.Store(true)
		c.mutex.Lock()
		m.isBecomingResident = false
		c.mutex.Unlock()
		_ = reference.Close() // It returns no error.
	})
}

// IsResident reports whether MakeResident has read its range, and has not refused it since.
func (m *mapping) IsResident() bool { return m.isResident.Load() }

// releaseResidentBytesLocked needs Cache.mutex.
func (m *mapping) releaseResidentBytesLocked() {
	m.cache.residentBytes -= m.residentBytes
	m.residentBytes = 0
}
