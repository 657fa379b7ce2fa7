package genesis

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// MaxConfigurationBytes bounds a configuration after genesis, because one entry holds all of it.
const MaxConfigurationBytes = 1 << 20

// GetRoot returns the configuration of genesis.
func (l *Log) GetRoot() *Log { return l.root }

// GetDigest returns the digest of the configuration, which operators sign and entries name.
func (l *Log) GetDigest() signing.Digest {
	headerDigest := hashHeader(l.getCommitment().header)
	return hashConfiguration(headerDigest[:], l.Configuration.GetOperators())
}

// Derive validates the configuration that would follow l. The caller must not modify it afterwards.
func (l *Log) Derive(configuration *pb.Configuration) (*Log, error) {
	return l.compileVersion(l.Sequence+1, l.Membership, configuration, validateAll)
}

func (l *Log) compileVersion(sequence uint64, membership *pb.Membership, configuration *pb.Configuration, mode validationMode) (*Log, error) {
	compiled, err := l.compileExcerpt(sequence, membership, configuration)
	if err == nil {
		err = compiled.completeValidation(mode)
	}
	if err != nil {
		return nil, err
	}
	return compiled, nil
}

// compileExcerpt is compileVersion with validateOnUse.
func (l *Log) compileExcerpt(sequence uint64, membership *pb.Membership, configuration *pb.Configuration) (*Log, error) {
	if size := proto.Size(configuration); size > MaxConfigurationBytes {
		return nil, fmt.Errorf("configuration has %d bytes, limit is %d", size, MaxConfigurationBytes)
	}
	compiled := &Log{
		ID: l.ID, Genesis: l.Genesis, Sequence: sequence, Configuration: configuration, Membership: membership,
		root: l.root, chain: l.chain, cache: l.cache,
	}
	if err := compiled.compileConfiguration(l.Committee.Verifier); err != nil {
		return nil, err
	}
	return compiled, nil
}

// Install returns next, a result of l.Derive, as the entry at entryIndex installs it.
// The caller has verified the signatures on the action.
func (l *Log) Install(next *Log, actionID signing.Digest, signatures []*pb.OperatorSignature, entryIndex uint64) *Log {
	headerDigest := hashHeader(next.getCommitment().header)
	approval := &pb.Approval{ActionId: actionID[:], HeaderDigest: headerDigest[:], Signatures: signatures}
	if operators := next.Configuration.GetOperators(); !proto.Equal(operators, l.Configuration.GetOperators()) {
		approval.Operators = operators
	}
	rotations := slices.DeleteFunc(slices.Clone(l.Version.GetApprovals()), func(earlier *pb.Approval) bool { return earlier.GetOperators() == nil })
	version := &pb.ConfigurationVersion{
		Sequence: next.Sequence, EntryIndex: entryIndex, Configuration: next.Configuration, Approvals: append(rotations, approval),
	}
	if next.GetEpoch() != Epoch {
		version.Membership = next.Membership
	}
	return next.attachVersion(version)
}

func (l *Log) attachVersion(version *pb.ConfigurationVersion) *Log {
	installed, digest := *l, l.GetDigest()
	installed.Version = version
	installed.Reference = &pb.ConfigurationReference{Sequence: l.Sequence, EntryIndex: version.GetEntryIndex(), Digest: digest[:]}
	return &installed
}

// OpenVersion returns another configuration of the same log, after verifying that operators approved all of it.
// Their signatures do not cover entry_index, and do not show that the log accepted the change. A nil version is genesis.
func (l *Log) OpenVersion(version *pb.ConfigurationVersion) (*Log, error) {
	if version == nil {
		return l.root, nil
	}
	if version == l.Version {
		return l, nil
	}
	opened, err := l.openVersion(version)
	if err != nil {
		return nil, fmt.Errorf("configuration %d: %w", version.GetSequence(), err)
	}
	return opened, nil
}

func (l *Log) openVersion(version *pb.ConfigurationVersion) (*Log, error) {
	configuration, membership := version.GetConfiguration(), l.root.Membership
	if version.GetMembership() != nil {
		if membership = version.GetMembership(); membership.GetEpoch() <= Epoch {
			return nil, fmt.Errorf("has a membership of epoch %d, expected a later epoch", membership.GetEpoch())
		}
	}
	validatorCount := min(len(membership.GetValidators()), validatorset.MaxValidators)
	if size := proto.Size(configuration); size > MaxConfigurationBytes || len(configuration.GetValidators()) != validatorCount {
		return nil, fmt.Errorf("has %d bytes and %d validators, expected at most %d and exactly %d",
			size, len(configuration.GetValidators()), MaxConfigurationBytes, validatorCount)
	}
	// Nothing is compiled before the signatures are verified.
	header := commitToConfiguration(version.GetSequence(), membership, configuration).header
	operators, err := l.verifyApprovals(version.GetApprovals(), header)
	if err != nil {
		return nil, err
	}
	approved, err := l.expandHeader(header, membership, operators)
	if err != nil {
		return nil, err
	}
	approved.ReviewerTeams, approved.ClientGroups = configuration.GetReviewerTeams(), configuration.GetClientGroups()
	approved.Clients, approved.Attestors = configuration.GetClients(), configuration.GetAttestors()
	approved.Policies, approved.Profiles, approved.ObservedDomains = configuration.GetPolicies(), configuration.GetProfiles(), configuration.GetObservedDomains()
	approved.LegalHolds, approved.Exemptions = configuration.GetLegalHolds(), configuration.GetExemptions()
	approved.EmergencyActions = configuration.GetEmergencyActions()
	if !bytes.Equal(signing.Marshal(approved), signing.Marshal(configuration)) {
		return nil, errors.New("validators, parameters or operators differ from those that operators approved")
	}
	compiled, err := l.compileVersion(version.GetSequence(), membership, configuration, l.root.mode)
	if err != nil {
		return nil, err
	}
	return compiled.attachVersion(version), nil
}
