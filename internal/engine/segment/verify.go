package segment

import "github.com/nerola/logvec/internal/model/collection"

// verifyChunkSize is the memory of VerifyRanges, beside the trailer.
const verifyChunkSize = 2048 * blockSize

// VerifyRanges is Verify for a segment of any size. read fills destination from a position in the segment.
func VerifyRanges(entry *collection.Segment, read func(position int64, destination []byte) error) error {
	bodySize, err := computeBodySize(entry, int(entry.Length))
	if err != nil {
		return err
	}
	trailer := make([]byte, int(entry.Length)-bodySize)
	if err := read(int64(bodySize), trailer); err != nil {
		return err
	}
	if err := verifyTrailer(entry, trailer); err != nil {
		return err
	}
	buffer := make([]byte, min(bodySize, verifyChunkSize))
	for position := 0; position < bodySize; position += verifyChunkSize {
		chunk := buffer[:min(len(buffer), bodySize-position)]
		if err := read(int64(position), chunk); err != nil {
			return err
		}
		if err := verifyBlocks(entry, chunk, trailer, position/blockSize); err != nil {
			return err
		}
	}
	return nil
}
