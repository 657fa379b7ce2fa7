package health

import (
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

// versionedSource has protocol version 5 at its first oldCount endpoints, and 6 at the others.
type versionedSource struct {
	mockSource
	oldCount int
}

func (s versionedSource) GetProtocolVersion(index int) uint32 {
	if index < s.oldCount {
		return 5
	}
	return 6
}

// V6-6.
func TestDifferentProtocolVersionsAreNamedInsteadOfTheNetwork(t *testing.T) {
	log := genesistest.New(4, signingtest.Verifier{}).Log
	namesBoth := func(text string) bool {
		return strings.Contains(text, "version 5 on") && strings.Contains(text, "version 6 on")
	}
	for _, test := range []struct {
		oldCount, unreadyCount int
		isProblem, hasWarning  bool
	}{{2, 4, true, true}, {1, 2, true, true}, {1, 1, false, true}, {0, 4, false, false}} {
		source := mockSource{log, &pb.GetStatusResponse{UnreadyCause: "it is catching up"}, test.unreadyCount}
		cluster := CollectCluster(t.Context(), versionedSource{source, test.oldCount}, time.Minute)
		problems, warnings := strings.Join(cluster.ListProblems(), "\n"), strings.Join(cluster.ListWarnings(), "\n")
		if namesBoth(problems) != test.isProblem || namesBoth(warnings) != test.hasWarning {
			t.Errorf("%+v gives the problems %q and the warnings %q", test, problems, warnings)
		}
		if strings.Contains(problems, "restore the network") == test.hasWarning {
			t.Errorf("%+v gives the problems %q, expected advice on the network only for one version", test, problems)
		}
	}
}
