package process

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strings"
)

// listCgroupPaths returns the files of controller that may hold a limit, in the process's cgroup and its ancestors. A line of
// /proc/self/cgroup is "hierarchy:controllers:path", with no controllers in version 2.
func listCgroupPaths(root fs.FS, controller, version1Name, version2Name string) (limitPaths []string) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // Without the file there is no limit.
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		mountPath, fileName := "sys/fs/cgroup", version2Name
		if len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), controller) {
			mountPath, fileName = path.Join(mountPath, controller), version1Name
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

// GetCPUQuota returns the lowest CPU limit of the process's cgroup and its ancestors in cores, or infinity. It can be below
// GOMAXPROCS, which the runtime rounds up, and to at least 2.
func GetCPUQuota() float64 { return readCPUQuota(os.DirFS("/")) }

func readCPUQuota(root fs.FS) float64 {
	coreCount := math.Inf(1)
	for _, quotaPath := range listCgroupPaths(root, "cpu", "cpu.cfs_quota_us", "cpu.max") {
		// Version 2 has "quota period" in one file, and version 1 two files. No limit is "max" or -1.
		quotaText, _ := fs.ReadFile(root, quotaPath)
		periodText, _ := fs.ReadFile(root, path.Join(path.Dir(quotaPath), "cpu.cfs_period_us"))
		var quota, period float64
		if _, err := fmt.Sscan(string(quotaText)+" "+string(periodText), &quota, &period); err == nil && quota > 0 && period > 0 {
			coreCount = min(coreCount, quota/period)
		}
	}
	return coreCount
}
