package replica

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// Such a backup has the effect of a repeated first start: see sim.TestFalseWitnessesDoNotContinueAnEndedEpoch.
func TestBackupOfAnEarlierVersionIsNoFirstStart(t *testing.T) {
	for _, header := range []*pb.BlockHeader{{Version: 1, Checkpoint: &pb.Checkpoint{LogSize: 1}}, {Version: 2}} {
		t.Run(fmt.Sprint("version ", header.GetVersion()), func(t *testing.T) {
			var violation error
			if predatesWatermark(&pb.SafetyState{Certificates: &pb.CertificateSet{HighestCertificate: &pb.QuorumCertificate{Header: header}}}) {
				violation = fmt.Errorf("data with log size %d makes a validator a witness without a watermark", header.GetCheckpoint().GetLogSize())
			}
			knownbug.ExpectFailure(t, "N3", violation)
		})
	}
}

type stalledJobScheduler struct{ runloop.Scheduler }

func (stalledJobScheduler) RunJob(runloop.Pool, func(), func()) {}

func TestUnreadWatermarkBesideAnEarlierBackupIsNoFirstStart(t *testing.T) {
	config := archive.Config{Log: genesistest.New(4, signingtest.Verifier{}).Log, Scheduler: stalledJobScheduler{}}
	r := &Replica{watermark: archive.LoadWatermark(config, &storage.ObjectDirectory{}, nil, nil)}
	if record := r.classifyLocalRecord(true, true); record != consensus.RecordMissing {
		t.Errorf("the local record has state %d during its read, expected RecordMissing", record)
	}
}
