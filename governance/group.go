package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// MaxGroupSize is the limit on the escalations of one draft, whose file holds the receipt of each.
const MaxGroupSize = 5000

var errIncompleteGroup = errors.New("a signature on the resolution would not cover exactly the escalations whose receipts come with it")

// DraftResolutions returns the unsigned draft that resolves all escalations, which must come with their receipts.
// Each operator signs it once, and each escalation gets an entry of its own.
func (s State) DraftResolutions(reason string, escalations []*verify.Decision, isApproved bool) (*Draft, error) {
	return s.DraftTeamResolutions("", reason, escalations, isApproved)
}

// DraftTeamResolutions is DraftResolutions for the reviewers of team, or for the operators if team is empty.
func (s State) DraftTeamResolutions(team, reason string, escalations []*verify.Decision, isApproved bool) (*Draft, error) {
	escalations = slices.SortedFunc(slices.Values(escalations), func(a, b *verify.Decision) int { return cmp.Compare(a.Index, b.Index) })
	escalations = slices.CompactFunc(escalations, func(a, b *verify.Decision) bool { return a.Index == b.Index })
	if err := CheckGroupSize(len(escalations)); err != nil {
		return nil, err
	}
	first, err := s.draftResolution(team, reason, escalations[0], isApproved)
	if err != nil {
		return nil, err
	}
	return newDraft(s, buildGroup(first, escalations)[0], listReceipts(escalations[1:]))
}

// CheckGroupSize returns an error unless one draft can resolve escalationCount escalations.
func CheckGroupSize(escalationCount int) error {
	if escalationCount == 0 || escalationCount > MaxGroupSize {
		return fmt.Errorf("%d escalations are selected, expected 1 to %d", escalationCount, MaxGroupSize)
	}
	return nil
}

// buildGroup returns a resolution of each escalation, with the reason, the answer and the signatures of template.
func buildGroup(template *pb.SignedAction, escalations []*verify.Decision) []*pb.SignedAction {
	members, actions := make([]*pb.SignedAction, len(escalations)), make([]*pb.Action, len(escalations))
	answer := template.GetAction().GetResolution()
	for index, escalation := range escalations {
		actions[index] = buildResolution(answer.GetTeam(), template.GetAction().GetReason(), escalation, answer.GetApproved())
		members[index] = &pb.SignedAction{Action: actions[index], Signatures: template.GetSignatures(), Receipt: escalation.Certificate}
	}
	signing.LinkGroup(actions)
	return members
}

func buildResolution(team, reason string, escalation *verify.Decision, isApproved bool) *pb.Action {
	resolution := &pb.Resolution{EscalationIndex: escalation.Index, Proposal: escalation.GetProposal(), Approved: isApproved, Team: team}
	return &pb.Action{Version: signing.FormatVersion, Reason: reason, Body: &pb.Action_Resolution{Resolution: resolution}}
}

func listReceipts(decisions []*verify.Decision) (receipts []*pb.Certificate) {
	for _, decision := range decisions {
		receipts = append(receipts, decision.Certificate)
	}
	return receipts
}

// listStoredReceipts returns the group's receipts with only the first occurrence of the proofs that grow with the log:
// those of the epochs, and the approvals of each configuration.
func (d *Draft) listStoredReceipts() []*pb.Certificate {
	receipts, hasApprovals, storedEpochCount := listReceipts(d.Group), map[uint64]bool{}, 0
	for index, original := range receipts {
		receipt := proto.CloneOf(original)
		if len(receipt.GetEpochs()) <= storedEpochCount { // The verifier of openGroup keeps them.
			receipt.Epochs = nil
		}
		storedEpochCount = max(storedEpochCount, len(receipt.GetEpochs()))
		if sequence := receipt.GetEntry().GetConfiguration().GetSequence(); len(receipt.GetConfiguration().GetApprovals()) > 0 {
			if hasApprovals[sequence] {
				receipt.Configuration.Approvals = nil
			}
			hasApprovals[sequence] = true
		}
		receipts[index] = receipt
	}
	return receipts
}

// restoreApprovals modifies and returns a result of listStoredReceipts.
func restoreApprovals(receipts []*pb.Certificate) []*pb.Certificate {
	firstExcerpts := map[uint64]*pb.ConfigurationExcerpt{}
	for _, receipt := range receipts {
		sequence, excerpt := receipt.GetEntry().GetConfiguration().GetSequence(), receipt.GetConfiguration()
		if len(excerpt.GetApprovals()) > 0 {
			firstExcerpts[sequence] = excerpt
		} else if excerpt != nil {
			excerpt.Approvals = firstExcerpts[sequence].GetApprovals()
		}
	}
	return receipts
}

// openGroup sets d.Group. It rebuilds the tree from the receipts, so that the signed root hides no further resolution.
func (d *Draft) openGroup(receipts []*pb.Certificate) error {
	if len(receipts) == 0 && !signing.IsGroupMember(d.Signed.GetAction()) {
		return nil
	} else if d.Escalation == nil {
		return errors.New("group_receipts is set, but the action is no resolution")
	} else if err := CheckGroupSize(1 + len(receipts)); err != nil {
		return err
	}
	verifier, previous := verify.New(d.Before.Log), d.Escalation
	for _, receipt := range receipts {
		escalation, err := verifyEscalationReceipt(verifier.VerifyCertificate, receipt)
		if err != nil {
			return err
		} else if escalation.Index <= previous.Index {
			return fmt.Errorf("the receipt of entry %d is repeated or out of order", escalation.Index)
		}
		d.Group, previous = append(d.Group, escalation), escalation
	}
	if !proto.Equal(buildGroup(d.Signed, d.ListEscalations())[0].GetAction(), d.Signed.GetAction()) {
		return errIncompleteGroup
	}
	return nil
}

// ListEscalations returns all escalations that the draft resolves, in ascending order of index.
func (d *Draft) ListEscalations() []*verify.Decision {
	if d.Escalation == nil {
		return nil
	}
	return append([]*verify.Decision{d.Escalation}, d.Group...)
}

// ListActions returns what to submit: the draft's action, or the resolution of each element of ListEscalations.
func (d *Draft) ListActions() []*pb.SignedAction {
	if len(d.Group) == 0 {
		return []*pb.SignedAction{d.Signed}
	}
	return buildGroup(d.Signed, d.ListEscalations())
}

// ListEffects is DescribeAction for everything that a signature on the draft covers.
func (d *Draft) ListEffects() []string {
	if len(d.Group) == 0 {
		return DescribeAction(d.Signed.GetAction())
	}
	var lines []string
	escalations := d.ListEscalations()
	for position, member := range d.ListActions() {
		lines = append(append(lines, DescribeAction(member.GetAction())...), "  escalated: "+escalations[position].Describe())
	}
	return append(lines, fmt.Sprintf("One signature covers these %d resolutions.", len(escalations)))
}
