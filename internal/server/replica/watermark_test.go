package replica

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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
