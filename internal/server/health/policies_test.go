package health

import (
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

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
	for _, test := range []struct {
		file, state, expected string
		oldCount              int
	}{
		{"release-0.3/firewall", DomainActive, "revision 5 stops; next step: `declog governance apply --shipped-policies", 0},
		{"release-0.4/deletion", DomainUncalibrated, "--shipped-policies", 0},
		{"release-0.5/deletion", DomainUncalibrated, "cannot commit (uncalibrated): its policy compares the names", 0},
		{"release-0.5/deletion", DomainActive, "still commits until the validators are upgraded", 4},
	} {
		released := &pb.Policy{}
		text := require.Value(os.ReadFile("../../operator/domains/testdata/" + test.file + ".txtpb"))
		require.NoError(t, prototext.Unmarshal(text, released))
		log := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
			source.Configuration.Policies = []*pb.Policy{released}
		}).Log
		cluster := CollectCluster(t.Context(), versionedSource{mockSource{log: log}, test.oldCount}, time.Minute)
		problems, state := cluster.ListProblems(), cluster.Report.Domains[0].State
		if len(problems) != 1 || !strings.Contains(problems[0], test.expected) || state != test.state {
			t.Errorf("%+v gives the state %s and the problems %q", test, state, problems)
		}
	}
}
