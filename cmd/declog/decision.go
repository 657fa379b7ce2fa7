package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// decisionSummary is one line of 'declog log --json'.
type decisionSummary struct {
	Index            uint64   `json:"index"`
	Outcome          string   `json:"outcome"`
	EscalationReason string   `json:"escalation_reason,omitempty"`
	Lineages         []string `json:"lineages,omitempty"`
	Reason           string   `json:"reason"`
	ProposalID       string   `json:"proposal_id"`
	Time             string   `json:"time"`
	Client           string   `json:"client"`
	IdempotencyKey   string   `json:"idempotency_key"`
	Domain           string   `json:"domain"`
	Change           struct {
		Action   string          `json:"action"`
		Resource string          `json:"resource"`
		Content  json.RawMessage `json:"content"`
	} `json:"change"`
	ManifestDigest  string `json:"manifest_digest"`
	EndorsingWeight uint64 `json:"endorsing_weight"`
	RejectingWeight uint64 `json:"rejecting_weight"`
	Threshold       uint64 `json:"threshold"`
	TotalWeight     uint64 `json:"total_weight"`
}

// decisionReport is the output of submit, get and verify.
type decisionReport struct {
	decisionSummary
	Votes       []lineageVotes `json:"votes"`
	Objections  []objection    `json:"objections"`
	Abstentions []abstention   `json:"abstentions"`
	LogID       string         `json:"log_id"`
	LogSize     uint64         `json:"log_size"`
	Full        bool           `json:"full"`
	Simulation  bool           `json:"simulation"`
}

// lineageVotes holds effective weights. Weight without a valid vote at the time of the decision is abstaining.
type lineageVotes struct {
	Lineage          string `json:"lineage"`
	Weight           uint64 `json:"weight"`
	Endorsing        uint64 `json:"endorsing"`
	Rejecting        uint64 `json:"rejecting"`
	Abstaining       uint64 `json:"abstaining"`
	RejectionBudget  uint64 `json:"rejection_budget"`
	AbstentionBudget uint64 `json:"abstention_budget"`
}

type objection struct {
	ValidatorCount int    `json:"validator_count"`
	Obligation     string `json:"obligation,omitempty"`
	Item           uint32 `json:"item,omitempty"`
	// ItemName is known only in a full certificate.
	ItemName string `json:"item_name,omitempty"`
	Location string `json:"location,omitempty"`

	obligationDescription string
}

type abstention struct {
	ValidatorCount int    `json:"validator_count"`
	Reason         string `json:"reason"`
}

// convertOutcome returns the error that gives an outcome its exit code.
func convertOutcome(outcome pb.Outcome) error {
	switch outcome {
	case pb.Outcome_OUTCOME_COMMITTED:
		return nil
	case pb.Outcome_OUTCOME_REFUSED:
		return &exitError{code: exitRefused}
	case pb.Outcome_OUTCOME_ESCALATED:
		return &exitError{code: exitEscalated}
	case pb.Outcome_OUTCOME_RESOLVED_APPROVED:
		return &exitError{code: exitApproved}
	case pb.Outcome_OUTCOME_RESOLVED_DENIED:
		return &exitError{code: exitDenied}
	default:
		return &exitError{code: exitGovernance}
	}
}

// formatEnum returns the name of value in lower case and without the prefix of its type, or "" if it is unspecified.
func formatEnum(value protoreflect.Enum) string {
	values := value.Descriptor().Values()
	named := values.ByNumber(value.Number())
	if named == nil || value.Number() == 0 {
		return ""
	}
	prefix := strings.TrimSuffix(string(values.ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(named.Name()), prefix))
}

func summarizeDecision(decision *verify.Decision) decisionSummary {
	record, proposal := decision.Entry.GetDecision(), decision.GetProposal()
	summary := decisionSummary{
		Index:            decision.Index,
		Outcome:          formatEnum(decision.Outcome),
		EscalationReason: formatEnum(record.GetEscalationReason()),
		Lineages:         record.GetLineages(),
		Reason:           decision.Describe(),
		ProposalID:       decision.ProposalID.String(),
		Time:             time.UnixMilli(decision.Entry.GetLedgerTimeMs()).UTC().Format("2006-01-02T15:04:05.000Z"),
		Client:           proposal.GetClient(),
		IdempotencyKey:   proposal.GetIdempotencyKey(),
		Domain:           record.GetDomain(),
		ManifestDigest:   fmt.Sprintf("%x", proposal.GetManifestDigest()),
		EndorsingWeight:  decision.EndorsingWeight,
		RejectingWeight:  decision.RejectingWeight,
		Threshold:        decision.Threshold,
		TotalWeight:      decision.TotalWeight,
	}
	change := proposal.GetChange()
	summary.Change.Action, summary.Change.Resource = change.GetAction(), change.GetResource()
	summary.Change.Content = json.RawMessage(change.GetContent())
	return summary
}

func buildDecisionReport(log *genesis.Log, decision *verify.Decision) decisionReport {
	report := decisionReport{
		decisionSummary: summarizeDecision(decision),
		Votes:           listLineageVotes(decision),
		Objections:      listObjections(decision),
		Abstentions:     []abstention{},
		LogID:           log.ID.String(),
		LogSize:         decision.Certificate.GetCheckpoint().GetHeader().GetCheckpoint().GetLogSize(),
		Full:            decision.IsFull,
		Simulation:      decision.IsSimulation,
	}
	for _, row := range decision.Entry.GetDecision().GetVotes().GetAbstentions() {
		report.Abstentions = append(report.Abstentions, abstention{decodeBitmap(row.GetValidators()).Count(), formatEnum(row.GetReason())})
	}
	return report
}

// decodeBitmap decodes a bitmap of a verified entry.
func decodeBitmap(bitmap []byte) validatorset.Set {
	set, _ := validatorset.Decode(bitmap, validatorset.MaxValidators)
	return set
}

func listLineageVotes(decision *verify.Decision) []lineageVotes {
	votes, rule := []lineageVotes{}, decision.Rule
	if rule == nil {
		return votes
	}
	for index, lineage := range rule.Lineages {
		budgets := rule.Profile.GetLineages()[index]
		endorsing, rejecting := rule.SumWeight(lineage.Members.Intersect(decision.Endorsers)), rule.SumWeight(lineage.Members.Intersect(decision.Rejecters))
		votes = append(votes, lineageVotes{
			Lineage: lineage.Name, Weight: lineage.Weight,
			Endorsing: endorsing, Rejecting: rejecting, Abstaining: lineage.Weight - endorsing - rejecting,
			RejectionBudget: budgets.GetRejectionBudget(), AbstentionBudget: budgets.GetAbstentionBudget(),
		})
	}
	return votes
}

// listObjections returns the citations of the valid rejections, the most frequent first.
func listObjections(decision *verify.Decision) []objection {
	objections, record := []objection{}, decision.Entry.GetDecision()
	domain := decision.Configuration.FindDomainByPolicy(record.GetPolicyDigest())
	if domain == nil {
		return objections
	}
	for _, row := range record.GetVotes().GetCitations() {
		citation := row.GetCitation()
		count := decodeBitmap(row.GetCitedBy()).Intersect(decision.Rejecters).Count()
		if count == 0 {
			continue
		}
		obligation := getByNumber(domain.Policy.Source.GetObligations(), citation.GetObligation())
		item := getByNumber(decision.Certificate.GetEvidence().GetManifest().GetItems(), citation.GetItem())
		objections = append(objections, objection{
			ValidatorCount: count, Obligation: obligation.GetName(), obligationDescription: obligation.GetDescription(),
			Item: citation.GetItem(), ItemName: item.GetName(), Location: citation.GetLocation(),
		})
	}
	slices.SortStableFunc(objections, func(a, b objection) int { return b.ValidatorCount - a.ValidatorCount })
	return objections
}

// getByNumber returns the element with the given 1-based number, or nil.
func getByNumber[T any](elements []*T, number uint32) *T {
	if number == 0 || uint64(number) > uint64(len(elements)) {
		return nil
	}
	return elements[number-1]
}

// printDecision prints a verified decision with its reason, its votes by lineage and the objections.
func (app *application) printDecision(log *genesis.Log, decision *verify.Decision) error {
	report := buildDecisionReport(log, decision)
	if app.jsonOutput {
		return app.printJSON(report)
	}
	certificateKind := "receipt"
	if report.Full {
		certificateKind = "full certificate"
	}
	table := tabwriter.NewWriter(app.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: entry %d\n", report.Outcome, report.Index)
	for _, field := range [][2]string{
		{"reason", report.Reason},
		{"change", report.Change.Action + " " + report.Change.Resource},
		{"content", string(report.Change.Content)},
		{"proposal", report.ProposalID},
		{"client", report.Client},
		{"time", report.Time},
		{"verified", fmt.Sprintf("%s, checkpoint at log size %d", certificateKind, report.LogSize)},
		{"simulation", describeSimulation(report.Simulation)},
	} {
		fmt.Fprintf(table, "  %s:\t%s\n", field[0], escapeText(field[1]))
	}
	if len(report.Votes) > 0 && decision.IsDecidedByVotes() {
		fmt.Fprintln(table, "\n  LINEAGE\tWEIGHT\tENDORSE\tREJECT (BUDGET)\tABSTAIN OR LATE (BUDGET)")
		for _, votes := range report.Votes {
			fmt.Fprintf(table, "  %s\t%d\t%d\t%d (%d)\t%d (%d)\n", escapeText(votes.Lineage), votes.Weight, votes.Endorsing,
				votes.Rejecting, votes.RejectionBudget, votes.Abstaining, votes.AbstentionBudget)
		}
		fmt.Fprintf(table, "  total\t%d\t%d (needs %d)\t%d\t%d\n", report.TotalWeight, report.EndorsingWeight, report.Threshold,
			report.RejectingWeight, report.TotalWeight-report.EndorsingWeight-report.RejectingWeight)
	}
	if len(report.Objections)+len(report.Abstentions) > 0 {
		fmt.Fprintln(table)
	}
	for _, objection := range report.Objections {
		fmt.Fprintf(table, "  %d rejecting: %s\n", objection.ValidatorCount, escapeText(objection.describe()))
	}
	for _, abstention := range report.Abstentions {
		fmt.Fprintf(table, "  %d abstaining: %s\n", abstention.ValidatorCount, strings.ReplaceAll(abstention.Reason, "_", " "))
	}
	return table.Flush()
}

func describeSimulation(isSimulation bool) string {
	if isSimulation {
		return "true (this log admits simulated judges and injected errors)"
	}
	return "false"
}

func (o objection) describe() string {
	subject := "the change"
	if o.Obligation != "" {
		subject = fmt.Sprintf("%s (%s)", o.Obligation, strings.TrimSuffix(o.obligationDescription, "."))
	}
	if o.Item == 0 {
		return "no evidence supports " + subject
	}
	source := fmt.Sprintf("evidence item %d", o.Item)
	if o.ItemName != "" {
		source += fmt.Sprintf(" (%s)", o.ItemName)
	}
	if o.Location != "" {
		source += " at " + o.Location
	}
	return source + " is cited against " + subject
}
