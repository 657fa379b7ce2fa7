package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// Timing divides the time of one decision.
//
// More than f validators agree on the ingress and the voters, so no liar can name another validator.
// The durations are the account of the ingress alone.
type Timing struct {
	Index   uint64 `json:"index"`
	Ingress string `json:"ingress"`
	// Phases are consecutive, and add up to TotalMs. If there are none, PhasesError tells why.
	Phases      []TimingPhase `json:"phases"`
	TotalMs     float64       `json:"total_ms"`
	PhasesError string        `json:"phases_error,omitempty"`
	// LastVoters have the counted votes of the last block with any. EarlierVoteCount counts the others.
	LastVoters       []TimingVoter `json:"last_voters"`
	EarlierVoteCount uint32        `json:"earlier_vote_count"`
}

// TimingPhase is one interval of a Timing.
type TimingPhase struct {
	Name        string  `json:"name"`
	DurationMs  float64 `json:"duration_ms"`
	Description string  `json:"description"`
}

// TimingVoter names a validator of a Timing.
type TimingVoter struct {
	Validator string `json:"validator"`
	Lineage   string `json:"lineage"`
}

// FetchTiming asks all validators about decision.
func FetchTiming(ctx context.Context, cluster *client.Client, decision *verify.Decision) (*Timing, error) {
	if decision.Entry.GetDecision() == nil {
		return nil, fmt.Errorf("entry %d is not the decision of a proposal, and has no timing", decision.Index)
	}
	accounts, err := cluster.CollectDecisionTimings(ctx, decision.Index)
	if err != nil {
		return nil, err
	}
	return buildTiming(decision.Index, decision.Configuration.Validators, cluster.GetLatestEpoch(), accounts)
}

// buildTiming takes the validators of the entry's epoch, and the accounts of those of latest.
func buildTiming(
	index uint64, validators []*pb.Validator, latest *genesis.Log, accounts map[string]*pb.GetDecisionTimingResponse,
) (*Timing, error) {
	path := findAgreedPath(accounts, latest.ByzantineCount+1)
	if path == nil {
		return nil, fmt.Errorf("%d validators have answered, and no %d of them agree on the votes of entry %d",
			len(accounts), latest.ByzantineCount+1, index)
	}
	if last := slices.Max(append(slices.Clone(path.GetLastVoters()), path.GetIngress())); int(last) >= len(validators) {
		return nil, fmt.Errorf("the timing of entry %d names validator %d, expected one of %d", index, last, len(validators))
	}
	timing := &Timing{
		Index: index, Ingress: validators[path.GetIngress()].GetName(), EarlierVoteCount: path.GetEarlierVoteCount(),
		Phases: []TimingPhase{}, LastVoters: []TimingVoter{},
	}
	for _, voter := range path.GetLastVoters() {
		timing.LastVoters = append(timing.LastVoters, TimingVoter{validators[voter].GetName(), validators[voter].GetLineage()})
	}
	switch account := accounts[timing.Ingress]; {
	case account == nil:
		timing.PhasesError = "the ingress has not answered"
	case account.GetTimeline() == nil:
		timing.PhasesError = "the ingress has no record: it keeps its last 32,768 decisions until a restart or a new epoch"
	default:
		timing.addPhases(account.GetTimeline())
	}
	return timing, nil
}

func findAgreedPath(accounts map[string]*pb.GetDecisionTimingResponse, requiredCount int) *pb.DecisionPath {
	var agreed *pb.DecisionPath
	for _, name := range slices.Sorted(maps.Keys(accounts)) {
		path, count := accounts[name].GetPath(), 0
		for _, other := range accounts {
			if path != nil && proto.Equal(path, other.GetPath()) {
				count++
			}
		}
		if count >= requiredCount {
			agreed, requiredCount = path, count+1
		}
	}
	return agreed
}

// addPhases gives no time to a phase whose end was not recorded, or precedes that of an earlier one.
func (t *Timing) addPhases(timeline *pb.DecisionTimeline) {
	const microsecondsPerMillisecond = 1000
	var startUs int64
	for _, phase := range []struct {
		name, description string
		endUs             int64
	}{
		{"queue", "waiting for a permit at the ingress", timeline.GetStartedUs()},
		{"preparation", "checking and encoding the evidence", timeline.GetAdmittedUs()},
		{"ordering", "until the leader proposed a block with the proposal", timeline.GetProposedUs()},
		{"storage", "until a finalized block showed that a quorum has stored the evidence", timeline.GetStoredUs()},
		{"judges", "until the leader proposed a block with the last required vote", timeline.GetVotedUs()},
		{"finality", "storing the rationales, finalizing the votes and signing the checkpoint", timeline.GetCertifiedUs()},
	} {
		endUs := max(startUs, min(phase.endUs, timeline.GetCertifiedUs()))
		durationMs := float64(endUs-startUs) / microsecondsPerMillisecond
		t.Phases, startUs = append(t.Phases, TimingPhase{phase.name, durationMs, phase.description}), endUs
	}
	t.TotalMs = float64(startUs) / microsecondsPerMillisecond
}
