package governance

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// CheckEligibility is checkEligibility for the signers and the receipt of an action that Apply has accepted. It returns nil for
// any action but a team's resolution. Apply does not make this check, because it also executes the blocks before version 5.
func (s State) CheckEligibility(signed *pb.SignedAction) error {
	var names []string
	for _, signature := range signed.GetSignatures() {
		names = append(names, signature.GetOperator())
	}
	return s.checkEligibility(signed.GetAction().GetResolution(), signed.GetReceipt().GetEntry().GetDecision(), names...)
}

// checkEligibility lets a team approve only an escalation whose entry itself proves that its obligations are met,
// that its client is current, and that none of the signers proposed it.
func (s State) checkEligibility(resolution *pb.Resolution, escalation *pb.Decision, reviewerNames ...string) error {
	if resolution.GetTeam() == "" {
		return nil
	}
	change := resolution.GetProposal().GetChange()
	for _, name := range append(genesis.ListAffectedNames(change), change.GetResource()) {
		if genesis.MayLeavePrefix(name) {
			return fmt.Errorf("escalation %d: %q is outside the scope of team %q, because it may have \"..\" as a path segment", resolution.GetEscalationIndex(), name, resolution.GetTeam())
		}
	}
	if !resolution.GetApproved() {
		return nil
	}
	for _, name := range reviewerNames {
		if s.isProposer(name, resolution.GetProposal()) {
			return fmt.Errorf("reviewer %q proposed the change of escalation %d, and cannot approve it", name, resolution.GetEscalationIndex())
		}
	}
	if err := cmp.Or(s.checkCurrentSigner(escalation.GetSignedProposal()), s.checkObligationsMet(escalation)); err != nil {
		return fmt.Errorf("team %q can only deny escalation %d: %w", resolution.GetTeam(), resolution.GetEscalationIndex(), err)
	}
	return nil
}

// isProposer takes the reviewer's identities from all teams, in which one name stands for one person.
func (s State) isProposer(reviewerName string, proposal *pb.Proposal) bool {
	identities := []string{reviewerName}
	for _, team := range s.Log.Configuration.GetReviewerTeams() {
		for _, reviewer := range team.GetReviewers() {
			if reviewer.GetName() == reviewerName {
				identities = append(identities, reviewer.GetIdentities()...)
			}
		}
	}
	return slices.ContainsFunc(identities, func(identity string) bool {
		return equalASCIIFold(identity, proposal.GetClient()) || equalASCIIFold(identity, proposal.GetCaller())
	})
}

// equalASCIIFold uses no Unicode table, which can differ between the builds of two validators.
func equalASCIIFold(first, second string) bool {
	lowerASCII := func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}
	return strings.Map(lowerASCII, first) == strings.Map(lowerASCII, second)
}

func (s State) checkCurrentSigner(signed *pb.SignedProposal) error {
	client, err := s.Log.FindProposer(signed.GetProposal())
	if err != nil {
		return err
	}
	message := signing.BuildSignedProposalMessage(s.Log.ID, signing.HashProposal(signed.GetProposal()), signed)
	if !s.Log.Committee.Verifier.Verify(signing.Claim{Key: client.Key, Message: message, Signature: signed.GetSignature()})[0] {
		return fmt.Errorf("client %q no longer has the key that signed it", client.Name)
	}
	return nil
}

// checkObligationsMet relies on the endorsements, because the ledger does not see the evidence. More than f include an honest one.
// A policy for the action and the resource suffices, so that a further member in the content evades no obligation.
func (s State) checkObligationsMet(escalation *pb.Decision) error {
	switch reason := escalation.GetEscalationReason(); reason {
	case pb.EscalationReason_ESCALATION_REASON_REVOKED, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT, pb.EscalationReason_ESCALATION_REASON_EVIDENCE_OMITTED,
		pb.EscalationReason_ESCALATION_REASON_UNRECORDED_DISSENT:
		return fmt.Errorf("only the operators can approve an escalation with the reason %s", strings.ToLower(strings.TrimPrefix(reason.String(), "ESCALATION_REASON_")))
	}
	change, err := justification.ParseChange(escalation.GetSignedProposal().GetProposal().GetChange())
	if err != nil {
		return err
	}
	domains := s.Log.ListDomains()
	index := slices.IndexFunc(domains, func(domain *genesis.Domain) bool { return domain.Policy.MayMatch(change) })
	if index < 0 {
		return nil
	}
	endorsers, err := validatorset.Decode(escalation.GetVotes().GetEndorsedBy(), validatorset.MaxValidators)
	if err != nil {
		return err
	}
	matched := s.Log.MatchDomain(change)
	if matched == nil || !bytes.Equal(matched.GetPolicyDigest(), escalation.GetPolicyDigest()) || endorsers.Count() <= s.Log.ByzantineCount {
		return fmt.Errorf("its entry does not show that it meets the obligations of domain %q, for which more than %d validators must have endorsed it under the current policy; "+
			"submit it again, or ask the operators", cmp.Or(matched, domains[index]).Name, s.Log.ByzantineCount)
	}
	return nil
}
