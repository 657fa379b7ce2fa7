package export

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/durable"
)

const manifestFile = "manifest.json"

var tableFiles = []string{decisionsFile, votesFile, itemsFile}

type signFunc func(description []byte) ([]byte, error)

func newSignFunc(ctx context.Context, cluster *client.Client) signFunc {
	return func(description []byte) ([]byte, error) { return cluster.SignExport(ctx, description) }
}

// partManifest binds the tables of a part to its range, and to the key of the client that verified their entries.
// The checksums of Parquet cover neither page headers, footers nor Bloom filters.
type partManifest struct {
	Part string `json:"part"`
	// Digests has the SHA-256 of each of tableFiles.
	Digests   map[string]string `json:"sha256"`
	Signature []byte            `json:"signature"`
}

func (m *partManifest) computeSignature(sign signFunc) ([]byte, error) {
	return sign(fmt.Appendf(nil, "%q %q", m.Part, m.Digests))
}

// isSignedBy is false for a nil manifest.
func (m *partManifest) isSignedBy(sign signFunc) (bool, error) {
	if m == nil {
		return false, nil
	}
	signature, err := m.computeSignature(sign)
	return err == nil && bytes.Equal(m.Signature, signature), err
}

func hashFile(file io.Reader) (string, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, file)
	return hex.EncodeToString(hasher.Sum(nil)), err
}

// checkFile accepts any file for a nil manifest.
func (m *partManifest) checkFile(file *os.File) error {
	if m == nil {
		return nil
	}
	digest, err := hashFile(file)
	if err == nil && digest != m.Digests[filepath.Base(file.Name())] {
		return fmt.Errorf("its SHA-256 differs from that in %s, so it is damaged or of another part", manifestFile)
	}
	return err
}

// readManifest returns nil for a part of release 0.4 or earlier, which has none.
func (p part) readManifest(directory string) (*partManifest, error) {
	path := filepath.Join(directory, p.formatName(), manifestFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	manifest := &partManifest{}
	if err == nil {
		err = json.Unmarshal(content, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

func (w *partWriter) writeManifest(sign signFunc) error {
	manifest := partManifest{Part: w.formatName(), Digests: map[string]string{}}
	for _, table := range tableFiles {
		file, err := os.Open(filepath.Join(w.temporaryDirectory, table))
		if err != nil {
			return err
		}
		manifest.Digests[table], err = hashFile(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	var err error
	if manifest.Signature, err = manifest.computeSignature(sign); err != nil {
		return err
	}
	content, err := json.Marshal(manifest)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(w.temporaryDirectory, manifestFile), content, filePermissions)
}
