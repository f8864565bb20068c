package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// clockTicksPerSecond is USER_HZ, the unit of the CPU times in /proc/PID/stat.
const clockTicksPerSecond = 100

// pidList is a flag.Value of comma-separated process ids.
type pidList []int

func (pids *pidList) String() string { return fmt.Sprint([]int(*pids)) }

func (pids *pidList) Set(value string) error {
	for text := range strings.SplitSeq(value, ",") {
		pid, err := strconv.Atoi(text)
		if err != nil || readStatFields(pid) == nil {
			return fmt.Errorf("pid %q is not a running process", text)
		}
		*pids = append(*pids, pid)
	}
	return nil
}

// readStatFields returns the fields of /proc/PID/stat after the command name, or nil if pid has exited.
func readStatFields(pid int) []string {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil || len(content) == 0 {
		return nil
	}
	return strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
}

// listProcessTree returns rootPIDs and all their descendants.
func listProcessTree(rootPIDs []int) []int {
	children := map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || slices.Contains(rootPIDs, pid) {
			continue
		}
		if fields := readStatFields(pid); fields != nil {
			parentPID, _ := strconv.Atoi(fields[1])
			children[parentPID] = append(children[parentPID], pid)
		}
	}
	tree := slices.Clone(rootPIDs)
	for index := 0; index < len(tree); index++ {
		tree = append(tree, children[tree[index]]...)
	}
	return tree
}

// readCPUSeconds sums utime, stime, cutime and cstime over the process trees of rootPIDs.
func readCPUSeconds(rootPIDs []int) (seconds float64) {
	for _, pid := range listProcessTree(rootPIDs) {
		if fields := readStatFields(pid); fields != nil {
			for _, field := range fields[11:15] {
				ticks, _ := strconv.ParseFloat(field, 64)
				seconds += ticks / clockTicksPerSecond
			}
		}
	}
	return seconds
}

func readOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// memoryUsage sums over processes: rssKiB counts a shared page once per process, pssKiB once in total.
type memoryUsage struct {
	rssKiB, pssKiB  float64
	descriptorCount int
}

func readMemoryUsage(rootPIDs []int) (usage memoryUsage) {
	for _, pid := range listProcessTree(rootPIDs) {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
		for line := range strings.Lines(string(content)) {
			var kibibytes float64
			if _, err := fmt.Sscanf(line, "Rss: %f", &kibibytes); err == nil {
				usage.rssKiB += kibibytes
			} else if _, err := fmt.Sscanf(line, "Pss: %f", &kibibytes); err == nil {
				usage.pssKiB += kibibytes
			}
		}
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
		usage.descriptorCount += len(descriptors)
	}
	return usage
}
