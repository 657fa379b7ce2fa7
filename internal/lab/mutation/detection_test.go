//go:build mutation

package mutation

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

var lowPriorityCommand = flag.String("low-priority", "nice",
	"command that runs the compiler and the simulator, so that they do not starve tests with timeouts")

// writeOverlay writes the patched files and returns the argument of go's -overlay flag.
func writeOverlay(t *testing.T, patches []patch) string {
	t.Helper()
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	replacements := map[string]string{}
	for path, content := range applyPatches(t, patches) {
		replacements[path] = writeFile(strconv.Itoa(len(replacements))+".go", []byte(content))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return writeFile("overlay.json", overlay)
}

// TestMutantsAreDetected requires a failure of the named test with the expected message,
// so a mutant that does not compile or that fails for another reason does not count.
func TestMutantsAreDetected(t *testing.T) {
	cache := newBuildCache(t)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"-vet=off", "-overlay", writeOverlay(t, m.patches), "-run", "^" + m.testName + "$"}
			if m.testPackage == simPackage {
				arguments = append(arguments, "-exec", *lowPriorityCommand)
			}
			output, err := cache.clone(t).buildCommand(t, "test", append(arguments, m.testPackage)).CombinedOutput()
			if _, report, hasFailed := strings.Cut(string(output), "--- FAIL: "+m.testName); hasFailed {
				for line := range strings.Lines(report) {
					if strings.Contains(line, "_test.go:") && regexp.MustCompile(m.expectedMessage).MatchString(line) {
						t.Logf("detected by %s: %.250s", m.testName, strings.TrimSpace(line))
						return
					}
				}
			}
			t.Errorf("the mutant survived: expected %s to fail with %q, but go test returned %v:\n%.2000s", m.testName, m.expectedMessage, err, output)
		})
	}
}
