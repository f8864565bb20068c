package version

import (
	"runtime/debug"
	"testing"
)

func TestRevisionOfInstalledModule(t *testing.T) {
	for moduleVersion, expected := range map[string]string{
		"v0.0.0-20270110162446-8c53c5750123":   "8c53c5750123",
		"v1.2.4-0.20270110162446-8c53c5750123": "8c53c5750123",
		"v1.2.3":                               "v1.2.3",
		"(devel)":                              "",
	} {
		if revision := findRevision(&debug.BuildInfo{Main: debug.Module{Version: moduleVersion}}); revision != expected {
			t.Errorf("module version %s: revision = %q, expected %q", moduleVersion, revision, expected)
		}
	}
}

func TestReleaseAbbreviatesOnlyAHash(t *testing.T) {
	defer func() { Commit = "" }()
	for commit, expected := range map[string]string{
		"8c53c5750123": "8c53c57",
		"8c53c5750123456789012345678901234567890a-dirty": "8c53c57-dirty",
		"v1.2.3": "v1.2.3",
	} {
		if Commit = commit; GetBuild().Release != expected {
			t.Errorf("commit %s: release = %q, expected %q", commit, GetBuild().Release, expected)
		}
	}
}
