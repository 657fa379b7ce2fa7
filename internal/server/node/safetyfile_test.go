package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

var votedState = &pb.SafetyState{Epoch: 1, VotedView: &pb.ConsensusView{Term: 1, Round: 7}}

// createNodeWithNewKey does what keygen does, for a validator whose key is in keyDirectory.
func createNodeWithNewKey(t *testing.T, keyDirectory string, validator int) *node {
	t.Helper()
	log := genesistest.New(4, signingtest.Verifier{}).Log
	n := &node{fileSystem: vfs.Default, log: log, record: log.Validators[validator], key: signing.GenerateKey(), logger: slog.New(slog.DiscardHandler)}
	n.config.KeyFile = filepath.Join(keyDirectory, n.record.GetName()+".key")
	require.Value(n.config.CreateBlankSafetyFile(n.key))
	return n
}

func (n *node) requireSafetyFile(t *testing.T, dataState *pb.SafetyState, isExpected bool) *pb.SafetyState {
	t.Helper()
	state, _ := require.Value(n.openSafetyFile(dataState)).GetInitialState()
	if (state != nil) != isExpected {
		t.Fatalf("the safety file is present: %t, expected %t", !isExpected, isExpected)
	}
	return state
}

func TestEachKeyHasOneFirstStart(t *testing.T) {
	for _, watermarkDirectory := range []string{"", t.TempDir()} {
		keyDirectory := t.TempDir()
		nodes := []*node{createNodeWithNewKey(t, keyDirectory, 0), createNodeWithNewKey(t, keyDirectory, 1)}
		for _, isFirstStart := range []bool{true, false} {
			for _, n := range nodes {
				n.config.WatermarkDirectory = watermarkDirectory
				n.requireSafetyFile(t, nil, isFirstStart)
			}
			require.NoError(t, os.RemoveAll(nodes[0].config.GetWatermarkDirectory()))
		}
	}
}

func TestBlankFileOfAnotherKeyIsIgnored(t *testing.T) {
	n := createNodeWithNewKey(t, t.TempDir(), 0)
	n.key = signing.GenerateKey()
	n.requireSafetyFile(t, nil, false)
}

// Such a blank file is that of a rotated key, or comes from a backup.
func TestBlankFileReplacesNoTraceOfAVote(t *testing.T) {
	createNodeWithNewKey(t, t.TempDir(), 0).requireSafetyFile(t, votedState, false)

	n := createNodeWithNewKey(t, t.TempDir(), 0)
	require.NoError(t, require.Value(n.openSafetyFile(nil)).Save(votedState))
	require.Value(n.config.CreateBlankSafetyFile(n.key))
	if state, blankFiles := n.requireSafetyFile(t, nil, true), n.config.ListBlankSafetyFiles(n.key); !hasVoted(state) || len(blankFiles) > 0 {
		t.Errorf("the state is {%v} and the blank files are %q, expected the vote and none", state, blankFiles)
	}
	require.Value(n.config.CreateBlankSafetyFile(n.key))
	require.NoError(t, os.WriteFile(n.config.LocateSafetyFile(vfs.Default, n.log.ID, n.record.GetName()).GetPath(), []byte("corrupt"), 0o600))
	n.requireSafetyFile(t, nil, false)
}

func TestUndeletableBlankFileIsIgnored(t *testing.T) {
	n := createNodeWithNewKey(t, t.TempDir(), 0)
	// File modes do not restrict root, so a directory with a child stands for a file in a read-only key directory.
	require.NoError(t, os.Remove(n.config.ListBlankSafetyFiles(n.key)[0]))
	path := n.config.getBlankFilePath(n.key, blankFileExtension)
	require.NoError(t, os.MkdirAll(filepath.Join(path, "child"), 0o700))
	require.NoError(t, os.Rename(path, n.config.getBlankFilePath(n.key, require.Value(computeLocalSuffix(path)))))
	n.config.WatermarkDirectory = t.TempDir()
	n.requireSafetyFile(t, nil, false)

	require.Value(n.config.CreateBlankSafetyFile(n.key)) // As Format does.
	n.requireSafetyFile(t, nil, true)
	require.NoError(t, os.RemoveAll(n.config.WatermarkDirectory))
	n.requireSafetyFile(t, nil, false)
}

func TestRestoredBlankFileGivesNoSecondFirstStart(t *testing.T) {
	n, backupDirectory := createNodeWithNewKey(t, t.TempDir(), 0), t.TempDir()
	directory := n.config.GetWatermarkDirectory()
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(directory)))
	n.requireSafetyFile(t, nil, true)
	require.NoError(t, os.RemoveAll(directory))
	time.Sleep(20 * time.Millisecond) // The copy may reuse the inode, and birth times have the resolution of a kernel tick.
	require.NoError(t, os.CopyFS(directory, os.DirFS(backupDirectory)))
	n.requireSafetyFile(t, nil, false)
}

func TestBlankFileSurvivesARenameOfItsKeyDirectory(t *testing.T) {
	keyDirectory := filepath.Join(t.TempDir(), "keys")
	n := createNodeWithNewKey(t, keyDirectory, 0)
	require.NoError(t, os.Rename(keyDirectory, keyDirectory+"-renamed"))
	n.config.KeyFile = filepath.Join(keyDirectory+"-renamed", filepath.Base(n.config.KeyFile))
	n.requireSafetyFile(t, nil, true)
}
