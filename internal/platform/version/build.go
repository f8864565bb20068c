package version

import (
	"runtime/debug"
	"sync"
)

// Build describes the binary of a node. It is zero for release 52382ff, which reports none.
type Build struct {
	// Release is the abbreviated Git commit, with "+modified" if the working tree differed from it, or "development".
	Release string `json:"release"`
	// BinaryVersion is the binary's value of Binary.
	BinaryVersion Version `json:"binary_version"`
}

// GetBuild returns the Build of this process.
func GetBuild() Build { return Build{Release: getRelease(), BinaryVersion: Binary} }

var getRelease = sync.OnceValue(func() string {
	const commitLength = 7
	release, suffix := "development", ""
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision" && len(setting.Value) >= commitLength:
				release = setting.Value[:commitLength]
			case setting.Key == "vcs.modified" && setting.Value == "true":
				suffix = "+modified"
			}
		}
	}
	return release + suffix
})
