package terraform

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/restrictiontext"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// ActionUnmapped is the action of a change that stands for whatever a resource does outside the shipped domains.
const ActionUnmapped = governance.ActionUnmapped

const (
	maxTextBytes = 200
	maxGapCount  = 12
)

const (
	awsProvider   = "hashicorp/aws"
	addressPrefix = governance.TerraformAddressPrefix
)

// compileLazily keeps the compilation out of the start of each program that links this package.
func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// readOnlyType matches the data sources that are known only to describe. Others can run code or create credentials.
var readOnlyType = compileLazily(`^aws_(acm_certificate|ami|ami_ids|arn|availability_zones?|caller_identity|cloudwatch_log_groups?|` +
	`db_instance|default_tags|dynamodb_table|ecr_repository|ecs_(cluster|task_definition)|eks_(addon_version|cluster)|` +
	`iam_(group|policy|policy_document|roles?|session_context|users?)|instances?|kms_(alias|key)|lambda_function|lb|lb_target_group|` +
	`network_interfaces?|partition|prefix_list|regions?|route_tables?|route53_zone|s3_bucket|secretsmanager_secret(_version)?|` +
	`security_groups?|service_principal|sns_topic|sqs_queue|ssm_parameter|subnets?|vpcs?|vpc_endpoint(_service)?|vpc_security_group_rules?)$`)

// Change is one change that a plan makes.
type Change struct {
	*pb.Change
	// Address is the resource's address in the plan.
	Address string
	// Gaps says why the action is ActionUnmapped, and is otherwise empty.
	Gaps []string
	// CreatedAt is zero, or a time before which no plan can have had this change.
	CreatedAt time.Time
	// Values is nil, or a JSON document with loggable values that do not fit into the content. Submit it as evidence.
	Values []byte
}

// GetDigest identifies the change.
func (c Change) GetDigest() signing.Digest {
	return signing.Hash("terraform-change", []byte(c.GetAction()), []byte(c.GetResource()), []byte(c.GetContent()))
}

// resourceType is the mapping of one type of resource.
type resourceType struct {
	// readEffects returns what a resource with these values permits.
	readEffects func(m *resourceMapper, values attributes) effects
	// addChanges runs once the effects of all resources are read.
	addChanges func(m *resourceMapper)
	// mapped are the attributes that addChanges accounts for.
	mapped []string
	// fixed are names and identifiers. They may be set on creation, but not updated.
	fixed []string
}

// effects is what a resource permits before or after the plan.
type effects struct {
	rules    []firewallRule
	policies []inlinePolicy
}

func findResourceType(resource *resourceChange) (resourceType, bool) {
	if !resource.isManaged() || normalizeProvider(resource.ProviderName) != awsProvider {
		return resourceType{}, false
	}
	if slices.Contains(dataStoreTypes, resource.Type) {
		return resourceType{addChanges: addDeletionChange}, true
	}
	if mapping, isFound := firewallTypes[resource.Type]; isFound {
		return mapping, true
	}
	mapping, isFound := accessTypes[resource.Type]
	return mapping, isFound
}

// planMapper is what the resources of one plan share.
type planMapper struct {
	*Plan
	digestKey []byte
	// sensitiveDocument is the result of findSensitiveDocument.
	sensitiveDocument string
	// sensitiveValues is the result of listSensitiveValues.
	sensitiveValues []sensitiveValue
	// getResourceValues caches listResourceValues.
	getResourceValues func() []stateResource
	// getOwnerIndexes caches indexOwners.
	getOwnerIndexes func() map[string][]int
	// getPossibleSecrets caches listPossibleSecrets.
	getPossibleSecrets func() []sensitiveValue
	// providers caches listProviderBlocks.
	providers map[string]map[providerAddress]*providerBlock
	// stateAccounts are those of all ARNs and caller identities in the state.
	stateAccounts []string
	// firewalls and principals list the resources that affect a security group or a principal, changed or not.
	firewalls, principals map[string][]*resourceMapper
	// resources has the current object of each address.
	resources map[string]*resourceMapper
	// replacedGroups maps the new ID of each group that an Application has replaced within its VPC to the old one.
	replacedGroups map[string]string
	// publicRules caches listPublicRules.
	publicRules map[groupKey][]firewallRule
	// sensitiveRules are the rules of resources with a sensitive value. A group's state can repeat them without the mark.
	sensitiveRules map[firewallRule]bool
}

// ListChanges returns the distinct changes of the plan, in its order. The plan is safe to apply only if every one
// is authorized. digestKey keys the digest that binds a change to the resource's values. It must be random
// and stay out of the log, so that a reader cannot test guesses of a secret.
// The error is ErrSavedPlanRequired, ErrUnknownValue or ErrSensitiveValue if the plan does not show what a decision
// needs, and a *disclosure.MissingLinesError if Disclosure does not permit all that the plan would log.
func (p *Plan) ListChanges(digestKey []byte) ([]Change, error) {
	mappers, err := p.mapResources(digestKey)
	return collectChanges(mappers...), err
}

// mapResources sets the state and the changes of each result of readResources.
func (p *Plan) mapResources(digestKey []byte) ([]*resourceMapper, error) {
	if err := p.checkOmissions(); err != nil {
		return nil, err
	}
	mappers := p.readResources(digestKey)
	for _, mapper := range mappers {
		if p.findExemption(mapper.resource) != nil {
			mapper.state = stateExempt
			if err := mapper.checkInstanceKeys(); err != nil {
				return nil, mapper.resource.wrapError(err)
			}
			continue
		}
		err := mapper.mapResource()
		if p.isProxied {
			err = mapper.deferResource(err)
		}
		if err != nil {
			return nil, err
		}
	}
	deferConflictingRules(mappers)
	if !p.AllowsAnyAge {
		if err := checkDisclosure(mappers...); err != nil {
			return nil, err
		}
	}
	return mappers, nil
}

// readResources returns a mapper for each resource on which the plan has an effect.
func (p *Plan) readResources(digestKey []byte) (mappers []*resourceMapper) {
	shared := &planMapper{
		Plan: p, digestKey: digestKey, publicRules: map[groupKey][]firewallRule{}, sensitiveRules: map[firewallRule]bool{},
		firewalls: map[string][]*resourceMapper{}, principals: map[string][]*resourceMapper{}, replacedGroups: map[string]string{},
		providers: map[string]map[providerAddress]*providerBlock{}, resources: map[string]*resourceMapper{}, sensitiveDocument: p.findSensitiveDocument(),
		sensitiveValues: p.listSensitiveValues(),
	}
	shared.getResourceValues = sync.OnceValue(p.listResourceValues)
	shared.getOwnerIndexes = sync.OnceValue(shared.indexOwners)
	shared.getPossibleSecrets = sync.OnceValue(shared.listPossibleSecrets)
	shared.observeAccounts()
	for _, resource := range slices.Concat(p.document.ResourceChanges, p.unplanned, p.listEphemeralChanges()) {
		if mapper := shared.readResource(&resource); resource.hasEffect() {
			mappers = append(mappers, mapper)
		}
	}
	return mappers
}

// collectChanges returns the distinct changes of mappers.
func collectChanges(mappers ...*resourceMapper) []Change {
	var changes []Change
	isListed := map[signing.Digest]bool{}
	for _, mapper := range mappers {
		for _, change := range mapper.changes {
			if digest := change.GetDigest(); !isListed[digest] {
				isListed[digest], changes = true, append(changes, change)
			}
		}
	}
	return changes
}

// hasEffect reports whether applying the plan can do more with the resource than update the state. A plan lists a read
// if it is postponed to the application.
func (r *resourceChange) hasEffect() bool {
	switch strings.Join(r.Change.Actions, ",") {
	case "no-op":
		return !reflect.DeepEqual(r.Change.Before, r.Change.After)
	case "read", "open":
		return r.Mode == "managed" || !IsHarmlessRead(r.ProviderName, r.Type, r.Mode == "ephemeral")
	}
	return true
}

// hasRegularValues reports whether actions are a creation, update, deletion or replacement, with the values that it needs.
func hasRegularValues(actions string, before, after attributes) bool {
	switch actions {
	case "create":
		return before == nil && after != nil
	case "delete":
		return before != nil && after == nil
	case "update", "delete,create", "create,delete":
		return before != nil && after != nil
	}
	return false
}

// resourceMapper collects the changes of one resource, and the gaps: what those changes do not account for.
type resourceMapper struct {
	plan     *planMapper
	resource *resourceChange
	// providers is the result of findProviderBlocks.
	providers []*providerBlock
	// mapping is zero if the resource's type or actions have none.
	mapping resourceType
	// before and after have placeholders. They are nil if the resource does not exist at that time.
	before, after          attributes
	oldEffects, newEffects effects
	isUpdate               bool
	// state is stateDecided unless changes is empty.
	state resourceState
	// unknownPaths is the result of listConfiguredUnknowns.
	unknownPaths []string
	// hasSensitiveOldValue is set if the state marks a listed attribute, or a part of the ID or ARN, as sensitive.
	hasSensitiveOldValue bool
	// hasPlannedOwner is set if the plan shows the security group of a rule, or the principal of a policy.
	hasPlannedOwner bool
	// description is the member terraform of each change.
	description resourceDescription
	changes     []Change
	gaps        []string
	// unsetPaths has the attributes that a description omits because they are not set, such as new.kms_key_id.
	unsetPaths map[string]bool
	// knownItems is set in stateDeferred.
	knownItems []disclosure.Item
	// hasLastingGap is set if a gap does not come from addPlanTimeGap.
	hasLastingGap bool
	err           error
}

func (p *planMapper) readResource(resource *resourceChange) *resourceMapper {
	m := &resourceMapper{
		plan: p, resource: resource, providers: p.findProviderBlocks(resource.resourceIdentity, resource.Deposed),
		before: resource.getOldValues(), after: resource.getNewValues(), unknownPaths: p.listConfiguredUnknowns(resource),
		isUpdate: slices.Equal(resource.Change.Actions, []string{"update"}), unsetPaths: map[string]bool{},
	}
	for _, candidate := range resource.candidates {
		m.providers = append(m.providers, p.findProviderBlocks(candidate.resourceIdentity, candidate.Deposed)...)
	}
	m.providers = slices.Compact(m.providers)
	// Terraform can omit the mark of an unchanged value on the old side.
	m.hasSensitiveOldValue = resource.findSensitivePath(m.before, resource.Change.BeforeSensitive) != "" ||
		resource.findSensitivePath(m.before, resource.Change.AfterSensitive) != "" || resource.findSensitiveName() != ""
	mapping, isFound := findResourceType(resource)
	actions := strings.Join(resource.Change.Actions, ",")
	switch {
	case !isFound:
		m.addGap("resource type %s of provider %s has no mapping", resource.Type, resource.ProviderName)
	case hasRegularValues(actions, m.before, m.after):
		m.mapping = mapping
	default:
		m.addGap("actions %q have no mapping", actions)
	}
	m.oldEffects, m.newEffects = m.indexEffects(mapping, m.before), m.indexEffects(mapping, m.after)
	if m.hasSensitiveOldValue || resource.findSensitivePath(m.after, resource.Change.AfterSensitive) != "" {
		for _, rule := range slices.Concat(m.oldEffects.rules, m.newEffects.rules) {
			p.sensitiveRules[rule] = true
		}
	}
	if len(m.unknownPaths) > 0 { // The final values can keep each old rule.
		m.newEffects.rules = append(m.newEffects.rules, m.oldEffects.rules...)
	}
	if id, isKnown := m.after["id"].(string); isKnown && resource.write != nil && m.isSecurityGroup() && m.staysInVPC() {
		p.replacedGroups[id] = m.getOldID()
	}
	if resource.Deposed == "" {
		p.resources[resource.Address] = m
	}
	return m
}

// indexEffects reads the effects of values, and lists the resource under the security groups and principals in them.
func (m *resourceMapper) indexEffects(mapping resourceType, values attributes) (result effects) {
	if mapping.readEffects != nil && values != nil {
		result = mapping.readEffects(m, values)
	}
	addToIndex := func(index map[string][]*resourceMapper, key string) {
		if listed := index[key]; len(listed) == 0 || listed[len(listed)-1] != m {
			index[key] = append(listed, m)
		}
	}
	for _, rule := range result.rules {
		addToIndex(m.plan.firewalls, rule.groupID)
	}
	for _, policy := range result.policies {
		addToIndex(m.plan.principals, strings.ToLower(policy.principal))
	}
	return result
}

// mapResource sets m.changes. With ErrUnknownValue, they cover only the known values and must not be submitted.
func (m *resourceMapper) mapResource() error {
	err := cmp.Or(m.checkCode(), m.checkHiddenValues(), m.checkAdoption())
	if m.mapping.addChanges != nil {
		if m.describeResource(false) != nil {
			m.addGap("the values do not fit into a change")
		}
		m.mapping.addChanges(m)
		m.checkOwner()
		m.checkAttributes()
		m.checkAccount()
		m.checkIgnoredTags()
		m.checkRefresh()
	}
	m.checkProtection()
	if len(m.changes)+len(m.gaps) == 0 {
		m.addGap("no domain covers the changed attributes")
	}
	if len(m.gaps) > 0 {
		m.addUnmappedChange()
	}
	return m.resource.wrapError(cmp.Or(err, m.err))
}

// wrapError adds the resource's address to err, which can be nil. It omits instance keys, which can hold a credential.
func (r resourceIdentity) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("resource %s: %w", instanceKey().ReplaceAllString(r.Address, "[...]"), err)
}

func (m *resourceMapper) addUnmappedChange() {
	values := m.describeResource(true)
	unmapped, err := m.buildChange(ActionUnmapped, m.formatPlanResource(), attributes{
		"actions": m.resource.Change.Actions, "attributes": m.resource.listChangedAttributes(), "gaps": m.gaps,
	})
	unmapped.Gaps, unmapped.CreatedAt, unmapped.Values = m.gaps, m.plan.ReferenceTime, values
	m.changes, m.err = append(m.changes, unmapped), errors.Join(m.err, err)
}

func (m *resourceMapper) checkAttributes() {
	if m.after == nil || m.mapping.mapped == nil { // Without mapped attributes, addChanges has reported a gap.
		return
	}
	for _, name := range m.resource.listChangedAttributes() {
		if !slices.Contains(m.mapping.mapped, name) && (m.isUpdate || !slices.Contains(m.mapping.fixed, name)) {
			m.addGap("attribute %s has no mapping", name)
		}
	}
}

// formatPlanResource names a resource by its address, for lack of an identifier in the cloud.
func (m *resourceMapper) formatPlanResource() string {
	return addressPrefix + shortenText(m.resource.formatAddress())
}

func (m *resourceMapper) formatReason() string {
	return "Terraform resource " + shortenText(m.resource.formatAddress())
}

// shortenText replaces the end of a long text with a digest of all of it.
func shortenText(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return fmt.Sprintf("%s...%.8x", strings.ToValidUTF8(text[:maxTextBytes], ""), sha256.Sum256([]byte(text)))
}

// addGap records a reason why the resource is unmapped. It goes into the log, so it must quote no secret.
func (m *resourceMapper) addGap(format string, arguments ...any) {
	m.hasLastingGap = true
	m.addPlanTimeGap(format, arguments...)
}

// addPlanTimeGap is addGap for a fact that a plan lacks and that an Application gets from the provider.
func (m *resourceMapper) addPlanTimeGap(format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	// The check precedes shortenText, which can cut an instance key or a sensitive value in it.
	m.err = cmp.Or(m.err, m.checkCopies("the instance key of a related resource", listInstanceKeys(text)))
	if gap := shortenText(text); len(m.gaps) < maxGapCount && !slices.Contains(m.gaps, gap) {
		m.gaps = append(m.gaps, gap)
	}
}

func (m *resourceMapper) buildChange(action, resource string, content attributes) (Change, error) {
	content["terraform"] = m.description
	canonical, err := justification.CanonicalizeContent(m.encodeJSON(content))
	return Change{Change: &pb.Change{Action: action, Resource: resource, Content: canonical}, Address: m.resource.formatAddress()}, err
}

// changeTraits says how addChange treats a change.
type changeTraits struct {
	// isNarrowing is set if the change permits only what was permitted before. Operators then decide what a policy
	// would refuse: a refusal would keep the wider access, and a commit would rest on the plan's state.
	isNarrowing bool
	// isSensitive is set if the change derives from one of sensitiveRules.
	isSensitive bool
	// needsVPC is set if the change is narrowing provided that a replaced group stays in its VPC.
	needsVPC bool
}

// addChange adds a change of a shipped domain. One with a sensitive value cannot enter the log, so it becomes a gap,
// or an error if validators would refuse it: operators must not approve a violation that they cannot see.
func (m *resourceMapper) addChange(action, resource string, content attributes, traits changeTraits) {
	copyErr := m.checkContentCopies(action, resource, content)
	traits.isSensitive = traits.isSensitive || copyErr != nil && action == actionRemoveRule
	switch change, err := m.buildChange(action, resource, content); {
	case err != nil || len(resource) > bundle.MaxResourceLength: // A gap would let operators approve what no policy has judged.
		m.err = cmp.Or(m.err, fmt.Errorf("its change %s exceeds the limit of %d bytes for a resource, or that for a content; shorten its values", action, bundle.MaxResourceLength))
	case traits.isNarrowing && domains.CheckChangeRules(change.Change) != nil:
		m.addGap("it keeps or narrows access that the policy would not grant anew")
	case traits.needsVPC && domains.CheckChangeRules(change.Change) != nil:
		m.err = errors.New("it keeps a rule that the shipped policy refuses in a new group, and the plan does not show that the group stays in its VPC; set vpc_id")
	case traits.isSensitive && restrictiontext.FindAssertion(domainsByAction[action], m.encodeJSON(m.description.Restrictions)) != "":
		m.err = fmt.Errorf("the shipped policy refuses its change %s, which has a sensitive value: the resource asserts %q", action, m.description.Restrictions)
	case traits.isSensitive:
		if err := domains.CheckChangeRules(change.Change); err != nil && m.err == nil {
			m.err = fmt.Errorf("the shipped policy refuses its change %s, which cannot be submitted because it has a sensitive value: %w", action, err)
		}
		m.addGap("a rule in the state is sensitive")
	case copyErr != nil:
		m.err = cmp.Or(m.err, copyErr)
	default:
		m.changes = append(m.changes, change)
	}
}

func (m *resourceMapper) encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value, json.Deterministic(true))
	m.err = errors.Join(m.err, err)
	return encoded
}
