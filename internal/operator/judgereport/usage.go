package judgereport

import (
	"maps"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Consumption is per decision. A nil field is unknown.
type Consumption struct {
	Calls        *float64 `json:"calls_per_decision"`
	InputTokens  *float64 `json:"input_tokens_per_decision"`
	OutputTokens *float64 `json:"output_tokens_per_decision"`
	Cost         *float64 `json:"cost_per_decision"`
}

// LineageUsage describes one judge version in all validators of a lineage. Each figure stems from the median of
// their statements, except the two that describe the tail. A median would hide a slow minority, and a slow member
// cannot be told from a liar, so those two are the highest statement and name its validator.
type LineageUsage struct {
	Lineage       string `json:"lineage"`
	JudgeVersion  string `json:"judge_version"`
	MemberCount   int    `json:"member_count"`
	ReporterCount int    `json:"reporter_count"`
	// ToleratesLiars is set if more than 2f validators state each figure, so that each median lies between two
	// honest values.
	ToleratesLiars bool `json:"tolerates_liars"`
	// DecisionCount is the number of decisions that a statement covers.
	DecisionCount *float64 `json:"decision_count"`
	// The latencies leave out the calls without an answer, such as those that a decision has canceled.
	MedianLatencyMs *float64 `json:"median_latency_ms"`
	P99LatencyMs    *float64 `json:"p99_latency_ms"`
	UnansweredShare *float64 `json:"unanswered_share"`
	// P99Validator and UnansweredValidator have stated those figures. Each is empty if its figure is unknown or 0.
	P99Validator        string `json:"p99_validator,omitempty"`
	UnansweredValidator string `json:"unanswered_validator,omitempty"`
	Consumption
}

// findMedian returns nil without statements.
func findMedian(statements []*pb.JudgeUsage, getValue func(*pb.JudgeUsage) float64) *float64 {
	if len(statements) == 0 {
		return nil
	}
	values := make([]float64, len(statements))
	for index, statement := range statements {
		values[index] = getValue(statement)
	}
	slices.Sort(values)
	return &values[(len(values)-1)/2]
}

// findMaximum returns nil if no statement is selected.
func findMaximum(
	statements map[string]*pb.JudgeUsage, selected []*pb.JudgeUsage, getValue func(*pb.JudgeUsage) float64,
) (maximum *float64, validator string) {
	if len(selected) == 0 {
		return nil, ""
	}
	maximum = new(0.0)
	for _, name := range listSortedKeys(statements) {
		if value := getValue(statements[name]); value > *maximum && slices.Contains(selected, statements[name]) {
			*maximum, validator = value, name
		}
	}
	return maximum, validator
}

func divideCounts(numerator, denominator uint64) float64 {
	return float64(numerator) / float64(max(denominator, 1))
}

// combineStatements sets the figures. It keeps u.Calls if that is known. An unanswered call counts with the tokens of an average one.
func (u *LineageUsage) combineStatements(byValidator map[string]*pb.JudgeUsage, byzantineCount int, price *Price) {
	statements := slices.Collect(maps.Values(byValidator))
	statements = slices.DeleteFunc(statements, func(s *pb.JudgeUsage) bool { return s.GetDecisionCount() == 0 })
	u.ReporterCount = len(statements)
	u.DecisionCount = findMedian(statements, func(s *pb.JudgeUsage) float64 { return float64(s.GetDecisionCount()) })
	if u.Calls == nil {
		u.Calls = findMedian(statements, func(s *pb.JudgeUsage) float64 {
			return divideCounts(s.GetCallCount(), s.GetDecisionCount()) * float64(u.MemberCount)
		})
	}
	u.UnansweredShare, u.UnansweredValidator = findMaximum(byValidator, statements, func(s *pb.JudgeUsage) float64 {
		return divideCounts(s.GetCallCount()-min(s.GetAnsweredCount(), s.GetCallCount()), s.GetCallCount())
	})
	statements = slices.DeleteFunc(statements, func(s *pb.JudgeUsage) bool { return s.GetAnsweredCount() == 0 })
	u.ToleratesLiars = len(statements) > 2*byzantineCount
	u.MedianLatencyMs = findMedian(statements, func(s *pb.JudgeUsage) float64 { return divideCounts(s.GetMedianLatencyUs(), 1000) })
	u.P99LatencyMs, u.P99Validator = findMaximum(byValidator, statements, func(s *pb.JudgeUsage) float64 {
		return divideCounts(s.GetP99LatencyUs(), 1000)
	})
	input := findMedian(statements, func(s *pb.JudgeUsage) float64 { return divideCounts(s.GetInputTokens(), s.GetMeteredCount()) })
	output := findMedian(statements, func(s *pb.JudgeUsage) float64 { return divideCounts(s.GetOutputTokens(), s.GetMeteredCount()) })
	if input == nil || *input+*output == 0 { // The agents report no tokens.
		return
	}
	if u.InputTokens, u.OutputTokens = new(*input**u.Calls), new(*output**u.Calls); price != nil {
		u.Cost = new((*u.InputTokens*price.Input + *u.OutputTokens*price.Output) / 1e6)
	}
}

// addKnown returns nil if either value is unknown.
func addKnown(a, b *float64) *float64 {
	if a == nil || b == nil {
		return nil
	}
	return new(*a + *b)
}

func (in *inputs) summarizeJudge(lineage string, members []*pb.Validator) *LineageUsage {
	usage := &LineageUsage{Lineage: lineage, JudgeVersion: members[0].GetJudgeVersion(), MemberCount: len(members)}
	statements := map[string]*pb.JudgeUsage{}
	for _, member := range members {
		statements[member.GetName()] = in.statements[member.GetName()].GetUsage()
	}
	usage.combineStatements(statements, in.log.ByzantineCount, in.Prices.findPrice(usage.JudgeVersion, lineage))
	return usage
}

func (in *inputs) summarizeJudges() (judges []*LineageUsage, total Consumption) {
	total = Consumption{new(0.0), new(0.0), new(0.0), new(0.0)}
	lineages := groupByLineage(in.log)
	for _, lineage := range listSortedKeys(lineages) {
		usage := in.summarizeJudge(lineage, lineages[lineage])
		judges = append(judges, usage)
		total = Consumption{
			Calls: addKnown(total.Calls, usage.Calls), Cost: addKnown(total.Cost, usage.Cost),
			InputTokens: addKnown(total.InputTokens, usage.InputTokens), OutputTokens: addKnown(total.OutputTokens, usage.OutputTokens),
		}
	}
	return judges, total
}
