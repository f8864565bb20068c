package process

import (
	"testing"
	"testing/fstest"
)

func TestMemoryIsTheLowestLimitOfAnyAncestorCgroup(t *testing.T) {
	root := fstest.MapFS{
		"proc/meminfo":                                       {Data: []byte("MemTotal: 8 kB\n")},
		"sys/fs/cgroup/app.slice/memory.max":                 {Data: []byte("4000\n")},
		"sys/fs/cgroup/app.slice/unlimited/memory.max":       {Data: []byte("max\n")},
		"sys/fs/cgroup/app.slice/limited/memory.max":         {Data: []byte("3000\n")},
		"sys/fs/cgroup/memory/memory.limit_in_bytes":         {Data: []byte("2000\n")},
		"sys/fs/cgroup/memory/limited/memory.limit_in_bytes": {Data: []byte("1000\n")},
	}
	for memberships, expected := range map[string]int64{
		"": 8192, "0::/\n": 8192, "0::/app.slice/unlimited\n": 4000, "0::/app.slice/limited\n": 3000,
		"5:cpu:/limited\n4:memory:/docker/unmounted\n": 2000, "4:cpu,memory:/limited\n0::/\n": 1000,
	} {
		root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(memberships)}
		if memoryBytes := readMemoryBytes(root); memoryBytes != expected {
			t.Errorf("memberships=%q: memory_bytes=%d, expected %d", memberships, memoryBytes, expected)
		}
	}
}
