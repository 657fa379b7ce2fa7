package judgereport

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/server/judgeusage"
	"github.com/pilgrim-cloud/declog/internal/server/shadow"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

const maxSampleCount = shadow.MaxResultCount

// State is the result for a candidate.
type State string

// A candidate is flagged if its regression rate exceeds the limit. It has passed if the rate is below it at 95% confidence,
// and it endorses at most half of the refusals.
const (
	StateFlagged      State = "flagged"
	StatePassed       State = "passed"
	StateInconclusive State = "inconclusive"
)

// Candidate says how the sampled entries would have ended with a shadow judge in place of its lineage's judge.
type Candidate struct {
	// LineageUsage assumes as many calls per decision as the judge in force gets.
	LineageUsage
	State  State  `json:"state"`
	Reason string `json:"reason"`
	// IsConfirmed is false if so few validators report the candidate that they may all have invented it.
	IsConfirmed bool `json:"confirmed"`
	// Sample holds the entries on which enough validators state a verdict. The rates leave out the DisputedCount of them
	// whose outcome depends on members that state none.
	Sample               Period `json:"sample"`
	DisputedCount        int    `json:"disputed_count"`
	CurrentEscalations   Rate   `json:"current_escalations"`
	PredictedEscalations Rate   `json:"predicted_escalations"`
	// Regressions are the commits and refusals that would have had another outcome.
	Regressions Rate `json:"regressions"`
	// NewCommits are the other entries that would have committed, and EndorsedRefusals the refusals that the candidate endorses.
	NewCommits       Rate `json:"new_commits"`
	EndorsedRefusals Rate `json:"endorsed_refusals"`
	// SkippedCount and LastSkipCause are those of the validator with the median count.
	SkippedCount  uint64 `json:"skipped_count"`
	LastSkipCause string `json:"last_skip_cause,omitempty"`
}

// candidateVerdicts holds what the members of one lineage state about one judge version.
type candidateVerdicts struct {
	lineage, version string
	members          []*pb.Validator
	// quorumSize validators include an honest one, unless the whole lineage may lie.
	quorumSize int
	statements []*pb.ShadowResults
	// results is keyed by validator name and entry index.
	results map[string]map[uint64]*pb.ShadowResult
	// indexes lists in ascending order the entries with quorumSize verdicts, so that liars cannot choose the sample.
	indexes []uint64
}

func (in *inputs) groupCandidates(firstIndex, endIndex uint64) (candidates []*candidateVerdicts) {
	lineages := groupByLineage(in.log)
	for _, lineage := range listSortedKeys(lineages) {
		members, byVersion := lineages[lineage], map[string]*candidateVerdicts{}
		for _, member := range members {
			statement := in.statements[member.GetName()].GetShadow()
			version := fmt.Sprintf("%.256s", statement.GetJudgeVersion())
			if version == "" || version == member.GetJudgeVersion() {
				continue
			}
			if byVersion[version] == nil {
				byVersion[version] = &candidateVerdicts{
					lineage: lineage, version: version, members: members, quorumSize: min(in.log.ByzantineCount+1, len(members)),
					results: map[string]map[uint64]*pb.ShadowResult{},
				}
			}
			byVersion[version].addStatement(member.GetName(), statement)
		}
		for _, version := range listSortedKeys(byVersion) {
			byVersion[version].selectIndexes(firstIndex, endIndex)
			candidates = append(candidates, byVersion[version])
		}
	}
	return candidates
}

func (c *candidateVerdicts) addStatement(validator string, statement *pb.ShadowResults) {
	c.statements, c.results[validator] = append(c.statements, statement), map[uint64]*pb.ShadowResult{}
	for _, result := range statement.GetResults()[max(len(statement.GetResults())-maxSampleCount, 0):] {
		c.results[validator][result.GetIndex()] = result
	}
}

func (c *candidateVerdicts) selectIndexes(firstIndex, endIndex uint64) {
	verdictCounts := map[uint64]int{}
	for _, results := range c.results {
		for index := range results {
			if verdictCounts[index]++; verdictCounts[index] == c.quorumSize && index >= firstIndex && index < endIndex {
				c.indexes = append(c.indexes, index)
			}
		}
	}
	slices.Sort(c.indexes)
	c.indexes = c.indexes[max(len(c.indexes)-maxSampleCount, 0):]
}

// replaceVotes returns the entry's votes with the candidate's. A member that states none gets the verdict of a majority
// of at least quorumSize. Without such a majority, it endorses in best and rejects in worst.
func (c *candidateVerdicts) replaceVotes(decision *verify.Decision) (best, worst votes, majority pb.Verdict) {
	best = completeVotes(decision)
	members, verdictCounts := findMembers(decision, c.lineage), map[pb.Verdict]int{}
	var silent validatorset.Set
	for member := range members.All() {
		if result := c.results[decision.Configuration.Validators[member].GetName()][decision.Index]; result == nil {
			silent.Add(member)
		} else {
			best.setVerdict(validatorset.New(member), result.GetVerdict())
			verdictCounts[result.GetVerdict()]++
		}
	}
	for verdict, count := range verdictCounts {
		if count >= c.quorumSize && 2*count > members.Count()-silent.Count() {
			best.setVerdict(silent, verdict)
			return best, best, verdict
		}
	}
	worst = best
	best.setVerdict(silent, pb.Verdict_VERDICT_ENDORSE)
	worst.setVerdict(silent, pb.Verdict_VERDICT_REJECT)
	return best, worst, pb.Verdict_VERDICT_UNSPECIFIED
}

func (in *inputs) assessCandidate(verdicts *candidateVerdicts, predictor predictor) *Candidate {
	candidate := &Candidate{LineageUsage: LineageUsage{Lineage: verdicts.lineage, JudgeVersion: verdicts.version, MemberCount: len(verdicts.members)}}
	indexes := slices.DeleteFunc(slices.Clone(verdicts.indexes), func(index uint64) bool {
		return !in.isSelected(in.decisions[index]) || in.hasEarlierPolicy(in.decisions[index])
	})
	for _, index := range indexes {
		candidate.compareOutcomes(in.decisions[index], predictor.selectRule(in.decisions[index]), verdicts)
	}
	candidate.Calls = in.summarizeJudge(verdicts.lineage, verdicts.members).Calls
	candidate.combineStatements(verdicts.summarizeUsage(indexes), in.log.ByzantineCount, in.Prices.findPrice(verdicts.version))
	median := verdicts.findMedianSkipper()
	candidate.SkippedCount, candidate.LastSkipCause = median.GetSkippedCount(), fmt.Sprintf("%.300s", median.GetLastSkipCause())
	candidate.IsConfirmed = len(verdicts.statements) >= verdicts.quorumSize
	candidate.State, candidate.Reason = candidate.selectState(verdicts, in.MaxRegressionRate)
	return candidate
}

// hasEarlierPolicy reports whether the entry's domain has another policy by now, about which its verdicts show nothing.
func (in *inputs) hasEarlierPolicy(decision *verify.Decision) bool {
	record := decision.Entry.GetDecision()
	domain := in.log.FindDomain(record.GetDomain())
	return domain != nil && !bytes.Equal(domain.GetPolicyDigest(), record.GetPolicyDigest())
}

func (c *Candidate) compareOutcomes(decision *verify.Decision, rule *policy.Rule, verdicts *candidateVerdicts) {
	c.Sample.addEntry(decision)
	best, worst, majority := verdicts.replaceVotes(decision)
	current, predicted := predictOutcome(decision, rule, completeVotes(decision)), predictOutcome(decision, rule, best)
	if predicted != predictOutcome(decision, rule, worst) {
		c.DisputedCount++
		return
	}
	c.CurrentEscalations.addEntry(decision.Index, current == pb.Outcome_OUTCOME_ESCALATED)
	c.PredictedEscalations.addEntry(decision.Index, predicted == pb.Outcome_OUTCOME_ESCALATED)
	c.Regressions.addEntry(decision.Index, predicted != current && current != pb.Outcome_OUTCOME_ESCALATED)
	c.NewCommits.addEntry(decision.Index, predicted != current && predicted == pb.Outcome_OUTCOME_COMMITTED)
	if current == pb.Outcome_OUTCOME_REFUSED {
		c.EndorsedRefusals.addEntry(decision.Index, majority == pb.Verdict_VERDICT_ENDORSE)
	}
}

// selectState counts a disputed entry neither toward a flag nor toward a pass.
func (c *Candidate) selectState(verdicts *candidateVerdicts, maxRate float64) (State, string) {
	sampleCount := c.Sample.EntryCount
	summary := fmt.Sprintf("%d of %d sampled entries would have lost their commit or refusal", c.Regressions.Count, sampleCount)
	switch {
	case !c.IsConfirmed:
		return StateInconclusive, fmt.Sprintf("%d of the lineage's %d validators report this candidate, expected at least %d", len(verdicts.statements), c.MemberCount, verdicts.quorumSize)
	case float64(c.Regressions.Count) > maxRate*float64(sampleCount):
		return StateFlagged, fmt.Sprintf("%s, which exceeds %s", summary, formatPercent(&maxRate))
	case 2*c.EndorsedRefusals.Count > c.EndorsedRefusals.TotalCount:
		// The other lineages keep each outcome, so the regressions cannot show that this one has lost its veto.
		return StateInconclusive, fmt.Sprintf("the candidate endorses %d of the %d sampled refusals, so its lineage may no longer stop harmful changes", c.EndorsedRefusals.Count, c.EndorsedRefusals.TotalCount)
	case int64(c.Regressions.Count+c.DisputedCount) <= policy.CountAllowedExceedances(uint64(sampleCount), calibration.ConvertToPPB(maxRate), policy.Billion):
		return StatePassed, fmt.Sprintf("%s, so the rate is below %s at 95%% confidence", summary, formatPercent(&maxRate))
	default:
		return StateInconclusive, fmt.Sprintf("%s, and %d are disputed; a rate below %s takes at least %d entries to show",
			summary, c.DisputedCount, formatPercent(&maxRate), max(calibration.CountRequiredCases(maxRate), uint64(sampleCount)+1))
	}
}

// summarizeUsage returns one statement for each reporting validator.
func (c *candidateVerdicts) summarizeUsage(indexes []uint64) map[string]*pb.JudgeUsage {
	statements := map[string]*pb.JudgeUsage{}
	for validator, results := range c.results {
		var calls []judgeusage.Calls
		for _, index := range indexes {
			if result := results[index]; result != nil {
				calls = append(calls, judgeusage.Calls{
					Count: 1, Latency: time.Duration(result.GetLatencyUs()) * time.Microsecond,
					Usage: judge.Usage{InputTokens: result.GetInputTokens(), OutputTokens: result.GetOutputTokens()},
				})
			}
		}
		statements[validator] = judgeusage.SummarizeCalls(calls)
	}
	return statements
}

func (c *candidateVerdicts) findMedianSkipper() *pb.ShadowResults {
	sorted := slices.SortedStableFunc(slices.Values(c.statements), func(a, b *pb.ShadowResults) int { return cmp.Compare(a.GetSkippedCount(), b.GetSkippedCount()) })
	return sorted[(len(sorted)-1)/2]
}
