package genesis

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxNameLength is the limit in bytes on the name of a validator, lineage, client, attestor, domain or action.
const MaxNameLength = 128

// MinValidators is the smallest committee that tolerates a failure. The commands create no smaller one.
const MinValidators = 4

// GetDefaultByzantineCount returns the default f for a committee: one validator in twelve.
func GetDefaultByzantineCount(validatorCount int) int { return validatorCount / 12 }

// FindClient returns the client with the given name, or nil.
func (l *Log) FindClient(name string) *Client { return l.clientsByName[name] }

// FindClientByKey returns the client with the given public key, or nil.
func (l *Log) FindClientByKey(publicKey []byte) *Client { return l.clientsByKey[string(publicKey)] }

// FindProposer returns the proposal's client, or an error if that client may not propose the change.
func (l *Log) FindProposer(proposal *pb.Proposal) (*Client, error) {
	client, resource := l.FindClient(proposal.GetClient()), proposal.GetChange().GetResource()
	if !client.HasRole(pb.Role_ROLE_PROPOSER) {
		return nil, fmt.Errorf("client %q is not a registered proposer", proposal.GetClient())
	}
	if proposal.GetCaller() != "" && !client.HasRole(pb.Role_ROLE_GATEWAY) {
		return nil, fmt.Errorf("client %q names a caller, which requires the gateway role", client.Name)
	}
	if proposal.GetExecutionId() != "" && !client.HasRole(pb.Role_ROLE_GATEWAY) {
		return nil, fmt.Errorf("client %q sets execution_id, which requires the gateway role", client.Name)
	}
	matchesResource := func(pattern string) bool { return MatchResource(pattern, resource) }
	if len(client.Resources) > 0 && !slices.ContainsFunc(client.Resources, matchesResource) {
		return nil, fmt.Errorf("resource %q is outside the scope %q of client %q", resource, client.Resources, client.Name)
	}
	return client, nil
}

// MatchResource reports whether pattern, a name or a prefix followed by "*", selects resource.
func MatchResource(pattern, resource string) bool {
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return resource == pattern || (isPrefix && strings.HasPrefix(resource, prefix))
}

// FindAttestorKey returns the key of the attestor with the given name, or nil.
func (l *Log) FindAttestorKey(name string) *signing.PublicKey { return l.attestorKeys[name] }

// FindValidatorByKey returns the index of the validator with the given public key.
func (l *Log) FindValidatorByKey(publicKey []byte) (int, bool) {
	index, isFound := l.validatorsByKey[string(publicKey)]
	return index, isFound
}

// keyRegistry enforces that names are unique within a kind of member and that keys are unique across all kinds.
type keyRegistry struct {
	members     map[string]bool
	ownersByKey map[string]string
	cache       *compileCache
}

func (r keyRegistry) registerKey(kind, name string, publicKey []byte) (*signing.PublicKey, error) {
	key, err := r.registerUnvalidatedKey(kind, name, publicKey)
	if err != nil {
		return nil, err
	}
	return key, validateKey(kind, name, key)
}

func validateKey(kind, name string, key *signing.PublicKey) error {
	if err := key.Validate(); err != nil {
		return fmt.Errorf("%s %q: %w", kind, name, err)
	}
	return nil
}

// registerUnvalidatedKey checks only the length of the key.
func (r keyRegistry) registerUnvalidatedKey(kind, name string, publicKey []byte) (*signing.PublicKey, error) {
	if err := validateName(kind, name); err != nil {
		return nil, err
	}
	member := fmt.Sprintf("%s %q", kind, name)
	if r.members[member] {
		return nil, fmt.Errorf("%s is listed twice", member)
	}
	if owner, isUsed := r.ownersByKey[string(publicKey)]; isUsed {
		return nil, fmt.Errorf("%s has the same public key as %s", member, owner)
	}
	r.members[member], r.ownersByKey[string(publicKey)] = true, member
	key := r.cache.openKey(publicKey)
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, validateKey(kind, name, key)
	}
	return key, nil
}

func (l *Log) newKeyRegistry() keyRegistry {
	return keyRegistry{members: map[string]bool{}, ownersByKey: map[string]string{}, cache: l.cache}
}

func (l *Log) addMembers(configuration *pb.Configuration) error {
	registry := l.newKeyRegistry()
	if err := l.addValidators(registry); err != nil {
		return err
	}
	l.clientsByName, l.clientsByKey = map[string]*Client{}, map[string]*Client{}
	for _, source := range configuration.GetClients() {
		key, err := registry.registerUnvalidatedKey("client", source.GetName(), source.GetPublicKey())
		if err != nil {
			return err
		}
		isUnknown := func(role pb.Role) bool { return role == pb.Role_ROLE_UNSPECIFIED || pb.Role_name[int32(role)] == "" }
		if len(source.GetRoles()) == 0 || slices.ContainsFunc(source.GetRoles(), isUnknown) {
			return fmt.Errorf("client %q has roles %v, expected one or more of ROLE_PROPOSER, ROLE_READER, ROLE_EXECUTOR, ROLE_GATEWAY, ROLE_OPERATOR and ROLE_CANARY",
				source.GetName(), source.GetRoles())
		}
		for _, pattern := range source.GetResources() {
			if pattern == "" || strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
				return fmt.Errorf(`client %q has resource pattern %q, expected a name or a prefix followed by "*"`, source.GetName(), pattern)
			}
		}
		client := &Client{Name: source.GetName(), Key: key, Roles: source.GetRoles(), Resources: source.GetResources()}
		if client.HasRole(pb.Role_ROLE_EXECUTOR) && !client.HasRole(pb.Role_ROLE_READER) {
			return fmt.Errorf("client %q has ROLE_EXECUTOR, which requires ROLE_READER", client.Name)
		}
		l.clientsByName[client.Name], l.clientsByKey[string(key.Bytes)] = client, client
	}
	l.attestorKeys = map[string]*signing.PublicKey{}
	for _, attestor := range configuration.GetAttestors() {
		key, err := registry.registerKey("attestor", attestor.GetName(), attestor.GetPublicKey())
		if err != nil {
			return err
		}
		if err := validateRestrictionScope(attestor); err != nil {
			return err
		}
		l.attestorKeys[attestor.GetName()] = key
	}
	var err error
	if l.operatorKeys, err = registry.registerOperators(configuration.GetOperators()); err != nil {
		return err
	}
	return l.addTeams(registry, configuration.GetReviewerTeams())
}

func (l *Log) addValidators(registry keyRegistry) error {
	// NewWeights checks the size of the committee and the range of each weight.
	if _, err := policy.NewWeights(l.Validators, 0, policy.Billion); err != nil {
		return err
	}
	l.validatorsByKey = map[string]int{}
	for index, validator := range l.Validators {
		key, err := registry.registerKey("validator", validator.GetName(), validator.GetPublicKey())
		if err != nil {
			return err
		}
		if err := validateName("lineage", validator.GetLineage()); err != nil {
			return fmt.Errorf("validator %q: %w", validator.GetName(), err)
		}
		if err := validateAddresses(validator, l.HasGenesisCommittee()); err != nil {
			return fmt.Errorf("validator %q: %w", validator.GetName(), err)
		}
		l.Committee.Keys = append(l.Committee.Keys, key)
		l.validatorsByKey[string(key.Bytes)] = index
	}
	if tolerance := l.Committee.GetFaultTolerance(); l.ByzantineCount > tolerance {
		return fmt.Errorf("byzantine_count is %d, but %d validators tolerate at most %d", l.ByzantineCount, len(l.Validators), tolerance)
	}
	return validateZones(l.Validators)
}

func validateName(kind, name string) error {
	if err := validateText(kind+" name", name, MaxNameLength); err != nil {
		return err
	}
	if strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name {
		return fmt.Errorf("%s name %q contains a control character or surrounding whitespace", kind, name)
	}
	return nil
}

// orderLeaders repeatedly takes a validator from the lineage with the most validators left, other than the
// previous lineage. Ties go to the lineage that was taken first, so it does not also come last.
func orderLeaders(validators []*pb.Validator) []int {
	var queues [][]int
	queueIndexes := map[string]int{}
	for index, validator := range validators {
		queue, isKnown := queueIndexes[validator.GetLineage()]
		if !isKnown {
			queue, queueIndexes[validator.GetLineage()] = len(queues), len(queues)
			queues = append(queues, nil)
		}
		queues[queue] = append(queues[queue], index)
	}
	slices.SortStableFunc(queues, func(a, b []int) int { return len(b) - len(a) })

	leaders := make([]int, 0, len(validators))
	previous := -1
	for range validators {
		selected, selectedLength := previous, 0
		for index, queue := range queues {
			if index != previous && len(queue) > selectedLength {
				selected, selectedLength = index, len(queue)
			}
		}
		leaders = append(leaders, queues[selected][0])
		queues[selected], previous = queues[selected][1:], selected
	}
	return alternateZones(leaders, validators)
}
