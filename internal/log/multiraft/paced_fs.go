package multiraft

import (
	"context"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/overload"
)

// pebbleCompactionCategory marks the tables that a compaction writes. Those of a flush release the WAL, so only their CPU time is paced.
const pebbleCompactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// pacedFS makes the checkpoint store's flushes and compactions background work. Pebble writes tables without a lock.
type pacedFS struct {
	vfs.FS
	ctx        context.Context
	controller *overload.Controller
}

func (p pacedFS) Unwrap() vfs.FS { return p.FS }

func (p pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	flow := p.controller.GetFlow(overload.ClassUrgent)
	if category == pebbleCompactionCategory {
		flow = p.controller.GetFlow(overload.ClassMaintenance)
	}
	return pacedFile{file, p.ctx, flow, flow.NewTimeSlice()}, nil
}

type pacedFile struct {
	vfs.File
	ctx   context.Context
	flow  *overload.Flow
	slice *overload.TimeSlice
}

func (f pacedFile) Write(data []byte) (int, error) {
	_ = f.flow.AcquireBytes(f.ctx, len(data)) // A store that is closing writes without delay.
	f.slice.YieldIfDue()
	return f.File.Write(data)
}
