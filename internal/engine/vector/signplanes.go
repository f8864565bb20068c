package vector

// PlaneLineRowCount is the number of rows in one cache line of a sign plane. Plane i is a bitmap that holds the
// sign (1 is negative) of component i of every row, so a scan reads only the components that it selects.
const PlaneLineRowCount = 8 * cacheLineBytes

// GetPlaneSize returns the size in bytes of a sign plane. It is an odd number of cache lines, so that
// consecutive planes map to different cache sets.
func GetPlaneSize(rowCount int) int {
	return ((rowCount+PlaneLineRowCount-1)/PlaneLineRowCount | 1) * cacheLineBytes
}

// TransposeBlocks writes the signs of consecutive sign blocks to paddedDimension planes.
func TransposeBlocks(planes, blocks []byte, paddedDimension int) {
	planeSize, blockSize := len(planes)/paddedDimension, GetSignBlockSize(paddedDimension)
	for blockIndex := range len(blocks) / blockSize {
		for line := range paddedDimension / 8 {
			signs := (*[BlockRowCount]byte)(blocks[blockIndex*blockSize+line*BlockRowCount:])
			for firstRow := 0; firstRow < BlockRowCount; firstRow += 8 {
				var matrix uint64
				for row := range 8 {
					matrix |= uint64(signs[getSignColumn(firstRow+row)]) << (8 * row)
				}
				for bit := range 8 {
					// The product collects the lowest bit of each byte in its highest byte.
					planes[(8*line+bit)*planeSize+8*blockIndex+firstRow/8] = byte((matrix >> bit & 0x0101010101010101) * 0x0102040810204080 >> 56)
				}
			}
		}
	}
}
