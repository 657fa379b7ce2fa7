package collection

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/signing"
)

const sampleSecretBytes, maxSecretFileBytes = 32, 1024

// ErrMissingSecret is the error of ReadSample if the secret of a draw is neither published nor in the directory.
var ErrMissingSecret = errors.New("missing secret")

// SecretDirectory holds one file for the secret of each draw, named by the secret's hash.
//
// The seed of a draw is the hash of its secret and its entry. The leader that chooses the entry's height and time does
// not know the secret, and the operators sign the secret's hash before the entry exists. So neither can try seeds.
type SecretDirectory string

// GetSecretDirectory returns the directory beside a client's configuration file.
func GetSecretDirectory(configPath string) SecretDirectory {
	return SecretDirectory(filepath.Join(filepath.Dir(configPath), "sample-secrets"))
}

func hashSecret(secret []byte) signing.Digest { return signing.Hash("sample-secret", secret) }

// GetPath returns the file of the secret with the given hash.
func (d SecretDirectory) GetPath(secretHash []byte) string {
	return filepath.Join(string(d), hex.EncodeToString(secretHash)+".secret")
}

// CreateSecret returns the value of SampleDraw.secret_hash for a new secret, once that is durable.
func (d SecretDirectory) CreateSecret() ([]byte, error) {
	secret := make([]byte, sampleSecretBytes)
	rand.Read(secret)
	digest := hashSecret(secret)
	err := durable.CreateDirectory(string(d), 0o700)
	if err == nil {
		err = durable.CreateFile(d.GetPath(digest[:]), fmt.Appendf(nil, "%x\n", secret), 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("store the secret of the draw beside the file of --config: %w", err)
	}
	return digest[:], nil
}

func (d SecretDirectory) readSecret(secretHash signing.Digest) ([]byte, error) {
	path := d.GetPath(secretHash[:])
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: copy %s from the operator who drafted the draw; "+
			"if it is lost, begin again with --end-observation and --observe", ErrMissingSecret, path)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(file), maxSecretFileBytes))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	secret, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	if err != nil || hashSecret(secret) != secretHash {
		return nil, fmt.Errorf("%s does not have the secret of the draw's secret_hash in hexadecimal", path)
	}
	return secret, nil
}
