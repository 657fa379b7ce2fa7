package export

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestNoFlippedBitHidesAnEntry(t *testing.T) {
	directory, parts := writeSyntheticExport(t, 2, 2)
	selector := SelectByItem([][]byte{new(computeItemDigest(1, 1))[:]})
	for _, name := range append([]string{manifestFile}, tableFiles...) {
		path := filepath.Join(directory, parts[0].formatName(), name)
		content := require.Value(os.ReadFile(path))
		for offset := 0; offset < len(content); offset += 1 + len(content)/300 {
			damaged := slices.Clone(content)
			damaged[offset] ^= 1 << (offset % 8)
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			indexes, signedParts, err := scanParts(t.Context(), directory, "log", signAsExporter, parts, parts[0], selector)
			if err == nil && len(signedParts) > 0 && !slices.Equal(indexes, []uint64{1}) {
				t.Fatalf("after a flip at offset %d of %s, the candidates are %d, expected 1", offset, name, indexes)
			}
			if name != manifestFile && parts[0].checkTables(directory, "log") == nil {
				t.Fatalf("the check accepts a flip at offset %d of %s", offset, name)
			}
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, parts[0].checkTables(directory, "log"))
}

func TestEditedPartIsNotTrusted(t *testing.T) {
	directory, parts := writeSyntheticExport(t, 4, 2)
	getPath := func(index int, name string) string { return filepath.Join(directory, parts[index].formatName(), name) }
	listSignedParts := func() ([]part, error) {
		_, signedParts, err := scanParts(t.Context(), directory, "log", signAsExporter, parts, part{0, 4}, SelectByItem(nil))
		return signedParts, err
	}
	if signedParts := require.Value(listSignedParts()); !slices.Equal(signedParts, parts) {
		t.Fatalf("the signed parts are %v, expected %v", signedParts, parts)
	}
	require.NoError(t, os.WriteFile(getPath(0, itemsFile), require.Value(os.ReadFile(getPath(1, itemsFile))), 0o600))
	_, err := listSignedParts()
	require.ErrorContains(t, err, "of another part")

	manifest := require.Value(parts[0].readManifest(directory))
	manifest.Digests[itemsFile] = require.Value(parts[1].readManifest(directory)).Digests[itemsFile]
	require.NoError(t, os.WriteFile(getPath(0, manifestFile), require.Value(json.Marshal(manifest)), 0o600))
	if signedParts := require.Value(listSignedParts()); !slices.Equal(signedParts, parts[1:]) {
		t.Errorf("the signed parts are %v after an edit, expected %v", signedParts, parts[1:])
	}

	require.NoError(t, os.CopyFS(filepath.Join(directory, part{4, 6}.formatName()), os.DirFS(getPath(1, ""))))
	require.ErrorContains(t, part{4, 6}.checkTables(directory, "log"), "it was exported as")
}

// An entry of version 1 states no panel. Its panel follows from its proposal ID.
func TestRuleKeyHasThePanelOfAVersion1Entry(t *testing.T) {
	log := genesistest.NewWithPanels(64, signingtest.Verifier{}).Log
	domain := log.FindDomain(domains.Firewall)
	for _, panel := range domain.Rule.Panels {
		decision := &verify.Decision{Configuration: log, Rule: domain.Rule, PinnedPanel: panel, Entry: &pb.Entry{Decision: &pb.Decision{PolicyDigest: domain.Policy.Digest[:]}}}
		if number := buildRows(decision, nil, "").decision.Panel; number != panel.Number {
			t.Errorf("the row has panel %d, expected %d", number, panel.Number)
		}
	}
}
