//go:build integration

package verify

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestJavaScriptAgreesOnALaterVersion(t *testing.T) {
	t.Parallel()
	for class, minVersion := range map[string]uint32{
		"committed": signing.ProtocolVersion, "invalid": signing.ProtocolVersion + 1,
	} {
		t.Run(class, func(t *testing.T) {
			fixture := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
				source.Configuration.ProtocolVersion = signing.ProtocolVersion + 1
				source.Configuration.MinVerifierVersion = minVersion
			})
			s, receipt := newVectorSet(t, fixture), newBuilder(t, fixture, workload.Valid).buildReceipt()
			header := receipt.GetCheckpoint().GetHeader()
			header.Version, header.Checkpoint.Extension = signing.ProtocolVersion+1, []byte("later data")
			receipt.Checkpoint = fixture.CertifyHeader(header)
			s.addVector("receipt of a later version", receipt)
			s.requireClasses(class)
		})
	}
}
