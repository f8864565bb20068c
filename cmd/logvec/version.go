package main

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// commit is set by the linker, because the go command records none in a container build or a linked Git worktree.
var commit string

func formatVersion() string {
	info, _ := debug.ReadBuildInfo()
	revision := commit
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			revision = cmp.Or(revision, setting.Value)
		}
	}
	return fmt.Sprintf("%s, commit %s, %s", info.Main.Version, cmp.Or(revision, "unknown"), info.GoVersion)
}
