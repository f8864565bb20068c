package view

import "sync"

// Many queries wait for their barriers at once, so they take only buffers up to maxQueryBufferBytes.
const maxQueryBufferBytes, maxRefreshBufferBytes = 128 << 10, 2 * firstPageBytes

// These pools hold *[]byte for the first page of a barrier, which the table copies when it folds the page.
var queryBuffers, refreshBuffers sync.Pool

func acquirePageBuffer(priority loadPriority) *[]byte {
	pool := &refreshBuffers
	if priority == priorityQuery {
		pool = &queryBuffers
	}
	if buffer, isPooled := pool.Get().(*[]byte); isPooled {
		return buffer
	}
	return new([]byte)
}

func releasePageBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxQueryBufferBytes {
		queryBuffers.Put(buffer)
	} else if cap(*buffer) <= maxRefreshBufferBytes {
		refreshBuffers.Put(buffer)
	}
}
