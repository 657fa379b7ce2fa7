package verify

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Decision is a verified entry: the decision on a proposal, a governance action, or the answer to a claim.
// Only the outcome OUTCOME_COMMITTED means that the validators authorized a change.
type Decision struct {
	Index uint64
	// ProposalID is the action ID in a governance entry.
	ProposalID signing.Digest
	Outcome    pb.Outcome
	Entry      *pb.Entry
	// Certificate is nil in the result of VerifyEntry.
	Certificate *pb.Certificate
	// IsFull is set if the ballots and the justifications were verified too.
	IsFull bool
	// IsSimulation is set if genesis admits simulated judges and injected errors.
	IsSimulation bool
	// Configuration is the one that the entry names or installs. If it comes from a certificate's excerpt,
	// it has only the client and the domains that concern the entry.
	Configuration *genesis.Log

	// Rule is nil if no profile was in force. The fields below it are then zero, except for the voters of an observation.
	Rule *policy.Rule
	// Endorsers and Rejecters cast votes whose citations are confirmed. In an observation, they need no confirmation.
	Endorsers, Rejecters validatorset.Set
	// PinnedPanel is the panel that was asked first, or nil if all validators were.
	PinnedPanel *policy.Panel
	// Panel is set for an outcome that rests on the threshold of PinnedPanel or of one of its widening steps.
	Panel *policy.Stage
	// The weights are effective weights, within Panel if that is set.
	EndorsingWeight, RejectingWeight, Threshold, TotalWeight uint64

	change *justification.Change
	client *genesis.Client
	domain *genesis.Domain
	votes  voteTable
}

func (d *Decision) setPanel(panel *policy.Stage) {
	d.Panel, d.Threshold, d.TotalWeight = panel, panel.Threshold, panel.Weight
	d.EndorsingWeight, d.RejectingWeight = d.Rule.SumWeight(d.Endorsers.Intersect(panel.Members)), d.Rule.SumWeight(d.Rejecters.Intersect(panel.Members))
}

// GetProposal returns the proposal that was decided or resolved, or nil for another governance entry.
func (d *Decision) GetProposal() *pb.Proposal {
	if action := d.GetAction(); action != nil {
		return action.GetResolution().GetProposal()
	}
	return d.Entry.GetDecision().GetSignedProposal().GetProposal()
}

// IsDecidedByVotes reports whether the outcome follows from the vote table.
func (d *Decision) IsDecidedByVotes() bool {
	switch d.Entry.GetDecision().GetEscalationReason() {
	case pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED,
		pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT, pb.EscalationReason_ESCALATION_REASON_SUSPENDED,
		pb.EscalationReason_ESCALATION_REASON_REVOKED, pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED:
		return false
	case pb.EscalationReason_ESCALATION_REASON_RESTRICTED, pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT:
		return false
	case pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED:
		// A proposal that was admitted after its profile's expiry takes no votes, even if a correction of ledger time undoes the expiry.
		// One whose domain has become uncalibrated since its admission is logged without them.
		return d.Rule != nil && d.Entry.GetDecision().GetVotes() != nil
	default:
		return d.Rule != nil
	}
}

// CheckProposal returns an error unless the decision is about exactly this proposal.
func (d *Decision) CheckProposal(proposal *pb.Proposal) error {
	if err := d.CheckChange(proposal.GetChange()); err != nil {
		return err
	}
	decided := d.GetProposal()
	if !bytes.Equal(proposal.GetManifestDigest(), decided.GetManifestDigest()) {
		return fmt.Errorf("decision is about other evidence: manifest digest %x, expected %.32x", decided.GetManifestDigest(), proposal.GetManifestDigest())
	}
	if proposal.GetCaller() != decided.GetCaller() {
		return fmt.Errorf("decision is for caller %q, expected %q", decided.GetCaller(), proposal.GetCaller())
	}
	if proposal.GetExecutionId() != decided.GetExecutionId() {
		return fmt.Errorf("decision has execution_id %q, expected %q",
			decided.GetExecutionId(), proposal.GetExecutionId())
	}
	if proposal.GetProposedAtMs() != decided.GetProposedAtMs() {
		return fmt.Errorf("decision has proposed_at_ms %d, expected %d",
			decided.GetProposedAtMs(), proposal.GetProposedAtMs())
	}
	if !proto.Equal(proposal, decided) {
		return fmt.Errorf("decision is about another proposal: client %q with idempotency key %q, expected %q with %q",
			decided.GetClient(), decided.GetIdempotencyKey(), proposal.GetClient(), proposal.GetIdempotencyKey())
	}
	return nil
}

// CheckChange returns an error unless the decision is about this change, whose content must be canonical.
func (d *Decision) CheckChange(change *pb.Change) error {
	decided := d.GetProposal().GetChange()
	if d.Outcome == pb.Outcome_OUTCOME_EMERGENCY {
		return fmt.Errorf("entry %d records an emergency change, and authorizes nothing", d.Index)
	} else if decided == nil {
		return fmt.Errorf("entry %d is a claim or a governance action that concerns no change", d.Index)
	}
	if decided.GetAction() != change.GetAction() || decided.GetResource() != change.GetResource() {
		return fmt.Errorf("decision is about another change: %q on %q, expected %q on %q",
			decided.GetAction(), decided.GetResource(), change.GetAction(), change.GetResource())
	}
	if decided.GetContent() != change.GetContent() {
		return fmt.Errorf("decision is about another change: content %.200s, expected %.200s", decided.GetContent(), change.GetContent())
	}
	return nil
}

// Describe returns the reason for the outcome in one line. It may quote the client's text.
func (d *Decision) Describe() string {
	if d.GetAction() != nil {
		return d.describeAction()
	}
	if d.GetClaim() != nil {
		return d.describeClaim()
	}
	record := d.Entry.GetDecision()
	endorsements := fmt.Sprintf("valid endorsements weigh %d of %d and the threshold is %d", d.EndorsingWeight, d.TotalWeight, d.Threshold)
	if d.Panel != nil {
		endorsements = fmt.Sprintf("in a panel of %d validators, %s", d.Panel.Members.Count(), endorsements)
	}
	switch d.Outcome {
	case pb.Outcome_OUTCOME_OBSERVED:
		return d.describeObservation()
	case pb.Outcome_OUTCOME_CANARY:
		return d.describeCanary(endorsements)
	case pb.Outcome_OUTCOME_COMMITTED:
		if waived := record.GetWaivedLineage(); d.Rule.HasLineage(waived) {
			endorsements += fmt.Sprintf("; the minimum of lineage %s is waived", waived)
		}
		if d.CheckWaiverProof() != nil {
			endorsements += "; no operator's signature proves the waiver"
		}
		return endorsements + "; no lineage exceeds its budget"
	case pb.Outcome_OUTCOME_REFUSED:
		return fmt.Sprintf("valid rejections weigh %d of %d, so the threshold of %d is out of reach; %s",
			d.RejectingWeight, d.TotalWeight, d.Threshold, d.describeObjection())
	}
	switch record.GetEscalationReason() {
	case pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED:
		return "uncalibrated: " + d.describeMissingRule()
	case pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED:
		return "evidence omitted: this change was refused within the cooldown, and the item cited against it is missing or has an older substitute; " +
			"include that item, or only newer attested items of its kind"
	case pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT:
		return "unrecorded dissent: rejections forbid the commit, but the entry omits them, " +
			"because their validators did not store their rationales before the deadline"
	case pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT:
		return "attempt limit: too many proposals of this change are pending or drew a dissent within the cooldown"
	case pb.EscalationReason_ESCALATION_REASON_SUSPENDED:
		return fmt.Sprintf("suspended: domain %q commits nothing until operators resume it", record.GetDomain())
	case pb.EscalationReason_ESCALATION_REASON_RESTRICTED:
		return fmt.Sprintf("restricted: the restriction of entry %d covers this change; after its release, submit it again with a new idempotency key", record.GetRestrictionIndex())
	case pb.EscalationReason_ESCALATION_REASON_EPOCH_ENDED:
		return "epoch ended: the validators, the parameters or the protocol version changed before the proposal was decided; submit it again with a new idempotency key"
	case pb.EscalationReason_ESCALATION_REASON_REVOKED:
		return "revoked: the client's permission, or an attestor that the policy relies on, was revoked while the proposal was pending, " +
			"or its evidence was redacted before its rejections were confirmed"
	case pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT:
		return fmt.Sprintf("lineage dissent: %s%s; %s", endorsements, d.describeLineages(), d.describeObjection())
	case pb.EscalationReason_ESCALATION_REASON_LINEAGE_MINIMUM:
		return "lineage minimum missed: " + endorsements + d.describeLineages()
	case pb.EscalationReason_ESCALATION_REASON_SHARE_BUDGET:
		return fmt.Sprintf("share budget exceeded by lineage %s: %s, which they reach only in unscaled weights",
			strings.Join(record.GetLineages(), ", "), endorsements)
	default:
		return "too few endorsements: " + endorsements + d.describeLineages()
	}
}

func (d *Decision) describeMissingRule() string {
	switch {
	case d.domain == nil:
		return d.Configuration.DescribeMismatch(d.change)
	case d.domain.Rule == nil:
		return fmt.Sprintf("domain %q has no profile in force for the current policy and validators", d.domain.Name)
	case d.domain.Rule.GetDefect() != nil:
		return fmt.Sprintf("domain %q needs a new profile: %v", d.domain.Name, d.domain.Rule.GetDefect())
	case d.Rule != nil && d.domain.FindDefect() != nil:
		return fmt.Sprintf("domain %q commits nothing from version 6 on: %v", d.domain.Name, d.domain.FindDefect())
	case d.Rule != nil:
		return fmt.Sprintf("domain %q lost its profile or this change while the proposal was pending, or the profile had expired at the admission", d.domain.Name)
	default:
		return fmt.Sprintf("the profile of domain %q has expired", d.domain.Name)
	}
}

// describeLineages returns one clause for each lineage that the entry names.
func (d *Decision) describeLineages() string {
	var clauses strings.Builder
	for index, lineage := range d.Rule.Lineages {
		if !slices.Contains(d.Entry.GetDecision().GetLineages(), lineage.Name) {
			continue
		}
		budgets := d.Rule.Profile.GetLineages()[index]
		rejecting := d.Rule.SumWeight(lineage.Members.Intersect(d.Rejecters))
		endorsing := d.Rule.SumWeight(lineage.Members.Intersect(d.Endorsers))
		switch {
		case rejecting > budgets.GetRejectionBudget():
			fmt.Fprintf(&clauses, "; lineage %s rejects with weight %d, above its budget of %d", lineage.Name, rejecting, budgets.GetRejectionBudget())
		case endorsing < d.Rule.GetMinimum(index):
			fmt.Fprintf(&clauses, "; lineage %s endorses with weight %d, below its minimum of %d, and rejects with %d", lineage.Name, endorsing, d.Rule.GetMinimum(index), rejecting)
		default:
			fmt.Fprintf(&clauses, "; lineage %s abstains with weight %d, above its budget of %d", lineage.Name, lineage.Weight-endorsing-rejecting, budgets.GetAbstentionBudget())
		}
	}
	return clauses.String()
}

// describeObjection returns the citation that most valid rejections make.
func (d *Decision) describeObjection() string {
	var citation *pb.Citation
	var rejecterCount int
	for index, support := range d.votes.citations {
		if count := support.CitedBy.Intersect(d.Rejecters).Count(); count > rejecterCount {
			citation, rejecterCount = d.Entry.GetDecision().GetVotes().GetCitations()[index].GetCitation(), count
		}
	}
	obligation := "the change"
	if obligations, number := d.domain.Policy.Source.GetObligations(), int(citation.GetObligation()); number >= 1 && number <= len(obligations) {
		obligation = fmt.Sprintf("obligation %q", obligations[number-1].GetName())
	}
	prefix := fmt.Sprintf("%d of %d rejecters", rejecterCount, d.Rejecters.Count())
	switch {
	case citation.GetItem() == 0:
		return fmt.Sprintf("%s find no support for %s", prefix, obligation)
	case citation.GetLocation() == "":
		return fmt.Sprintf("%s cite evidence item %d against %s", prefix, citation.GetItem(), obligation)
	default:
		return fmt.Sprintf("%s cite evidence item %d at %q against %s", prefix, citation.GetItem(), citation.GetLocation(), obligation)
	}
}
