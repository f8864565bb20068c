package version

import (
	"cmp"
	"runtime/debug"
)

// Build describes the binary of a node.
type Build struct {
	// Release is the abbreviated result of GetCommit.
	Release string `json:"release"`
	// BinaryVersion is the binary's value of Binary.
	BinaryVersion Version `json:"binary_version"`
}

// Commit is set by the linker, because the go command records none in a container build or a linked Git worktree.
var Commit string

// GetCommit returns the Git commit of this binary, possibly with the suffix "-dirty", or "unknown".
func GetCommit() string {
	revision := Commit
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				revision = cmp.Or(revision, setting.Value)
			}
		}
	}
	return cmp.Or(revision, "unknown")
}

// GetBuild returns the Build of this process.
func GetBuild() Build {
	const abbreviatedLength, hashLength = 7, 40
	release := GetCommit()
	if len(release) >= hashLength {
		release = release[:abbreviatedLength] + release[hashLength:]
	}
	return Build{Release: release, BinaryVersion: Binary}
}
