package governance

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// AbridgeReceipt returns the action with only those parts of its receipt that prove the entry's inclusion in the log.
// Validators need no others, and the proofs of epochs and configurations grow with the log. The result shares memory with signed.
func AbridgeReceipt(signed *pb.SignedAction) *pb.SignedAction {
	abridged := &pb.SignedAction{Action: signed.GetAction(), Signatures: signed.GetSignatures()}
	abridged.ExecutorSignature = signed.GetExecutorSignature()
	if receipt := signed.GetReceipt(); receipt != nil {
		abridged.Receipt = &pb.Certificate{Entry: receipt.GetEntry(), InclusionProof: receipt.GetInclusionProof(), Checkpoint: receipt.GetCheckpoint()}
	}
	return abridged
}

// SelectSignatures returns the valid signatures of the current operators if they suffice, and otherwise all, so that Apply names the cause.
// Apply reads only the first by name, and an operator may have been removed since signing.
func (s State) SelectSignatures(signed *pb.SignedAction) []*pb.OperatorSignature {
	var valid []*pb.OperatorSignature
	signatures := signed.GetSignatures()
	for _, signature := range signatures[:min(len(signatures), 2*genesis.MaxOperators)] {
		isRepeated := findNamed(valid, signature.GetOperator(), (*pb.OperatorSignature).GetOperator) >= 0
		if !isRepeated && s.Log.VerifyOperatorSignature(signed.GetAction(), signature) == nil {
			valid = append(valid, signature)
		}
	}
	if len(valid) < s.Log.CountRequiredSignatures(signed.GetAction()) {
		return signatures
	}
	return valid
}

// CheckNewState returns an error if no new action may lead from s to next. Apply does not make
// this check, because it also executes the stored actions of earlier releases.
func (s State) CheckNewState(next State) error {
	for _, domain := range next.Log.ListDomains() {
		if s.Log.FindDomainByPolicy(domain.GetPolicyDigest()) == nil {
			if err := genesis.CheckNewPolicy(domain.Policy.Source); err != nil {
				return err
			}
		}
	}
	if err := genesis.CheckNewValidators(next.Log.Validators, s.Log.Validators); err != nil {
		return err
	}
	if next.Log.NeedsUpgrade() && !proto.Equal(s.Log.Parameters, next.Log.Parameters) {
		if err := genesis.ValidateParameterCombination(next.Log.Parameters); err != nil {
			return fmt.Errorf("set_parameters: %w", err)
		}
	}
	exemptTimeoutMs := s.Log.Parameters.GetLeaderTimeoutMs()
	if s.Log.NeedsUpgrade() && !next.Log.NeedsUpgrade() { // ListUpgradeOperations may have to raise the timeout.
		raised := proto.CloneOf(s.Log.Parameters)
		genesis.RaiseDependentParameters(raised)
		exemptTimeoutMs = raised.GetLeaderTimeoutMs()
	}
	if next.Log.Parameters.GetLeaderTimeoutMs() > exemptTimeoutMs || next.Log.ByzantineCount > s.Log.ByzantineCount {
		return next.Log.CheckLeaderTimeout()
	}
	return nil
}

// CheckNewAction is CheckNewState for what only the action shows.
func (s State) CheckNewAction(action *pb.Action) error {
	if resolution := action.GetResolution(); resolution.GetApproved() {
		if err := s.checkChangeRules(resolution.GetProposal().GetChange()); err != nil {
			return fmt.Errorf("escalation %d can only be denied: %w", resolution.GetEscalationIndex(), err)
		}
	}
	operations := action.GetChange().GetOperations()
	return cmp.Or(s.checkUnrestricted(action.GetResolution()), s.checkHolds(operations), checkRequiredFields(operations))
}

// checkChangeRules returns an error if an obligation fails for the change whatever the evidence. A change that matches
// no domain, as with one further member in its content, is forbidden if every policy for its action and resource forbids it.
func (s State) checkChangeRules(source *pb.Change) (violation error) {
	change, err := justification.ParseChange(source)
	if err != nil {
		return err
	}
	domains := s.Log.ListDomains()
	if matched := s.Log.MatchDomain(change); matched != nil {
		domains = []*genesis.Domain{matched}
	}
	for _, domain := range domains {
		if !domain.Policy.MayMatch(change) {
			continue
		}
		violation = nil
		for index, obligation := range domain.Policy.Source.GetObligations() {
			if domain.Policy.BreaksRule(uint32(index+1), change) {
				violation = fmt.Errorf("its change breaks %s of domain %q, which no approval overrides, or lacks a member that this rule reads", obligation.GetName(), domain.Name)
			}
		}
		if violation == nil {
			return nil
		}
	}
	return violation
}

// checkHolds refuses to narrow a legal hold unless the signers also see its release.
func (s State) checkHolds(operations []*pb.Operation) error {
	firstIndexes := map[string]uint64{}
	for _, hold := range s.Log.Configuration.GetLegalHolds() {
		firstIndexes[hold.GetName()] = hold.GetFirstIndex()
	}
	for _, operation := range operations {
		delete(firstIndexes, operation.GetReleaseHold())
		if hold := operation.GetPlaceHold(); hold != nil {
			if firstIndex, isHeld := firstIndexes[hold.GetName()]; isHeld && firstIndex < hold.GetFirstIndex() {
				return fmt.Errorf("legal hold %q already begins at entry %d; choose another name, or release it first", hold.GetName(), firstIndex)
			}
			firstIndexes[hold.GetName()] = hold.GetFirstIndex()
		}
	}
	return nil
}
