package secrets

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestSecretIsFoundInShortBase64LinesAndOctalDumps(t *testing.T) {
	settings := "GITHUB_TOKEN=" + generateToken("ghp_", alphanumerics, 36) + "\n"
	if ScanContent([]byte(settings)) == nil {
		t.Fatal("the scan misses the token in clear text")
	}
	var octalDump string // The format is that of od without options.
	for offset := 0; offset+1 < len(settings); offset += 2 {
		if offset%16 == 0 {
			octalDump += fmt.Sprintf("\n%07o", offset)
		}
		octalDump += fmt.Sprintf(" %06o", int(settings[offset])|int(settings[offset+1])<<8)
	}
	for name, content := range map[string]string{"base64": wrapLines(encodeBase64(settings), 16, "\n"), "octal": octalDump} {
		t.Run(name, func(t *testing.T) {
			var violation error
			if ScanContent([]byte(content)) == nil {
				violation = errors.New("the scan misses the token")
			}
			knownbug.ExpectFailure(t, "V5-135", violation, "misses the token")
		})
	}
}
