package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func generateUnusedKey(t *testing.T, keyFile string) {
	t.Helper()
	require.NoError(t, signing.WriteKeyFile(keyFile, signing.GenerateKey()))
	require.NoError(t, MarkKeyUnused(keyFile))
}

// requireFirstStart opens an empty watermark directory, and checks whether that counts as the key's first start.
func requireFirstStart(t *testing.T, keyFile string, isExpected bool) {
	t.Helper()
	n := &node{config: Config{KeyFile: keyFile, DataDirectory: t.TempDir(), WatermarkDirectory: t.TempDir()}, fileSystem: vfs.Default, log: &genesis.Log{}}
	require.Value(n.openWatermarkDirectory())
	if hasWatermark := n.config.HasLocalState(n.log.ID); hasWatermark != isExpected {
		t.Errorf("the start with %s created a watermark: %t, expected %t", keyFile, hasWatermark, isExpected)
	}
}

func TestKeyWithoutAMemberFileHasOneFirstStart(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "validator.key")
	generateUnusedKey(t, keyFile)
	requireFirstStart(t, keyFile, true)
	requireFirstStart(t, keyFile, false)
}

func TestEachKeyInASharedDirectoryHasOneFirstStart(t *testing.T) {
	directory := t.TempDir()
	keyFiles := []string{filepath.Join(directory, "a.key"), filepath.Join(directory, "b.key"), filepath.Join(directory, "c.key")}
	for _, keyFile := range keyFiles {
		generateUnusedKey(t, keyFile)
		require.Value(MoveKeygenMarker(keyFile))
	}
	for _, keyFile := range keyFiles {
		requireFirstStart(t, keyFile, true)
		requireFirstStart(t, keyFile, false)
	}
}

// The installation steps are repeated on a new host, and the key from a backup then replaces the generated one.
func TestMarkerOfAReplacedKeyIsNoFirstStart(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "validator.key")
	generateUnusedKey(t, keyFile)
	require.Value(MoveKeygenMarker(keyFile))
	require.NoError(t, os.Remove(keyFile))
	require.NoError(t, signing.WriteKeyFile(keyFile, signing.GenerateKey()))
	requireFirstStart(t, keyFile, false)
}

func TestMarkerOfARotatedKeyIsNoFirstStart(t *testing.T) {
	directory := t.TempDir()
	config := Config{KeyFile: filepath.Join(directory, "validator.key"), NextKeyFile: filepath.Join(directory, "next.key")}
	require.NoError(t, signing.WriteKeyFile(config.KeyFile, signing.GenerateKey()))
	generateUnusedKey(t, config.NextKeyFile)
	require.Value(MoveKeygenMarker(config.NextKeyFile))
	require.Value((&node{config: config, fileSystem: vfs.Default, log: &genesis.Log{}}).openWatermarkDirectory())
	require.NoError(t, os.Rename(config.NextKeyFile, config.KeyFile))
	requireFirstStart(t, config.KeyFile, false)
}
