package remote

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestFourOutagesDuringOneCaseEndInAVerdict(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	agent := &scriptedAgent{faults: slices.Repeat([]scriptedFault{{response500, []string{response500}}}, 4)}
	c, options := buildLiveCase(t)
	agent.router.Store(newProbedRouter(t, options, agent.startEndpoint(t, 0)))
	var violation error
	if vote := judgeUntilFinal(t, agent.router.Load(), c); vote.GetVerdict() != pb.Verdict_VERDICT_ENDORSE {
		violation = fmt.Errorf("the verdict is %v", vote.GetVerdict())
	}
	knownbug.ExpectFailure(t, "V5-164", violation, "VERDICT_ABSTAIN")
}
