package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protoenum"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

// Summary is one line of 'declog log --json'.
type Summary struct {
	Index            uint64   `json:"index"`
	Outcome          string   `json:"outcome"`
	EscalationReason string   `json:"escalation_reason,omitempty"`
	Lineages         []string `json:"lineages,omitempty"`
	Reason           string   `json:"reason"`
	ProposalID       string   `json:"proposal_id"`
	Time             string   `json:"time"`
	Client           string   `json:"client"`
	Caller           string   `json:"caller,omitempty"`
	IdempotencyKey   string   `json:"idempotency_key"`
	Domain           string   `json:"domain"`
	Change           struct {
		Action   string          `json:"action"`
		Resource string          `json:"resource"`
		Content  json.RawMessage `json:"content"`
	} `json:"change,omitzero"`
	ManifestDigest  string `json:"manifest_digest"`
	EndorsingWeight uint64 `json:"endorsing_weight"`
	RejectingWeight uint64 `json:"rejecting_weight"`
	Threshold       uint64 `json:"threshold"`
	TotalWeight     uint64 `json:"total_weight"`
	// PanelSize is set if the outcome rests on the threshold of a panel. The weights are then those of its members.
	PanelSize int `json:"panel_size,omitempty"`
	// WaivedLineage names the lineage whose minimum did not apply.
	WaivedLineage string `json:"waived_lineage,omitempty"`
	// ConfigurationSequence is that of the configuration that the entry names or installs.
	ConfigurationSequence uint64 `json:"configuration_sequence"`
	// Governance is nil for a decision.
	Governance *Governance `json:"governance,omitempty"`
	// Claim is set in the answer to a claim.
	Claim *Claim `json:"claim,omitempty"`
}

// Governance describes the action of an entry that operators signed.
type Governance struct {
	// Operators holds the signers, who are reviewers if Team is set.
	Operators []string `json:"operators"`
	Team      string   `json:"team,omitempty"`
	Effects   []string `json:"effects"`
	// EscalationIndex is set in a resolution.
	EscalationIndex *uint64 `json:"escalation_index,omitempty"`
}

// Report is the output of submit, get and verify.
type Report struct {
	Summary
	Votes       []LineageVotes `json:"votes"`
	Objections  []Objection    `json:"objections"`
	Abstentions []Abstention   `json:"abstentions"`
	LogID       string         `json:"log_id"`
	LogSize     uint64         `json:"log_size"`
	Full        bool           `json:"full"`
	Simulation  bool           `json:"simulation"`
}

// LineageVotes holds effective weights. Weight without a valid vote at the time of the decision is abstaining.
type LineageVotes struct {
	Lineage         string `json:"lineage"`
	Weight          uint64 `json:"weight"`
	Endorsing       uint64 `json:"endorsing"`
	Rejecting       uint64 `json:"rejecting"`
	Abstaining      uint64 `json:"abstaining"`
	RejectionBudget uint64 `json:"rejection_budget"`
	// Minimum is the weight that must endorse. With 0, as in every entry of version 1, the lineage has no guaranteed veto.
	Minimum uint64 `json:"minimum"`
	// AbstentionBudget applies only to an entry of version 1.
	AbstentionBudget uint64 `json:"abstention_budget,omitempty"`
}

// Abstention counts the validators that abstained for one reason.
type Abstention struct {
	ValidatorCount int    `json:"validator_count"`
	Reason         string `json:"reason"`
}

// FormatEnum is protoenum.FormatName.
func FormatEnum(value protoreflect.Enum) string { return protoenum.FormatName(value) }

// SummarizeDecision returns the summary of any entry.
func SummarizeDecision(decision *verify.Decision) Summary {
	record, proposal := decision.Entry.GetDecision(), decision.GetProposal()
	if proposal == nil {
		proposal = genesis.GetEmergencyProposal(decision.GetAction().GetEmergency())
	}
	summary := Summary{
		Index:            decision.Index,
		Outcome:          FormatEnum(decision.Outcome),
		EscalationReason: FormatEnum(record.GetEscalationReason()),
		Lineages:         record.GetLineages(),
		Reason:           decision.Describe(),
		ProposalID:       decision.ProposalID.String(),
		Time:             time.UnixMilli(decision.Entry.GetLedgerTimeMs()).UTC().Format("2006-01-02T15:04:05.000Z"),
		Client:           proposal.GetClient(),
		Caller:           proposal.GetCaller(),
		IdempotencyKey:   proposal.GetIdempotencyKey(),
		Domain:           record.GetDomain(),
		ManifestDigest:   fmt.Sprintf("%x", proposal.GetManifestDigest()),
		EndorsingWeight:  decision.EndorsingWeight,
		RejectingWeight:  decision.RejectingWeight,
		Threshold:        decision.Threshold,
		TotalWeight:      decision.TotalWeight,
		WaivedLineage:    record.GetWaivedLineage(),
	}
	summary.ConfigurationSequence = decision.Configuration.Sequence
	if decision.Panel != nil {
		summary.PanelSize = decision.Panel.Members.Count()
	}
	if change := proposal.GetChange(); change != nil {
		summary.Change.Action, summary.Change.Resource = change.GetAction(), change.GetResource()
		summary.Change.Content = json.RawMessage(change.GetContent())
	}
	if action := decision.GetAction(); action != nil {
		summary.Governance = &Governance{Operators: decision.ListOperators(), Team: action.GetResolution().GetTeam(), Effects: governance.DescribeAction(action)}
		if resolution := action.GetResolution(); resolution != nil {
			summary.Governance.EscalationIndex = new(resolution.GetEscalationIndex())
		}
	}
	if claim := decision.GetClaim(); claim != nil {
		summary.Client, summary.Claim = claim.GetClient(), describeClaim(decision.Entry.GetClaim())
	}
	return summary
}

// BuildReport returns the report of an entry that has a certificate.
func BuildReport(decision *verify.Decision) Report {
	report := Report{
		Summary:     SummarizeDecision(decision),
		Votes:       listLineageVotes(decision),
		Objections:  ListObjections(decision, nil),
		Abstentions: []Abstention{},
		LogID:       decision.Configuration.ID.String(),
		LogSize:     decision.Certificate.GetCheckpoint().GetHeader().GetCheckpoint().GetLogSize(),
		Full:        decision.IsFull,
		Simulation:  decision.IsSimulation,
	}
	for _, row := range decision.Entry.GetDecision().GetVotes().GetAbstentions() {
		report.Abstentions = append(report.Abstentions, Abstention{decodeBitmap(row.GetValidators()).Count(), FormatEnum(row.GetReason())})
	}
	return report
}

// decodeBitmap decodes a bitmap of a verified entry.
func decodeBitmap(bitmap []byte) validatorset.Set {
	set, _ := validatorset.Decode(bitmap, validatorset.MaxValidators)
	return set
}

func listLineageVotes(decision *verify.Decision) []LineageVotes {
	if decision.Outcome == pb.Outcome_OUTCOME_OBSERVED {
		return listObservedLineageVotes(decision)
	}
	votes, rule := []LineageVotes{}, decision.Rule
	if rule == nil {
		return votes
	}
	for index, lineage := range rule.Lineages {
		part := cmp.Or(decision.Panel, rule.ListStages(nil)[0]).Lineages[index]
		weight := rule.SumWeight(part.Members)
		endorsing, rejecting := rule.SumWeight(part.Members.Intersect(decision.Endorsers)), rule.SumWeight(part.Members.Intersect(decision.Rejecters))
		votes = append(votes, LineageVotes{
			Lineage: lineage.Name, Weight: weight,
			Endorsing: endorsing, Rejecting: rejecting, Abstaining: weight - endorsing - rejecting,
			RejectionBudget: part.RejectionBudget, Minimum: rule.GetMinimum(index), AbstentionBudget: part.AbstentionBudget,
		})
	}
	return votes
}

// getByNumber returns the element with the given 1-based number, or nil.
func getByNumber[T any](elements []*T, number uint32) *T {
	if number == 0 || uint64(number) > uint64(len(elements)) {
		return nil
	}
	return elements[number-1]
}

// DescribeLocation names a cited location. itemName and location may be empty.
func DescribeLocation(item uint32, itemName, location string) string {
	source := fmt.Sprintf("evidence item %d", item)
	if itemName != "" {
		source += fmt.Sprintf(" (%s)", itemName)
	}
	if location != "" {
		source += " at " + location
	}
	return source
}
