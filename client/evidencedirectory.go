package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
)

// ReadEvidenceDirectories returns the bundle of the files in directories, of which a missing one counts as empty.
// Hidden files are left out. An item's kind is that of its attestation, or else its file name up to the first dot,
// truncated to bundle.MaxKindLength.
func ReadEvidenceDirectories(maxBundleBytes uint64, directories ...string) (*bundle.Bundle, error) {
	var references []evidenceReference
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			kind, _, _ := strings.Cut(entry.Name(), ".")
			if kind == "" || strings.HasSuffix(entry.Name(), AttestationSuffix) {
				continue
			}
			path := filepath.Join(directory, entry.Name())
			attestation, err := ReadAttestationFile(path)
			if err != nil {
				return nil, err
			}
			if kind = strings.ToValidUTF8(kind[:min(len(kind), bundle.MaxKindLength)], ""); attestation != nil {
				kind = attestation.Kind
			}
			references = append(references, evidenceReference{File: path, Kind: kind})
		}
	}
	return readBundle("", references, maxBundleBytes)
}
