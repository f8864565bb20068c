package version

import (
	"cmp"
	"regexp"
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

// pseudoVersionPattern matches the module version of an untagged commit, which ends with its time and its hash.
var pseudoVersionPattern = regexp.MustCompile(`[-.]\d{14}-([0-9a-f]{12})$`)

// GetCommit returns the Git commit of this binary, possibly with the suffix "-dirty", or else its tag or "unknown".
func GetCommit() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(Commit, findRevision(cmp.Or(info, &debug.BuildInfo{})), "unknown")
}

// findRevision falls back to the module version, which is all that `go install MODULE@VERSION` records.
func findRevision(info *debug.BuildInfo) string {
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			return setting.Value
		}
	}
	if match := pseudoVersionPattern.FindStringSubmatch(info.Main.Version); match != nil {
		return match[1]
	}
	if info.Main.Version == "(devel)" {
		return ""
	}
	return info.Main.Version
}

var hashPattern = regexp.MustCompile(`^([0-9a-f]{7})[0-9a-f]*`)

// GetBuild returns the Build of this process.
func GetBuild() Build {
	return Build{Release: hashPattern.ReplaceAllString(GetCommit(), "$1"), BinaryVersion: Binary}
}
