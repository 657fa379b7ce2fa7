package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestWriteFileNeverReplacesAPrivateKey(t *testing.T) {
	const key = "-----BEGIN PRIVATE KEY-----\nAAAA\n-----END PRIVATE KEY-----\n"
	const certificate = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"
	for content, isKey := range map[string]bool{
		key: true, "\ufeff" + strings.ReplaceAll(key, "\n", "\r\n"): true, certificate + key: true,
		"\xff\xfe" + strings.Join(strings.Split(key, ""), "\x00"): true, strings.ReplaceAll(key, "PRIVATE", "OPENSSH PRIVATE"): true,
		certificate: false, "[\n  \"-----BEGIN PRIVATE KEY-----\"\n]": false, "": false,
	} {
		path, linkPath := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "link")
		require.NoError(t, os.Symlink(path, linkPath))
		for _, target := range []string{path, linkPath} {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			err := WriteFile(target, []byte("output"), 0o644)
			if isKept := string(require.Value(os.ReadFile(path))) == content; isKept != isKey || errors.Is(err, ErrPrivateKey) != isKey {
				t.Errorf("writing %s over %q gives error %v and keeps it: %t, expected %t", target, content, err, isKept, isKey)
			}
		}
	}
}
