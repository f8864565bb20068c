package segment

import (
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// A block of a mapped file can change between its verification and its use. Whatever is derived from such a file is
// therefore published only after VerifyUsedBlocks. Accesses do not identify their caller, so each block records the
// Epoch of its latest access, and a caller also verifies the blocks of concurrent callers.

// Epoch is a logical time of the process.
type Epoch uint64

var currentEpoch atomic.Uint64

// StartEpoch returns an Epoch that is greater than that of every earlier access.
func StartEpoch() Epoch { return Epoch(currentEpoch.Add(1)) }

// groupBlockCount blocks, or 2 MiB, cost VerifyUsedBlocks one load if none of them was accessed.
const groupBlockCount = 128

// blockVerificationCost estimates the CPU time of one block's checksum.
const blockVerificationCost = time.Microsecond

// blockGroup holds the epochs of groupBlockCount consecutive blocks.
type blockGroup struct {
	// maxAccessEpoch is the maximum of accessEpochs.
	maxAccessEpoch atomic.Uint64
	accessEpochs   [groupBlockCount]atomic.Uint64
	// verificationEpochs holds the epoch at which VerifyUsedBlocks last began a successful verification.
	verificationEpochs [groupBlockCount]atomic.Uint64
}

func storeMaximum(maximum *atomic.Uint64, value uint64) {
	for stored := maximum.Load(); stored < value && !maximum.CompareAndSwap(stored, value); {
		stored = maximum.Load()
	}
}

func (f *blockFile) recordAccess(block int) {
	group, epoch := &f.blockGroups[block/groupBlockCount], currentEpoch.Load()
	storeMaximum(&group.accessEpochs[block%groupBlockCount], epoch)
	storeMaximum(&group.maxAccessEpoch, epoch)
}

// VerifyUsedBlocks verifies the blocks of a mapped file that were accessed at or after startEpoch. A damaged
// block is raised like an unreadable page, so the caller needs pagefault.Recover.
func (s *Indexed) VerifyUsedBlocks(startEpoch Epoch) {
	_ = s.VerifyUsedBlocksWithMeter(startEpoch, nil) // A nil Meter never fails.
}

// VerifyUsedBlocksWithMeter is VerifyUsedBlocks as a computation of meter. After an error of meter, blocks remain unverified.
func (s *Indexed) VerifyUsedBlocksWithMeter(startEpoch Epoch, meter *overload.Meter) error {
	f := &s.file
	if f.blockGroups == nil {
		return nil
	}
	endEpoch := StartEpoch()
	for groupIndex := range f.blockGroups {
		group := &f.blockGroups[groupIndex]
		if Epoch(group.maxAccessEpoch.Load()) < startEpoch {
			continue
		}
		for index := range groupBlockCount {
			if Epoch(group.accessEpochs[index].Load()) < startEpoch || Epoch(group.verificationEpochs[index].Load()) >= endEpoch {
				continue
			}
			if err := meter.Charge(blockVerificationCost); err != nil {
				return err
			}
			block, epoch := groupIndex*groupBlockCount+index, currentEpoch.Load()
			if verifyBlocks(&f.entry, f.body, f.trailer, block, block+1) != nil {
				pagefault.RaiseFault(f.body[block*blockSize:])
			}
			storeMaximum(&group.verificationEpochs[index], epoch)
		}
	}
	return nil
}
