// Package genesis validates a log's trust root and its later configurations, and compiles them into the form that replicas and verifiers use.
package genesis

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Epoch is the epoch of the configuration in genesis.
const Epoch = 1

// Log is one validated configuration of a log: that of genesis, or one that governance installed.
// It is immutable and safe for concurrent use.
type Log struct {
	ID      signing.Digest
	Genesis *pb.Genesis
	// Sequence counts the configuration changes since genesis.
	Sequence      uint64
	Configuration *pb.Configuration
	// Version and Reference are nil in genesis, in the result of Derive and in that of OpenExcerpt.
	Version   *pb.ConfigurationVersion
	Reference *pb.ConfigurationReference

	// Membership is the committee at the start of the configuration's epoch.
	Membership     *pb.Membership
	Committee      *signing.Committee
	Validators     []*pb.Validator
	ByzantineCount int
	Parameters     *pb.Parameters
	// Leaders is a permutation of the validator indexes; Leaders[term%len(Leaders)] leads a term.
	// Consecutive leaders have different lineages unless one lineage has more than half of the validators. Zones alternate too.
	Leaders     []int
	Quarantined validatorset.Set

	root           *Log
	chain          *epochChain
	cache          *compileCache
	mode           validationMode // Set only in the root.
	getCommitment  func() *commitment
	reviewersByKey map[string]*Client
	operatorKeys   map[string]*signing.PublicKey
	// excerptApprovals replaces Version.Approvals in the result of OpenExcerpt.
	excerptApprovals []*pb.Approval
	clientsByName    map[string]*Client
	clientsByKey     map[string]*Client
	validatorsByKey  map[string]int
	attestorKeys     map[string]*signing.PublicKey
	domains          []*Domain
}

// Domain is a policy with the commit rule that was calibrated for it.
type Domain struct {
	Name   string
	Policy *justification.Policy
	// Rule is nil if no profile matches the current policy and committee. It may have expired.
	Rule *policy.Rule
	// IsObserved is set if validators judge the domain's proposals without deciding them. Rule is then nil.
	IsObserved bool

	derivationDefect error
}

// Client is a registered client.
type Client struct {
	Name  string
	Key   *signing.PublicKey
	Roles []pb.Role
	// Resources is empty if the client may propose changes to any resource.
	Resources []string
	// Teams is set only in a result of FindReviewerByKey, which has no role.
	Teams []*pb.ReviewerTeam
}

// HasRole reports whether the client has the role. A nil client has none.
func (c *Client) HasRole(role pb.Role) bool { return c != nil && slices.Contains(c.Roles, role) }

// New validates source, which the caller must not modify afterwards.
func New(source *pb.Genesis, verifier signing.Verifier) (*Log, error) {
	return compileGenesis(source, verifier, validateAll)
}

// validationMode says when the clients' keys and the obligations of a configuration are validated.
type validationMode bool

const (
	validateAll validationMode = false
	// validateOnUse suits a verifier: a receipt needs one of thousands of keys, and no obligation.
	validateOnUse validationMode = true
)

func compileGenesis(source *pb.Genesis, verifier signing.Verifier, mode validationMode) (*Log, error) {
	if source.GetVersion() != signing.FormatVersion {
		return nil, fmt.Errorf("genesis has version %d, expected %d", source.GetVersion(), signing.FormatVersion)
	}
	if _, err := proto.Marshal(source); err != nil {
		return nil, fmt.Errorf("genesis is not encodable: %w", err)
	}
	log := &Log{ID: signing.HashGenesis(source), Genesis: source, Configuration: source.GetConfiguration(), cache: newCompileCache(), mode: mode}
	log.root, log.chain = log, &epochChain{starts: []*Log{log}}
	log.Membership = &pb.Membership{Epoch: Epoch, Validators: log.Configuration.GetValidators(), ByzantineCount: log.Configuration.GetByzantineCount()}
	if err := log.compileConfiguration(verifier); err != nil {
		return nil, err
	}
	if err := log.completeValidation(mode); err != nil {
		return nil, err
	}
	for _, domain := range log.domains {
		// A successor inherits policies in force, whose attestors may be revoked.
		if err := log.CheckAttestors(domain.Policy.Source); err != nil && source.GetPredecessor() == nil {
			return nil, err
		}
		if rule := domain.Rule; rule != nil && rule.Profile.GetExpiresAtMs() <= source.GetCreatedAtMs() {
			return nil, fmt.Errorf("profile of domain %q: expires_at_ms is %d, expected a time after created_at_ms %d",
				domain.Name, rule.Profile.GetExpiresAtMs(), source.GetCreatedAtMs())
		}
	}
	if err := log.validatePredecessor(); err != nil {
		return nil, err
	}
	return log, nil
}

// compileConfiguration validates l.Configuration, except for the clients' keys and the obligations, and derives the other fields from it.
func (l *Log) compileConfiguration(verifier signing.Verifier) error {
	configuration := l.Configuration
	l.Validators, l.ByzantineCount, l.Parameters = configuration.GetValidators(), int(configuration.GetByzantineCount()), configuration.GetParameters()
	l.Committee = &signing.Committee{Scope: signing.Scope{LogID: l.ID, Epoch: l.Membership.GetEpoch()}, Verifier: verifier}
	l.Committee.ConfiguredVersion = configuration.GetProtocolVersion()
	l.getCommitment = sync.OnceValue(l.buildCommitment)
	if err := signing.CheckConfigurationVersion("configuration", l.GetProtocolVersion()); err != nil {
		return err
	}
	if err := errors.Join(l.validateParameters(), l.validateArchive(), ValidateExemptions(l.Configuration.GetExemptions())); err != nil {
		return err
	}
	if err := validateClientGroups(configuration.GetClientGroups()); err != nil {
		return err
	}
	if err := l.addMembers(configuration); err != nil {
		return err
	}
	for _, source := range configuration.GetPolicies() {
		if err := l.addPolicy(source); err != nil {
			return fmt.Errorf("policy of domain %q: %w", source.GetDomain(), err)
		}
	}
	for _, profile := range configuration.GetProfiles() {
		if err := l.addProfile(profile); err != nil {
			return fmt.Errorf("profile of domain %q: %w", profile.GetDomain(), err)
		}
	}
	for _, name := range configuration.GetObservedDomains() {
		if err := l.markObserved(name); err != nil {
			return err
		}
	}
	l.Leaders, l.Quarantined = orderLeaders(l.Validators), policy.FindQuarantined(l.Validators)
	return nil
}

func (l *Log) completeValidation(mode validationMode) error {
	if mode == validateOnUse {
		return nil
	}
	for _, client := range l.Configuration.GetClients() {
		if err := validateKey("client", client.GetName(), l.FindClient(client.GetName()).Key); err != nil {
			return err
		}
	}
	for _, domain := range l.domains {
		if err := domain.Policy.CompilePredicates(); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile loads and validates a genesis file.
func ReadFile(path string) (*Log, error) { return readGenesis(path, validateAll) }

func readGenesis(path string, mode validationMode) (*Log, error) {
	source := &pb.Genesis{}
	if err := textfile.ReadMessage(path, source); err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	log, err := compileGenesis(source, signing.Ed25519Verifier{}, mode)
	if err != nil {
		return nil, fmt.Errorf("genesis %s: %w", path, err)
	}
	return log, nil
}

// WriteFile stores source as JSON.
func WriteFile(path string, source *pb.Genesis) error {
	return textfile.WriteMessage(path, source, 0o644)
}

func (l *Log) addPolicy(source *pb.Policy) error {
	if err := validateName("domain", source.GetDomain()); err != nil {
		return err
	}
	if l.FindDomain(source.GetDomain()) != nil {
		return errors.New("the domain has more than one policy")
	}
	compiled, err := l.cache.openPolicy(source)
	if err != nil {
		return err
	}
	l.domains = append(l.domains, &Domain{Name: source.GetDomain(), Policy: compiled})
	return nil
}

// CheckAttestors returns an error if a new policy names an attestor that is not registered.
// A policy in force may do so after a revocation; that attestor then supports nothing.
func (l *Log) CheckAttestors(source *pb.Policy) error {
	for _, obligation := range source.GetObligations() {
		for _, attestor := range obligation.GetAttestors() {
			if l.attestorKeys[attestor] == nil {
				return fmt.Errorf("policy of domain %q: obligation %q names attestor %q, which is not registered", source.GetDomain(), obligation.GetName(), attestor)
			}
		}
	}
	return nil
}

// addProfile ignores a profile of another policy revision or committee, which leaves the domain uncalibrated.
func (l *Log) addProfile(profile *pb.Profile) error {
	domain := l.FindDomain(profile.GetDomain())
	if domain == nil {
		return errors.New("the domain has no policy")
	}
	if !bytes.Equal(profile.GetPolicyDigest(), domain.Policy.Digest[:]) || !policy.MatchesCommittee(profile, l.Validators) {
		return nil
	}
	if domain.Rule != nil {
		return errors.New("the domain has more than one profile for the current policy and committee")
	}
	err := l.checkProfileVersion(profile)
	if err != nil {
		return err
	}
	domain.derivationDefect = policy.FindDerivationDefect(profile, l.Genesis)
	domain.Rule, err = l.cache.deriveRule(profile, l.Validators, l.ByzantineCount)
	return err
}

// ListDomains returns the domains in the order of the configuration. The caller must not modify the slice.
func (l *Log) ListDomains() []*Domain { return l.domains }

// FindDomain returns the domain with the given name, or nil.
func (l *Log) FindDomain(name string) *Domain {
	return l.findFirstDomain(func(domain *Domain) bool { return domain.Name == name })
}

// FindDomainByPolicy returns the domain whose policy has the given digest, or nil.
func (l *Log) FindDomainByPolicy(digest []byte) *Domain {
	return l.findFirstDomain(func(domain *Domain) bool { return bytes.Equal(domain.Policy.Digest[:], digest) })
}

// FindProfile returns the profile with the given digest if it is the profile of a domain's rule, or nil.
func (l *Log) FindProfile(digest []byte) *pb.Profile {
	domain := l.findFirstDomain(func(domain *Domain) bool { return domain.Rule != nil && bytes.Equal(domain.Rule.Digest[:], digest) })
	if domain == nil {
		return nil
	}
	return domain.Rule.Profile
}

func (l *Log) findFirstDomain(matches func(*Domain) bool) *Domain {
	if index := slices.IndexFunc(l.domains, matches); index >= 0 {
		return l.domains[index]
	}
	return nil
}

// MatchDomain returns the only domain whose policy covers the change, or nil if there are none or several.
func (l *Log) MatchDomain(change *justification.Change) *Domain {
	if index := justification.SelectPolicy(change, len(l.domains), func(index int) *justification.Policy { return l.domains[index].Policy }); index >= 0 {
		return l.domains[index]
	}
	return nil
}
