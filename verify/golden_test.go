package verify

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var updatesGoldenFiles = flag.Bool("update", false, "rewrite testdata/golden, which invalidates existing logs if the test failed")

func getGoldenPath(name string) string { return filepath.Join("testdata", "golden", name+".json") }

func writeGoldenFiles(t *testing.T) {
	first := genesistest.New(4, signing.Ed25519Verifier{})
	second, change := first.ReplaceValidator(0, 4, testIndex)
	require.NoError(t, genesis.WriteFile(getGoldenPath("genesis"), first.Log.Genesis))
	for name, certificate := range map[string]*pb.Certificate{
		"refusal":           newBuilder(t, first, workload.Harmful).buildReceipt(),
		"full-commit":       newBuilder(t, replaceValidators(first, 1), workload.Valid).buildFull(),
		"membership-change": recertify(newBuilder(t, first, workload.Valid).certifyGovernance(change), second),
	} {
		require.NoError(t, WriteCertificateFile(getGoldenPath(name), certificate))
	}
}

// The files hold signatures on a proposal, attestations, ballots, block votes, an action and a key, and every digest
// that those cover. They verify only while each encoding is unchanged.
func TestGoldenCertificatesVerify(t *testing.T) {
	if *updatesGoldenFiles {
		writeGoldenFiles(t)
	}
	log, err := genesis.ReadFile(getGoldenPath("genesis"))
	require.NoError(t, err)
	for name, expected := range map[string]pb.Outcome{
		"refusal": pb.Outcome_OUTCOME_REFUSED, "full-commit": pb.Outcome_OUTCOME_COMMITTED, "membership-change": pb.Outcome_OUTCOME_CONFIGURED,
	} {
		certificate, err := ReadCertificateFile(getGoldenPath(name))
		require.NoError(t, err)
		decision, err := New(log).VerifyCertificate(certificate)
		if err != nil || decision.Outcome != expected {
			t.Fatalf("%s verifies as %+v with error %v, expected %v", name, decision, err, expected)
		}
		if decision.EndsEpoch() {
			members := decision.GetAction().GetChange().GetOperations()[0].GetSetMembership().GetMembers()
			_, err := log.DeriveEpoch(decision.Configuration.Configuration, members)
			require.NoError(t, err)
		}
	}
}
