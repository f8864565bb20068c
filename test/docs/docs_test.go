// Package docs checks that what the Markdown files refer to exists.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	pagePathPattern    = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md\b`)
	testNamePattern    = regexp.MustCompile(`(?:\b[a-z0-9]+\.)?\b(?:Test|Fuzz|Benchmark)[A-Z]\w*`)
	testFuncPattern    = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
	makeTargetPattern  = regexp.MustCompile("(?m)(?:^|`)make ([a-z][\\w-]*)")
)

// readFiles returns the contents of the repository's files with suffix, by path.
func readFiles(t *testing.T, suffix string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	err := fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && filePath != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules" || entry.Name() == "logvec-data"):
			return fs.SkipDir
		case !entry.IsDir() && strings.HasSuffix(filePath, suffix):
			data, err := fs.ReadFile(repository, filePath)
			contents[filePath] = string(data)
			return err
		}
		return nil
	})
	if err != nil || len(contents) == 0 {
		t.Fatalf("read files with suffix=%s: file_count=%d err=%v", suffix, len(contents), err)
	}
	return contents
}

// listAnchors returns the anchors that GitHub gives to the headings of page.
func listAnchors(page string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	pages := readFiles(t, ".md")
	for pagePath, page := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
			relativePath, anchor, _ := strings.Cut(match[1], "#")
			targetPath := pagePath
			if relativePath != "" {
				targetPath = path.Join(path.Dir(pagePath), relativePath)
			}
			if _, err := fs.Stat(repository, targetPath); err != nil {
				t.Errorf("%s: link=%s: %v", pagePath, match[1], err)
			} else if anchor != "" && !slices.Contains(listAnchors(pages[targetPath]), anchor) {
				t.Errorf("%s: link=%s names no heading", pagePath, match[1])
			}
		}
	}
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	pages := readFiles(t, ".md")
	for pagePath := range pages {
		entryPath, isEntry := strings.CutPrefix(pagePath, "journal/")
		if isEntry && entryPath != "README.md" && !strings.Contains(pages["journal/README.md"], "]("+entryPath+")") {
			t.Errorf("journal/README.md has no link to %s", entryPath)
		}
	}
}

func TestPagesNamedInCodeExist(t *testing.T) {
	for sourcePath, source := range readFiles(t, ".go") {
		for _, pagePath := range pagePathPattern.FindAllString(source, -1) {
			if _, err := fs.Stat(repository, pagePath); err != nil {
				t.Errorf("%s: %v", sourcePath, err)
			}
		}
	}
}

func TestNamedTestsAndMakeTargetsExist(t *testing.T) {
	isDefined := map[string]bool{}
	for sourcePath, source := range readFiles(t, "_test.go") {
		for _, match := range testFuncPattern.FindAllStringSubmatch(source, -1) {
			isDefined[match[1]], isDefined[path.Base(path.Dir(sourcePath))+"."+match[1]] = true, true
		}
	}
	makefile := readFiles(t, "Makefile")["Makefile"]
	for pagePath, page := range readFiles(t, ".md") {
		// The journal also describes code that was removed.
		if strings.HasPrefix(pagePath, "journal/") {
			continue
		}
		for _, name := range testNamePattern.FindAllString(page, -1) {
			if !isDefined[name] {
				t.Errorf("%s: test=%s does not exist", pagePath, name)
			}
		}
		for _, match := range makeTargetPattern.FindAllStringSubmatch(page, -1) {
			if !strings.Contains(makefile, "\n"+match[1]+":") {
				t.Errorf("%s: target=%s is not in the Makefile", pagePath, match[1])
			}
		}
	}
}
