package signing_test

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// V6-14.
func TestReadKeyFileReportsAnEncryptedKey(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "key")
	content := pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte{0x30, 0}})
	require.NoError(t, os.WriteFile(path, content, 0o600))
	if _, err := signing.ReadKeyFile(path); err == nil || !strings.Contains(err.Error(), "is encrypted") {
		t.Errorf("ReadKeyFile returned the error %v, expected one that names the encryption", err)
	}
}
