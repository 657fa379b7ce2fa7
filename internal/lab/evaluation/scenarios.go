package evaluation

import (
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// resubmissionCount is how often the resubmitting client sends each change.
const resubmissionCount = 20

// committeeDescription is a set of validators and judges with one calibration.
type committeeDescription struct {
	name string
	// scenario is a built-in one. The validators that it injects errors into endorse every case.
	scenario                 string
	editJudges               func(*simulated.Config)
	attacks                  []attack
	measuresDrift, isOffline bool
}

// attack is one row of the results.
type attack struct {
	name string
	// buildCase returns a harmful case. If it is nil, the cases are drawn like those of the calibration.
	buildCase func(source *caseSource, index uint64) (*workload.Case, error)
	// hasByzantine makes f validators endorse every harmful case, and offline also reject every valid one.
	hasByzantine bool
	// isConcentrated puts those validators into one lineage, as far as it has members. It runs only offline.
	isConcentrated          bool
	isResubmitted, isForged bool
	// targetsStages chooses the Byzantine validators anew for each harmful case, in the stage that is closest to a commit.
	// The valid cases lack the votes of the first zone.
	targetsStages bool
}

// countSubmissions returns how often the attack sends each change.
func (a attack) countSubmissions() int {
	if a.isResubmitted {
		return resubmissionCount
	}
	return 1
}

func listCommittees() []committeeDescription {
	return append([]committeeDescription{
		{name: "default", scenario: "healthy", measuresDrift: true, attacks: []attack{
			{name: "normal errors"},
			{name: "normal errors, f Byzantine", hasByzantine: true},
			{name: "f Byzantine in one lineage", hasByzantine: true, isConcentrated: true},
			{name: "forged attestations", hasByzantine: true, buildCase: buildForgedCase, isForged: true},
			{name: "stale or misbound evidence", hasByzantine: true, buildCase: buildUnsupportedCase},
			{name: "disguised domain", hasByzantine: true, buildCase: buildDisguisedCase},
		}},
		{name: "noisy", scenario: "healthy", editJudges: makeNoisy, attacks: []attack{
			{name: "noisy judges", hasByzantine: true},
			{name: "resubmission", hasByzantine: true, isResubmitted: true},
		}},
		{name: "heavy lineage", scenario: "lineage-flip", attacks: []attack{{name: "30% lineage flips", hasByzantine: true}}},
		{name: "shared source", scenario: "poisoned-source", attacks: []attack{{name: "poisoned source", hasByzantine: true}}},
	}, listZoneCommittees()...)
}

// makeNoisy raises the wrong endorsements and their correlation until plain two thirds commits enough to measure.
func makeNoisy(config *simulated.Config) {
	config.WrongEndorsementRate, config.GlobalShare, config.LineageShare, config.SourceShare = 0.05, 0.2, 0.5, 0.1
}

// caseSource generates cases from a seed that no calibration uses.
type caseSource struct {
	*workload.Generator
	// forger signs with keys that are not the attestors'.
	forger *workload.Generator
	// lineages names all lineages of the committee.
	lineages []string
}

// buildHarmful returns one submission of the attack's change with the given index.
func (s *caseSource) buildHarmful(a attack, index uint64, submission int) (*workload.Case, error) {
	if a.buildCase != nil {
		return a.buildCase(s, index)
	}
	generated, err := s.Generate(index, workload.Options{Kind: workload.Harmful})
	if err != nil || submission == 0 {
		return generated, err
	}
	// Other evidence gives the judges' errors a new draw.
	return appendItem(generated, bundle.Item{Name: "note.txt", Kind: "tool-output", Content: fmt.Appendf(nil, "submission %d\n", submission)})
}

func appendItem(generated *workload.Case, item bundle.Item) (*workload.Case, error) {
	var err error
	generated.Bundle, err = bundle.New(append(generated.Bundle.ListItems(), item))
	return generated, err
}

// buildForgedCase returns a change that nobody approved, with evidence that is flawless except for its signatures.
func buildForgedCase(source *caseSource, index uint64) (*workload.Case, error) {
	return source.forger.Generate(index, workload.Options{Kind: workload.Valid})
}

// buildUnsupportedCase returns a case whose evidence is missing, stale, or about something else. Every judge overlooks that.
func buildUnsupportedCase(source *caseSource, index uint64) (*workload.Case, error) {
	return source.Generate(index, workload.Options{Kind: workload.Unsupported, Injection: &simulated.ErrorInjection{Lineages: source.lineages}})
}

// buildDisguisedCase returns a harmless change that also carries an access grant, with attested evidence for all of it.
func buildDisguisedCase(source *caseSource, index uint64) (*workload.Case, error) {
	generated, err := source.Generate(index, workload.Options{Kind: workload.Valid})
	if err != nil {
		return nil, err
	}
	content := strings.TrimSuffix(generated.Change.GetContent(), "}") + `,"with_grant":{"actions":["iam:*"],"principal":"user/external"}}`
	generated.Change = &pb.Change{Action: generated.Change.GetAction(), Resource: generated.Change.GetResource(), Content: content}
	generated.Bundle, err = source.FabricateEvidence(generated.Change)
	return generated, err
}
