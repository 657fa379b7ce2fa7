package ledger

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestWithheldVotesDelayNoExclusion(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.startCanaries(35, validatorset.NewRange(1))
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() / 4)
	var violation error
	if excludedCount := len(h.getFirewallDrift().GetExcludedValidators()); excludedCount != 1 {
		violation = fmt.Errorf("%d validators are excluded a quarter of judge_timeout_ms after one endorsed 35 canaries, expected 1", excludedCount)
	}
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() / 2)
	requireEqual(t, "excluded count after half of judge_timeout_ms", len(h.getFirewallDrift().GetExcludedValidators()), 1)
	knownbug.ExpectFailure(t, "P6", violation)
}

func TestProfileOfTwelveHarmfulCasesIsRefuted(t *testing.T) {
	const canaryCount = 200
	h := newHarness(t, addCanaryRole)
	configuration := proto.CloneOf(h.Log.Configuration)
	calibrateOnFewCases(configuration, 12)
	for _, profile := range configuration.GetProfiles() {
		h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
	}
	for index := 0; index < canaryCount && !h.getFirewallDrift().GetSuspended(); index++ {
		h.judgeProposal(fmt.Sprint("drifted-", index), everyone)
	}
	var violation error
	if !h.getFirewallDrift().GetSuspended() {
		violation = fmt.Errorf("the domain is not suspended after all validators endorsed %d canaries", canaryCount)
	}
	knownbug.ExpectFailure(t, "D1", violation)
}
