package process

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestCPUQuotaIsTheLowestLimitOfAnyAncestorCgroup(t *testing.T) {
	root := fstest.MapFS{
		"sys/fs/cgroup/app.slice/cpu.max":             {Data: []byte("150000 100000\n")},
		"sys/fs/cgroup/app.slice/unlimited/cpu.max":   {Data: []byte("max 100000\n")},
		"sys/fs/cgroup/cpu/cpu.cfs_quota_us":          {Data: []byte("-1\n")},
		"sys/fs/cgroup/cpu/cpu.cfs_period_us":         {Data: []byte("100000\n")},
		"sys/fs/cgroup/cpu/limited/cpu.cfs_quota_us":  {Data: []byte("50000\n")},
		"sys/fs/cgroup/cpu/limited/cpu.cfs_period_us": {Data: []byte("100000\n")},
	}
	for memberships, expected := range map[string]float64{
		"0::/app.slice/unlimited\n": 1.5, "0::/other\n": math.Inf(1), "3:cpu,cpuacct:/limited\n2:cpuset:/\n": 0.5, "3:cpu,cpuacct:/\n": math.Inf(1),
	} {
		root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(memberships)}
		if coreCount := readCPUQuota(root); coreCount != expected {
			t.Errorf("memberships=%q: core_count=%g, expected %g", memberships, coreCount, expected)
		}
	}
}
