package process

import (
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"
)

// fallbackMemoryBytes is assumed where the system does not report its memory.
const fallbackMemoryBytes = 8 << 30

// GetMemoryBytes returns the memory of the machine, or the lowest limit of the process's cgroup and its ancestors.
func GetMemoryBytes() int64 { return readMemoryBytes(os.DirFS("/")) }

func readMemoryBytes(root fs.FS) int64 {
	memoryBytes := int64(math.MaxInt64)
	if kibibytes, found := readNumber(root, "proc/meminfo", "MemTotal:"); found {
		memoryBytes = kibibytes << 10
	}
	for _, limitPath := range listCgroupPaths(root, "memory", "memory.limit_in_bytes", "memory.max") {
		if limitBytes, found := readNumber(root, limitPath, ""); found {
			memoryBytes = min(memoryBytes, limitBytes)
		}
	}
	if memoryBytes == math.MaxInt64 {
		return fallbackMemoryBytes
	}
	return memoryBytes
}

// readNumber returns the integer that follows label in a file.
func readNumber(root fs.FS, filePath, label string) (int64, bool) {
	data, _ := fs.ReadFile(root, filePath) // An unreadable file has no label.
	_, rest, _ := strings.Cut(string(data), label)
	fields := strings.Fields(rest)
	if len(fields) == 0 {
		return 0, false
	}
	value, err := strconv.ParseInt(fields[0], 10, 64)
	return value, err == nil
}
