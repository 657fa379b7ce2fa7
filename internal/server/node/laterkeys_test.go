package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestEpochCopyRevealsMembersThatJoinedAfterABackup(t *testing.T) {
	first := genesistest.New(4, signingtest.Verifier{})
	second, _ := first.ReplaceValidator(3, 4, 10)
	n := &node{config: Config{WatermarkDirectory: t.TempDir()}, fileSystem: vfs.Default, log: second.Log, logger: slog.New(slog.DiscardHandler)}
	n.watermarkQueue = &diskQueue{}
	require.NoError(t, n.saveEpochCopy())
	if n.hasLaterMembers(t.Context()) {
		t.Error("hasLaterMembers is true in the latest epoch")
	}
	if n.log = first.Log; !n.hasLaterMembers(t.Context()) {
		t.Error("hasLaterMembers is false in the epoch before a replacement")
	}
}

func TestFounderWithoutItsEpochCopyWaitsForLaterMembers(t *testing.T) {
	first := genesistest.New(4, signingtest.Verifier{})
	second, _ := first.ReplaceValidator(3, 4, 10)
	n := &node{config: Config{WatermarkDirectory: t.TempDir()}, fileSystem: vfs.Default, log: second.Log, logger: slog.New(slog.DiscardHandler)}
	n.watermarkQueue = &diskQueue{}
	require.NoError(t, n.saveEpochCopy())
	n.log, n.config.WatermarkDirectory = first.Log, t.TempDir()
	var violation error
	if !n.hasLaterMembers(t.Context()) {
		violation = errors.New("hasLaterMembers is false after the loss of watermark_directory, so the founder exits with ErrRolledBack")
	}
	knownbug.ExpectFailure(t, "MK2", violation)
}
