package process

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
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
	for _, limitPath := range listCgroupLimitPaths(root) {
		if limitBytes, found := readNumber(root, limitPath, ""); found {
			memoryBytes = min(memoryBytes, limitBytes)
		}
	}
	if memoryBytes == math.MaxInt64 {
		return fallbackMemoryBytes
	}
	return memoryBytes
}

// listCgroupLimitPaths returns the files that may hold a memory limit, for both versions of cgroups. A line of
// /proc/self/cgroup is "hierarchy:controllers:path", with no controllers in version 2.
func listCgroupLimitPaths(root fs.FS) (limitPaths []string) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // Without the file there is no limit.
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		mountPath, fileName := "sys/fs/cgroup", "memory.max"
		if len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), "memory") {
			mountPath, fileName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if len(fields) < 3 || fields[1] != "" {
			continue
		}
		for group := path.Join("/", fields[2]); group != "/"; group = path.Dir(group) {
			limitPaths = append(limitPaths, path.Join(mountPath, group, fileName))
		}
		limitPaths = append(limitPaths, path.Join(mountPath, fileName))
	}
	return limitPaths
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
