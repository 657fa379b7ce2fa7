package health

import (
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestPolicyOfAnEarlierReleaseIsAProblem(t *testing.T) {
	cluster := CollectCluster(t.Context(), mockSource{log: genesistest.New(4, signing.Ed25519Verifier{}).Log}, time.Minute)
	if problems := cluster.ListProblems(); len(problems) > 0 {
		t.Errorf("problems are %q, expected none", problems)
	}
	released := &pb.Policy{}
	require.NoError(t, prototext.Unmarshal(require.Value(os.ReadFile("../../operator/domains/testdata/release-0.4/deletion.txtpb")), released))
	cluster.Governance.Log = &genesis.Log{Configuration: &pb.Configuration{Policies: []*pb.Policy{released}}}
	if problems := cluster.ListProblems(); len(problems) != 1 || !strings.Contains(problems[0], "--shipped-policies") {
		t.Errorf("problems are %q, expected one with the next step --shipped-policies", problems)
	}
}
