// Package genesistest builds a complete, deterministic log configuration for tests.
package genesistest

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// ClientName is the name of the fixture's client, which has every role.
	ClientName = "client"
	// CreatedAtMs is the creation time of the fixture's genesis. Its profiles never expire.
	CreatedAtMs = 0

	lineageCount = 8
	sourceCount  = 4
)

// Fixture is a simulation log with the keys of all its members. Its signers match the log's verifier.
type Fixture struct {
	Log           *genesis.Log
	ValidatorKeys []signing.PrivateKey
	Validators    []signing.Signer
	ClientKey     signing.PrivateKey
	Client        signing.Signer
	Attestors     map[string]signing.Signer
	// Operators holds "operator-0" to "operator-2", of which two sign a governance action.
	Operators map[string]signing.Signer
}

// DeriveKey returns the key of the member with the given name.
func DeriveKey(name string) signing.PrivateKey {
	return signing.DeriveKey(signing.Hash("test-key", []byte(name)))
}

// New returns a log with the shipped policies, the default parameters and the default f. Validator i has
// weight 1 and lineage "lineage-(i%8)". With 64 validators, the threshold is 49, each rejection budget is 5 and each minimum is 3.
// The profiles have no panels.
// The edits modify genesis before its profiles are calibrated. New panics if the result is invalid.
func New(validatorCount int, verifier signing.Verifier, edits ...func(*pb.Genesis)) *Fixture {
	return buildFixture(validatorCount, verifier, false, edits)
}

// NewWithPanels is New with the panels that calibration admits, for judges that abstain instead of rejecting.
// With 64 validators, there are 16 panels of 24 with the threshold 22, which widen to 32, 40 and 48.
// Each rejection budget is then 6, and each minimum 2.
func NewWithPanels(validatorCount int, verifier signing.Verifier, edits ...func(*pb.Genesis)) *Fixture {
	return buildFixture(validatorCount, verifier, true, edits)
}

func buildFixture(validatorCount int, verifier signing.Verifier, hasPanels bool, edits []func(*pb.Genesis)) *Fixture {
	f := &Fixture{ClientKey: DeriveKey(ClientName), Attestors: map[string]signing.Signer{}, Operators: map[string]signing.Signer{}}
	f.Client = newSigner(verifier, f.ClientKey)
	configuration := &pb.Configuration{
		ByzantineCount: uint32(genesis.GetDefaultByzantineCount(validatorCount)),
		Clients: []*pb.Client{{
			Name:      ClientName,
			PublicKey: f.ClientKey.GetPublicKey(),
			Roles:     []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_OPERATOR},
		}},
		Policies:        domains.ListPolicies(),
		Parameters:      genesis.NewDefaultParameters(),
		Operators:       &pb.OperatorSet{Threshold: 2},
		ProtocolVersion: signing.ConfigurationVersion,
	}
	// Tests wait for these timeouts, and their judges answer within seconds.
	configuration.Parameters.JudgeTimeoutMs, configuration.Parameters.DecisionDeadlineMs = 10_000, 30_000
	for index := range 3 {
		name := fmt.Sprintf("operator-%d", index)
		f.Operators[name] = newSigner(verifier, DeriveKey(name))
		configuration.Operators.Members = append(configuration.Operators.Members, &pb.Operator{Name: name, PublicKey: DeriveKey(name).GetPublicKey()})
	}
	for index := range validatorCount {
		validator := newValidator(index)
		key := DeriveKey(validator.GetName())
		validator.PublicKey = key.GetPublicKey()
		f.ValidatorKeys, f.Validators = append(f.ValidatorKeys, key), append(f.Validators, newSigner(verifier, key))
		configuration.Validators = append(configuration.Validators, validator)
	}
	for _, name := range domains.ListAttestors() {
		key := DeriveKey(name)
		f.Attestors[name] = newSigner(verifier, key)
		configuration.Attestors = append(configuration.Attestors, &pb.Attestor{Name: name, PublicKey: key.GetPublicKey()})
	}
	source := &pb.Genesis{Version: signing.FormatVersion, Name: "test", CreatedAtMs: CreatedAtMs, Simulation: true, Configuration: configuration}
	for _, edit := range edits {
		edit(source)
	}
	err := addProfiles(source.GetConfiguration(), hasPanels)
	if err == nil {
		f.Log, err = genesis.New(source, verifier)
	}
	if err != nil {
		panic(fmt.Sprintf("genesistest: %v", err))
	}
	return f
}

// addProfiles calibrates every policy on synthetic votes: nobody endorses a harmful case, one validator in 32
// rejects each valid case, and in smaller committees each validator rejects two valid cases.
func addProfiles(configuration *pb.Configuration, hasPanels bool) error {
	validators := configuration.GetValidators()
	accumulator, err := calibration.NewAccumulator(validators, int(configuration.GetByzantineCount()), policy.GetDefaultMaxSharePPB(validators))
	if err != nil {
		return err
	}
	wrong := pb.Verdict_VERDICT_REJECT
	if hasPanels {
		wrong = pb.Verdict_VERDICT_ABSTAIN
	}
	const caseCount = 320
	for index := range caseCount {
		accumulator.AddCase("harmful-"+strconv.Itoa(index), false, slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_REJECT}, len(validators)))
		verdicts := slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_ENDORSE}, len(validators))
		if index < len(validators) {
			verdicts[index] = wrong
		}
		if len(validators) < 32 && index >= caseCount-len(validators) {
			verdicts[caseCount-1-index] = wrong
		}
		for offset := range len(validators) / 32 {
			verdicts[(index+offset)%len(validators)] = wrong
		}
		accumulator.AddCase("valid-"+strconv.Itoa(index), true, verdicts)
	}
	if hasPanels && len(validators) == 64 {
		addDissents(accumulator, len(validators), int(configuration.GetByzantineCount())+1)
	}
	smallestPanels := calibration.PanelOptions{Sizes: []uint32{1}}
	report, err := accumulator.CalibrateWithLooserRisks(smallestPanels)
	if err != nil {
		return err
	}
	if !hasPanels {
		report.RemovePanels()
	}
	for _, source := range configuration.GetPolicies() {
		profile, err := report.BuildProfile(source, "synthetic votes", math.MaxInt64)
		if err != nil {
			return err
		}
		if hasPanels && profile.GetPanels() == nil {
			removeMinimums(profile, report)
			profile.Panels = accumulator.BuildPanels(profile, smallestPanels)
		}
		configuration.Profiles = append(configuration.Profiles, profile)
	}
	return nil
}

// removeMinimums makes a profile state minimums of 0, as release 0.4 did for lineages of two. Only such a profile gives a small
// committee panels. The ledger enforces the required minimums all the same.
func removeMinimums(profile *pb.Profile, report *calibration.Report) {
	for index, lineage := range profile.GetLineages() {
		lineage.Minimum, lineage.UnusableRemainder = 0, &pb.Histogram{Weights: []uint64{report.Lineages[index].Weight}, Counts: []uint64{report.ValidCases}}
	}
}

// addDissents lets rejecterCount members of each lineage reject one valid case, among so many further ones that the outage reserve ignores them.
func addDissents(accumulator *calibration.Accumulator, validatorCount, rejecterCount int) {
	for index := range 200 * lineageCount {
		verdicts := slices.Repeat([]pb.Verdict{pb.Verdict_VERDICT_ENDORSE}, validatorCount)
		for member := 0; index < lineageCount && member < rejecterCount; member++ {
			verdicts[index+member*lineageCount] = pb.Verdict_VERDICT_REJECT
		}
		accumulator.AddCase("further-"+strconv.Itoa(index), true, verdicts)
	}
}

// ListProfileOperations returns the operations that calibrate every domain of configuration as New does.
// It panics if no threshold is feasible.
func ListProfileOperations(configuration *pb.Configuration) []*pb.Operation {
	calibrated := &pb.Configuration{Validators: configuration.GetValidators(), ByzantineCount: configuration.GetByzantineCount(), Policies: configuration.GetPolicies()}
	if err := addProfiles(calibrated, policy.HasPanels(configuration.GetProfiles())); err != nil {
		panic(fmt.Sprintf("genesistest: %v", err))
	}
	var operations []*pb.Operation
	for _, profile := range calibrated.GetProfiles() {
		operations = append(operations, &pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}})
	}
	return operations
}

// SignProposal signs proposal with the fixture's client key.
func (f *Fixture) SignProposal(proposal *pb.Proposal, expiresAtMs int64) *pb.SignedProposal {
	message := signing.BuildProposalMessage(f.Log.ID, signing.HashProposal(proposal), expiresAtMs)
	return &pb.SignedProposal{Proposal: proposal, ExpiresAtMs: expiresAtMs, Signature: f.Client.Sign(message)}
}

// DeriveSalt returns the salt that the fixture's client sends with proposal.
func (f *Fixture) DeriveSalt(proposal *pb.Proposal) []byte {
	return signing.DeriveSalt(f.Log.ID, f.Client, signing.HashProposal(proposal))
}

// SignSaltedProposal is SignProposal with the digest of DeriveSalt.
func (f *Fixture) SignSaltedProposal(proposal *pb.Proposal, expiresAtMs int64) *pb.SignedProposal {
	return signing.SignSaltedProposal(f.Log.ID, f.Client, proposal, f.DeriveSalt(proposal), expiresAtMs)
}

// SignAction signs action with the keys of the named operators.
func (f *Fixture) SignAction(action *pb.Action, operators ...string) *pb.SignedAction {
	signed := &pb.SignedAction{Action: action}
	for _, name := range operators {
		signature := f.Operators[name].Sign(signing.BuildActionMessage(f.Log.ID, action))
		signed.Signatures = append(signed.Signatures, &pb.OperatorSignature{Operator: name, Signature: signature})
	}
	return signed
}

// CertifyHeader returns a certificate of header that the first ordering quorum of validators signed.
// All signatures but the first also cover a ballot.
func (f *Fixture) CertifyHeader(header *pb.BlockHeader) *pb.QuorumCertificate {
	committee := f.Log.Committee
	blockID := signing.HashBlockHeader(header)
	certificate := &pb.QuorumCertificate{Header: header, Signers: validatorset.NewRange(committee.GetQuorumSize()).Encode()}
	var ballotDigest signing.Digest
	for _, signer := range f.Validators[:committee.GetQuorumSize()] {
		certificate.Signatures = append(certificate.Signatures, signer.Sign(committee.BuildBallotVoteMessage(blockID, ballotDigest))...)
		certificate.BallotDigests = append(certificate.BallotDigests, ballotDigest[:]...)
		ballotDigest = signing.Hash("test-ballot", blockID[:], ballotDigest[:])
	}
	return certificate
}
