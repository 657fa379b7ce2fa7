package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestFirstProofOfAForkOutlastsARestartUntilItsFileIsDeleted(t *testing.T) {
	files, config := vfs.NewMem(), Config{DataDirectory: "/data"}
	loadRecord := func() *forkRecord { return loadForkRecord(config, files, slog.New(slog.DiscardHandler)) }
	n := &node{forks: loadRecord()}
	n.handleEpochFork(genesis.ErrConflictingEpochEnds, nil)
	n.forks.addProof(errors.New("a later proof"))
	n.forks.writes.Wait()
	expected := consensus.ErrForked.Error() + ": " + genesis.ErrConflictingEpochEnds.Error()
	if current, restored := n.forks.getDescription(), loadRecord().getDescription(); current != expected || restored != expected {
		t.Errorf("the description is %q, and %q after a restart; expected %q", current, restored, expected)
	}
	require.NoError(t, files.Remove("/data/"+forkFileName))
	if description := loadRecord().getDescription(); description != "" {
		t.Errorf("the description is %q without the file", description)
	}
}

func TestCertificateOfAForkProofOutlastsARestart(t *testing.T) {
	files, config := vfs.NewMem(), Config{DataDirectory: "/data"}
	loadRecord := func() *forkRecord { return loadForkRecord(config, files, slog.New(slog.DiscardHandler)) }
	record, expected := loadRecord(), &pb.QuorumCertificate{Signers: []byte{7}}
	record.addProof(errors.New("a proof under retired keys"))
	if record.writes.Wait(); loadRecord().certificate.Load() != nil {
		t.Error("a proof under retired keys has left a certificate")
	}
	record.addProof(&statesync.ForkProof{Cause: consensus.ErrForked, Certificate: expected})
	if record.writes.Wait(); !proto.Equal(loadRecord().certificate.Load(), expected) {
		t.Errorf("the certificate is {%v} after a restart, expected {%v}", loadRecord().certificate.Load(), expected)
	}
}
