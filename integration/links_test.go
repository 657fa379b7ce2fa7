package integration

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// nonAnchorPattern matches the characters of a heading that its anchor omits.
	nonAnchorPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// The groups of these two patterns are a path and an optional anchor.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	pagePathPattern     = regexp.MustCompile(`[\s"(]((?:docs|journal|examples)/[\w/-]+\.md)(?:#([\w-]+))?`)
)

func TestLinksAndAnchorsResolve(t *testing.T) {
	t.Parallel()
	checkLinks(t, "..")
}

// checkLinks checks the relative links of the Markdown files below root, and the paths of pages that source files name.
func checkLinks(t *testing.T, root string) {
	linkCount := 0
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && path != root && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")) {
			return filepath.SkipDir
		}
		pattern, baseDirectory := pagePathPattern, root
		if extension := filepath.Ext(path); extension == ".md" {
			pattern, baseDirectory = relativeLinkPattern, filepath.Dir(path)
		} else if !slices.Contains([]string{".go", ".js", ".proto", ".service", ".tf", ".toml", ".txtpb", ".yml"}, extension) {
			return nil
		}
		for _, match := range pattern.FindAllStringSubmatch(readWithoutCodeBlocks(path), -1) {
			linkCount++
			target, anchor := path, match[2]
			if match[1] != "" {
				target = filepath.Join(baseDirectory, match[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s has a dead link: %v", path, err)
			} else if anchor != "" && !hasAnchor(target, anchor) {
				t.Errorf("%s has a dead link: %s has no anchor %q", path, target, anchor)
			}
		}
		return nil
	}))
	if linkCount == 0 {
		t.Errorf("directory %s has no relative link", root)
	}
}

func readWithoutCodeBlocks(path string) string {
	return codeBlockPattern.ReplaceAllString(string(require.Value(os.ReadFile(path))), "")
}

func hasAnchor(path, anchor string) bool {
	if strings.Contains(string(require.Value(os.ReadFile(path))), `<a id="`+anchor+`">`) {
		return true
	}
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(readWithoutCodeBlocks(path), -1), func(match []string) bool {
		return strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}
