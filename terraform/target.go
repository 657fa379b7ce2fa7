package terraform

import (
	"cmp"
	"slices"
	"strings"
)

const instanceKeyPattern = `\[(\d+|"(\\.|[^"\\])*")\]`

var instanceKey = compileLazily(instanceKeyPattern)

// target says where a resource is applied, as far as the plan shows.
type target struct {
	Provider string `json:"provider"`
	// Configuration is the key of the provider block, with its alias.
	Configuration string `json:"configuration,omitempty"`
	// Accounts has one element, or none if the plan does not prove which account applies.
	Accounts []string `json:"accounts,omitempty"`
	Region   string   `json:"region,omitempty"`
}

// observeAccounts assigns the accounts that the state shows to the provider blocks that read them.
func (p *planMapper) observeAccounts() {
	addObservation := func(resource resourceIdentity, deposed string, value any) {
		if blocks := p.findProviderBlocks(resource, deposed); len(blocks) == 1 {
			blocks[0].observedAccounts = appendAccount(blocks[0].observedAccounts, value)
		}
	}
	for _, resource := range p.document.PriorState.Values.RootModule.listResources() {
		if resource.Type == "aws_caller_identity" {
			addObservation(resource.resourceIdentity, "", resource.Values["account_id"])
			p.stateAccounts = appendAccount(p.stateAccounts, resource.Values["account_id"])
		} else if resource.isManaged() {
			p.stateAccounts = appendAccount(p.stateAccounts, resource.Values["arn"])
		}
	}
	for _, resource := range p.document.ResourceChanges {
		if _, isMapped := findResourceType(&resource); isMapped { // The ARN of another type can be in a foreign account.
			addObservation(resource.resourceIdentity, resource.Deposed, findValue(resource.Change.Before, "arn"))
		}
	}
}

var moduleInstance = compileLazily(`^(module\.[^.\[]+(` + instanceKeyPattern + `)?\.)*`)

// getModuleInstance returns the part of the address that names the module, with its instance keys. It is empty in the root module.
func (r resourceIdentity) getModuleInstance() string {
	return strings.TrimSuffix(moduleInstance().FindString(r.Address), ".")
}

// findConfiguration returns nil for a resource that the configuration no longer has.
func (p *Plan) findConfiguration(address string) *resourceConfiguration {
	return p.configuredResources[instanceKey().ReplaceAllString(address, "")]
}

// findCommonValue returns the value on which all blocks agree, or "".
func findCommonValue(blocks []*providerBlock, getValue func(*providerBlock) string) string {
	value := getValue(blocks[0])
	if slices.ContainsFunc(blocks, func(block *providerBlock) bool { return getValue(block) != value }) {
		return ""
	}
	return value
}

// findBoundAccount returns the only account to which the resource can be applied, or "" if the plan does not prove one.
func (m *resourceMapper) findBoundAccount() string {
	if m.resource.write != nil {
		return m.resource.write.Account
	}
	if normalizeProvider(m.resource.ProviderName) != awsProvider {
		return m.plan.Account
	}
	return findCommonValue(m.listPossibleProviders(), func(block *providerBlock) string { return block.account })
}

// sharesAccount reports whether the plan shows both resources in one account.
func (m *resourceMapper) sharesAccount(other *resourceMapper) bool {
	account := m.findBoundAccount()
	return m == other || account != "" && account == other.findBoundAccount() ||
		len(m.providers) == 1 && m.providers[0].hasUniformCredentials && slices.Equal(m.providers, other.providers)
}

// mayShareAccount is false if the plan proves that the resources are in different accounts.
func (m *resourceMapper) mayShareAccount(other *resourceMapper) bool {
	account, otherAccount := m.findBoundAccount(), other.findBoundAccount()
	return account == "" || otherAccount == "" || account == otherAccount
}

func (m *resourceMapper) findRegion() string {
	newRegion, _ := findValue(m.resource.Change.After, "region").(string)
	oldRegion, _ := findValue(m.resource.Change.Before, "region").(string)
	return cmp.Or(newRegion, oldRegion, findCommonValue(m.listPossibleProviders(), func(block *providerBlock) string { return block.region }))
}

func (m *resourceMapper) findTarget() target {
	key := findCommonValue(m.providers, func(block *providerBlock) string { return block.key })
	result := target{Provider: shortenText(m.resource.ProviderName), Configuration: shortenText(key), Region: shortenText(m.findRegion())}
	account := m.findBoundAccount()
	if m.hasUniqueID() {
		account = cmp.Or(parseAccount(m.before["arn"]), account)
	}
	if account != "" {
		result.Accounts = []string{shortenText(account)}
	}
	return result
}

// hasUniqueID reports whether a firewall resource has the ID of a security group or a VPC. That exists in one account only,
// but the name of a role or a table need not.
func (m *resourceMapper) hasUniqueID() bool {
	values := m.after
	if values == nil {
		values = m.before
	}
	_, isFirewall := firewallTypes[m.resource.Type]
	return isFirewall && (isKnownText(values["security_group_id"]) || isKnownText(values["vpc_id"]))
}

// checkAccount reports a gap if a commit for one account could be applied to another.
func (m *resourceMapper) checkAccount() {
	if m.hasUniqueID() {
		return
	}
	p, account := m.plan, m.findBoundAccount()
	observed := appendAccount(nil, findValue(m.resource.Change.Before, "arn"))
	if len(m.providers) == 1 {
		observed = append(observed, m.providers[0].observedAccounts...)
	}
	if len(p.listProviderBlocks(m.resource.ProviderName)) == 1 && !slices.Contains(p.stateAccounts, account) {
		observed = append(observed, p.stateAccounts...)
	}
	switch foreign := slices.DeleteFunc(observed, func(other string) bool { return other == account }); {
	case account != "" && len(foreign) > 0:
		m.err = cmp.Or(m.err, m.checkCopies("the account of its state", foreign[0]))
		m.addGap("the state belongs to account %s, not to the target account", foreign[0])
	case account != "":
	case !p.hasDeclarations():
		m.addGap("the plan does not bind the account, because its JSON can omit the provider's role: %s, or set allowed_account_ids to one constant", savedPlanAdvice)
	default:
		m.addPlanTimeGap("the plan does not bind the account: pass --account for credentials from the environment, or set the provider's allowed_account_ids to one account")
	}
}

// checkRegion reports a gap if the deletion of arn could be applied to a data store of the same name in another region.
func (m *resourceMapper) checkRegion(arn string) {
	fields, region := strings.Split(arn, ":"), m.findRegion()
	switch {
	case len(fields) < 6 || fields[3] == "":
	case region != "" && region != fields[3]:
		m.addGap("the state belongs to another region than the target region")
	case region == "":
		m.addGap("the plan does not bind the region: set the provider's region to a constant; a variable or a local value needs the saved plan")
	}
}

func isKnownText(value any) bool {
	text, _ := value.(string)
	return text != ""
}
