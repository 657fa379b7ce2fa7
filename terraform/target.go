package terraform

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

const maxShownAccounts = 16

var (
	accountText = compileLazily(`^(?:arn:[^:]*:[^:]*:[^:]*:)?(\d{12})(?::|$)`)
	instanceKey = compileLazily(`\[(\d+|"(\\.|[^"\\])*")\]`)
)

// credentialArguments are those of the AWS provider that select credentials.
var credentialArguments = []string{"access_key", "assume_role", "assume_role_with_web_identity", "profile", "shared_config_files", "shared_credentials_file", "shared_credentials_files"}

// target says where a resource is applied, as far as the plan shows.
type target struct {
	Provider string `json:"provider"`
	// Configuration is the key of the provider block, with its alias.
	Configuration string `json:"configuration,omitempty"`
	// Accounts has several elements if the plan does not show which one applies.
	Accounts []string `json:"accounts,omitempty"`
	Region   string   `json:"region,omitempty"`
	// isBound is set if other credentials cannot apply the plan to another account.
	isBound bool
}

// readTargets indexes the configured resources, and collects the accounts that the state shows.
func (p *Plan) readTargets(priorResources []stateResource) {
	p.configuredResources = map[string]*resourceConfiguration{}
	p.document.Configuration.RootModule.indexResources("", p.configuredResources)
	for _, resource := range priorResources {
		if resource.Type == "aws_caller_identity" {
			p.callerAccounts = appendAccounts(p.callerAccounts, resource.Values["account_id"])
		} else if resource.isManaged() {
			p.stateAccounts = appendAccounts(p.stateAccounts, resource.Values["arn"])
		}
	}
}

// findProviderVariable resolves a reference such as var.region. In a module's provider block, it is the module's variable.
func (p *Plan) findProviderVariable(reference string) (any, bool) {
	for _, provider := range p.document.Configuration.Providers {
		if provider["module_address"] != nil && provider["expressions"] != nil {
			return nil, false
		}
	}
	name, isVariable := strings.CutPrefix(reference, "var.")
	variable, isFound := p.document.Variables[name]
	return variable.Value, isVariable && isFound
}

// evaluateExpression returns a constant or the value of the only variable in expression, unless that is sensitive.
func (p *Plan) evaluateExpression(expression any) any {
	members, _ := expression.(attributes)
	if references, _ := members["references"].([]any); len(references) == 1 {
		reference, _ := references[0].(string)
		if value, isFound := p.findProviderVariable(reference); isFound && !p.document.Configuration.RootModule.Variables[reference[len("var."):]].Sensitive {
			return value
		}
	}
	return members["constant_value"]
}

// appendAccounts adds the account of each value that is an account ID or an ARN to a sorted set.
func appendAccounts(accounts []string, values ...any) []string {
	for _, value := range values {
		text, _ := value.(string)
		if match := accountText().FindStringSubmatch(text); match != nil {
			accounts = append(accounts, match[1])
		}
	}
	slices.Sort(accounts)
	return slices.Compact(accounts)
}

// findConfiguration returns nil for a resource that the configuration no longer has.
func (p *Plan) findConfiguration(address string) *resourceConfiguration {
	return p.configuredResources[instanceKey().ReplaceAllString(address, "")]
}

func (m *resourceMapper) findProviderKey() string {
	if configured := m.plan.findConfiguration(m.resource.Address); configured != nil {
		return configured.ProviderKey
	}
	if keys := m.plan.listProviderKeys(m.resource.ProviderName); len(keys) == 1 {
		return keys[0]
	}
	return ""
}

func (p *Plan) listProviderKeys(providerName string) (keys []string) {
	for key, provider := range p.document.Configuration.Providers {
		if provider["full_name"] == providerName || provider["name"] == path.Base(providerName) {
			keys = append(keys, key)
		}
	}
	return keys
}

// overridesCredentials reports whether the provider block replaces the credentials of Plan.Account. If the plan has
// no block with this key, as for a deleted resource, each block of the provider can apply.
func (m *resourceMapper) overridesCredentials(key string) bool {
	providers, keys := m.plan.document.Configuration.Providers, []string{key}
	if providers[key] == nil {
		keys = m.plan.listProviderKeys(m.resource.ProviderName)
	}
	return slices.ContainsFunc(keys, func(key string) bool {
		return slices.ContainsFunc(credentialArguments, func(name string) bool { return findValue(providers[key], "expressions."+name) != nil })
	})
}

func (m *resourceMapper) findTarget() target {
	p, key := m.plan, m.findProviderKey()
	expressions, _ := p.document.Configuration.Providers[key]["expressions"].(attributes)
	result := target{Provider: shortenText(m.resource.ProviderName), Configuration: shortenText(key)}
	for _, value := range []any{m.after["region"], m.before["region"], p.evaluateExpression(expressions["region"])} {
		region, _ := p.showValue(value, showContext{name: "region"}).(string)
		result.Region = cmp.Or(result.Region, region)
	}
	if p.Account != "" {
		result.Accounts = []string{shortenText(p.Account)}
	}
	if normalizeProvider(m.resource.ProviderName) != awsProvider {
		return result
	}
	var role attributes
	if roles, _ := expressions["assume_role"].([]any); len(roles) > 0 {
		role, _ = roles[len(roles)-1].(attributes)
	}
	allowed, _ := p.evaluateExpression(expressions["allowed_account_ids"]).([]any)
	roleAccounts, allowedAccounts := appendAccounts(nil, p.evaluateExpression(role["role_arn"])), appendAccounts(nil, allowed...)
	accessKey, _ := p.evaluateExpression(expressions["access_key"]).(string)
	if m.overridesCredentials(key) {
		result.Accounts = nil
	}
	result.isBound = len(roleAccounts)+len(result.Accounts) > 0 || len(allowedAccounts) == 1 || role == nil && accessKey != ""
	for _, accounts := range [][]string{roleAccounts, appendAccounts(nil, m.before["arn"]), result.Accounts, allowedAccounts, p.callerAccounts, p.stateAccounts} {
		if len(accounts) > 0 {
			result.Accounts = accounts[:min(len(accounts), maxShownAccounts)]
			break
		}
	}
	return result
}

// hasUniqueID reports whether the resource has the ID of a security group or a VPC. That exists in one account only,
// but the name of a role or a table need not.
func (m *resourceMapper) hasUniqueID() bool {
	values := m.after
	if values == nil {
		values = m.before
	}
	return isKnownText(values["security_group_id"]) || isKnownText(values["vpc_id"])
}

// checkAccount reports a gap if a commit for one account could be applied to another.
func (m *resourceMapper) checkAccount() {
	p, target := m.plan, m.description.Target
	isTarget := func(account string) bool { return slices.Contains(target.Accounts, account) }
	observed := slices.Concat(p.callerAccounts, p.stateAccounts)
	switch {
	case !p.hasConfiguration || m.hasUniqueID():
	case !target.isBound:
		m.addGap("the plan does not bind the account: pass --account for credentials from the environment, or set the provider's allowed_account_ids to one account")
	case len(p.listProviderKeys(m.resource.ProviderName)) == 1 && len(observed) > 0 && !slices.ContainsFunc(observed, isTarget):
		m.addGap("the state belongs to account %s, not to the target account", observed[0])
	}
}

func isKnownText(value any) bool {
	text, _ := value.(string)
	return text != ""
}
