package main

import (
	"fmt"
	"runtime/debug"

	"github.com/nerola/logvec/internal/platform/version"
)

func formatVersion() string {
	info, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("%s, commit %s, %s, binary version %d",
		info.Main.Version, version.GetCommit(), info.GoVersion, version.Binary)
}
