package ledger

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// The recorded histories do not reach every rule, so an edit that forks an upgraded log could pass them.
// Change expectedDigest only after a comparison with commit a1a6e503 has shown that the edit changes no result.
func TestFrozenSourcesAreUnchanged(t *testing.T) {
	t.Parallel()
	const expectedDigest = "02cd9d0f166e4c430fbcbff10d2fdbe8d9a1c22e3c7871a0981557ccbc197424"
	files, hash := os.DirFS(".."), sha256.New()
	for _, pattern := range []string{"*/*.go", "schema/*.binpb"} {
		for _, name := range require.Value(fs.Glob(files, pattern)) {
			if !strings.HasSuffix(name, "_test.go") {
				hash.Write(fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(require.Value(fs.ReadFile(files, name))), name))
			}
		}
	}
	if digest := fmt.Sprintf("%x", hash.Sum(nil)); digest != expectedDigest {
		t.Errorf("the sources in internal/legacy have the digest %s, expected %s", digest, expectedDigest)
	}
}
