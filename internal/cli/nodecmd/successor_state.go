package nodecmd

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// errUnprovenOperators means that the receipts give no reason to believe that the known operators are the latest.
var errUnprovenOperators = errors.New("the latest operators are unknown")

// predecessorState is what is known of the old log.
type predecessorState struct {
	// surviving is the latest state that has survived in full.
	surviving governance.State
	// latest is the configuration with the highest sequence, which may be an excerpt. latestEpoch may be later still.
	latest, latestEpoch *genesis.Log
	// checkpoint is the largest of the receipts.
	checkpoint *pb.Checkpoint
	// firstUnknownIndex is the first entry that may change latest, and hasConfiguration whether any receipt names a configuration.
	firstUnknownIndex uint64
	hasConfiguration  bool
}

func newPredecessorState(surviving governance.State) *predecessorState {
	p := &predecessorState{surviving: surviving, latest: surviving.Log}
	p.firstUnknownIndex = findEndOfInstallation(surviving.Log.Reference)
	return p
}

// findEndOfInstallation returns the index after the entry that installed a configuration, or 0 for that of genesis.
func findEndOfInstallation(reference *pb.ConfigurationReference) uint64 {
	if reference == nil {
		return 0
	}
	return reference.GetEntryIndex() + 1
}

// addReceipt takes a verified receipt.
func (p *predecessorState) addReceipt(decision *verify.Decision, checkpoint *pb.Checkpoint) error {
	if p.checkpoint == nil || checkpoint.GetLogSize() > p.checkpoint.GetLogSize() {
		p.checkpoint = checkpoint
	} else if checkpoint.GetLogSize() == p.checkpoint.GetLogSize() && !bytes.Equal(checkpoint.GetLogRoot(), p.checkpoint.GetLogRoot()) {
		return fmt.Errorf("it is of another history than an earlier receipt: they differ within the first %d entries", checkpoint.GetLogSize())
	}
	entry, certified := decision.Entry, decision.Configuration
	if entry.GetDecision() == nil && entry.GetGovernance() == nil { // Other entries, such as claims, name no configuration.
		return nil
	}
	p.hasConfiguration = true
	if certified.Sequence == p.latest.Sequence && !proto.Equal(certified.Configuration.GetOperators(), p.latest.Configuration.GetOperators()) {
		return fmt.Errorf("it is of another history than the validators' data or an earlier receipt: they differ in configuration %d", certified.Sequence)
	}
	if certified.Sequence > p.latest.Sequence {
		p.latest = certified
	}
	// A decision names the configuration of its admission, and an action that of its own index.
	if p.firstUnknownIndex = max(p.firstUnknownIndex, findEndOfInstallation(entry.GetConfiguration())); entry.GetGovernance() != nil {
		p.firstUnknownIndex = max(p.firstUnknownIndex, entry.GetIndex()+1)
	}
	return nil
}

func (p *predecessorState) checkOperators() error {
	switch {
	case !p.hasConfiguration:
		return fmt.Errorf("%w: no receipt names a configuration, as those of claims and their results do not", errUnprovenOperators)
	case p.latest.GetEpoch() < p.latestEpoch.GetEpoch():
		return fmt.Errorf("%w: the log has reached epoch %d, but the latest known configuration is of epoch %d", errUnprovenOperators, p.latestEpoch.GetEpoch(), p.latest.GetEpoch())
	}
	return nil
}

// buildConfiguration returns the surviving configuration with all that is known of later ones. Each of members updates the validator with its name.
func (p *predecessorState) buildConfiguration(members []*pb.Validator) (*pb.Configuration, error) {
	surviving := p.surviving
	if surviving.Log.NeedsUpgrade() { // A successor cannot have protocol version 1.
		var err error
		if surviving, err = surviving.ApplyOperations(surviving.ListUpgradeOperations()...); err != nil {
			return nil, fmt.Errorf("upgrade the surviving configuration: %w", err)
		}
	}
	configuration, committee := proto.CloneOf(surviving.Log.Configuration), p.latest
	if p.latestEpoch.GetEpoch() > committee.GetEpoch() {
		committee = p.latestEpoch
	}
	configuration.Operators, configuration.Validators = p.latest.Configuration.GetOperators(), slices.Clone(committee.Validators)
	if committee.GetEpoch() > p.surviving.Log.GetEpoch() {
		if configuration.ByzantineCount = uint32(committee.ByzantineCount); !committee.NeedsUpgrade() {
			configuration.Parameters = committee.Parameters
		}
	}
	for _, member := range members {
		index, isFound := committee.FindValidatorByName(member.GetName())
		if !isFound {
			return nil, fmt.Errorf("--member: the old log has no validator %q", member.GetName())
		}
		configuration.Validators[index] = governance.UpdateValidator(configuration.Validators[index], member)
	}
	return configuration, nil
}

// listWarnings names what the successor does not inherit, although it forbids something.
func (p *predecessorState) listWarnings() []string {
	warnings := []string{}
	if first, last := p.surviving.Log.Sequence+1, p.latest.Sequence; first <= last {
		warnings = append(warnings, fmt.Sprintf("configuration changes %d to %d are lost, except for their operators, validators and parameters; repeat them before you resume a domain", first, last))
	}
	if size := p.checkpoint.GetLogSize(); p.firstUnknownIndex < size {
		warnings = append(warnings, fmt.Sprintf("no receipt proves that entries %d to %d left the configuration unchanged; if any of them is lost, check the operators", p.firstUnknownIndex, size-1))
	}
	if err := p.checkOperators(); err != nil {
		warnings = append(warnings, err.Error())
	}
	for _, record := range p.surviving.Restrictions {
		actions := "all actions"
		if names := record.GetRestriction().GetActions(); len(names) > 0 {
			actions = fmt.Sprintf("the actions %q", names)
		}
		warnings = append(warnings, fmt.Sprintf("the restriction of entry %d, on %q for %s, is not inherited; place it again before you resume a domain",
			record.GetEntryIndex(), record.GetRestriction().GetResource(), actions))
	}
	for _, hold := range p.surviving.Log.Configuration.GetLegalHolds() {
		warnings = append(warnings, fmt.Sprintf("the legal hold %q is not inherited; keep the old log from entry %d on", hold.GetName(), hold.GetFirstIndex()))
	}
	return warnings
}
