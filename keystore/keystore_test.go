package keystore

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

var testKey = signing.DeriveKey(signing.Digest{1})

func formatSSHKey() string {
	return string(ssh.MarshalAuthorizedKey(require.Value(ssh.NewPublicKey(ed25519.PublicKey(testKey.GetPublicKey())))))
}

const vaultFile = `-----BEGIN DECLOG VAULT KEY-----
Transit-Key: teams/a/transit/operator
Version: 1

zswVB9wd3XKVlRwpCIjwla25BE0bc9aW5t8GXWg71Pw=
-----END DECLOG VAULT KEY-----
`

func readText(t *testing.T, text string) (*File, error) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return ReadFile(path)
}

func TestReadFileAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	t.Parallel()
	for _, text := range []string{formatSSHKey(), "# ann\n" + formatSSHKey(), vaultFile} {
		for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n"), strings.TrimSpace(text)} {
			if file, err := readText(t, saved); err != nil || !slices.Equal(file.PublicKey, testKey.GetPublicKey()) {
				t.Errorf("ReadFile of %q returned another key, or the error %v", saved, err)
			}
		}
	}
}

func TestReadFileNamesTheDefect(t *testing.T) {
	t.Parallel()
	for expected, text := range map[string]string{
		"no PEM block and no OpenSSH public key": "",
		"several OpenSSH public keys":            formatSSHKey() + formatSSHKey(),
		"name its .pub file":                     strings.ReplaceAll(vaultFile, vaultKeyType, "OPENSSH PRIVATE KEY"),
		"expected MOUNT/NAME":                    strings.Replace(vaultFile, "teams/a", "../sys", 1),
		`Version is "0"`:                         strings.Replace(vaultFile, "Version: 1", "Version: 0", 1),
		"public key has 0 bytes":                 strings.ReplaceAll(vaultFile, vaultKeyType, encryptedKeyType),
	} {
		_, err := readText(t, text)
		require.ErrorContains(t, err, expected)
	}
}

func TestSilentSignerIsNamedAfterItsTimeout(t *testing.T) {
	t.Parallel()
	key := &externalKey{
		publicKey: testKey.GetPublicKey(), describe: func() string { return "the signer" }, timeout: time.Millisecond,
		sign: func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, errors.New("use of closed connection")
		},
	}
	signature, err := signing.SignWithKey(t.Context(), key, func(signer signing.Signer) []byte {
		return signer.Sign(signing.Digest{})
	})
	require.ErrorContains(t, err, "the signer: no answer within 1ms")
	if signature != nil {
		t.Errorf("the signature is %x, expected none", signature)
	}
}

func FuzzParseContent(f *testing.F) {
	f.Add([]byte(vaultFile))
	f.Add([]byte(formatSSHKey()))
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := parseContent("key", content); err == nil && (file.load == nil) == (file.external == nil) {
			t.Error("the file has both a private key and an external one, or neither")
		}
	})
}
