package secrets

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	gitleaks "github.com/zricethezav/gitleaks/v8/config"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// A validator trusts a client's scan under its own RulesID, so no change of the scan may keep that value.
func TestRulesIDCoversTheSources(t *testing.T) {
	hash := sha256.New()
	hash.Write([]byte(gitleaks.DefaultConfig))
	for _, file := range require.Value(os.ReadDir(".")) {
		if name := file.Name(); name == "rules.toml" ||
			strings.HasSuffix(name, ".go") && !strings.HasSuffix(name, "_test.go") {
			source := bytes.ReplaceAll(require.Value(os.ReadFile(name)), []byte("\r\n"), []byte("\n"))
			hash.Write(bytes.Replace(source, []byte(`RulesID = "`+RulesID+`"`), nil, 1))
		}
	}
	if expected := hex.EncodeToString(hash.Sum(nil)[:8]); RulesID != expected {
		t.Errorf("RulesID is %q, expected %q", RulesID, expected)
	}
}
