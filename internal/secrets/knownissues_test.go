package secrets

import (
	"encoding/ascii85"
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
)

func TestSecretWithoutARecognizableFormIsFound(t *testing.T) {
	const zlibHeaderBytes = 2
	token := generateToken(" ghp_", alphanumerics, 36)
	encoded := make([]byte, ascii85.MaxEncodedLen(len(token)))
	for name, content := range map[string]string{
		"Ascii85":                     string(encoded[:ascii85.Encode(encoded, []byte(token))]),
		"raw DEFLATE":                 compressWithZlib(token)[zlibHeaderBytes:],
		"unnamed key far from its ID": generateToken("AccessKeyId: AKIA", upperCaseLetters, 16) + strings.Repeat("\nanother line", 100) + generateToken(" ", alphanumerics, 40),
		"password with spaces":        `{"password": "correct horse battery staple"}`,
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			if ScanContent([]byte(content)) == nil {
				violation = errors.New("the scan has no finding")
			}
			knownbug.ExpectFailure(t, "P11", violation)
		})
	}
}
