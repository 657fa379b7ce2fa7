package terraform

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

var (
	accountText = compileLazily(`^(?:arn:[^:]*:[^:]*:[^:]*:)?(\d{12})(?::|$)`)
	// providerAddressText captures the module and the alias in module.a.provider["SOURCE"].alias["KEY"].
	providerAddressText = compileLazily(`^(?:(module\.[^"]+)\.)?provider\["[^"]+"\](?:\.([^.\[]+))?(?:\[.*\])?$`)
)

// credentialArguments are those of the AWS provider that select credentials.
var credentialArguments = []string{"access_key", "assume_role", "assume_role_with_web_identity", "profile", "shared_config_files", "shared_credentials_file", "shared_credentials_files"}

// providerAddress identifies one configuration of a provider, whatever local name a module gives it.
type providerAddress struct{ module, alias string }

// providerBlock is what a plan proves about one configuration of a provider.
type providerBlock struct {
	// key is that of provider_config in the plan's JSON.
	key string
	// region is empty if it is not known.
	region string
	// account is empty unless the role, allowed_account_ids or Plan.Account proves it.
	account string
	// hasUniformCredentials is set unless for_each can give the block's instances different credentials.
	hasUniformCredentials bool
	// observedAccounts are those of the caller identities and the resources that were read through this block.
	observedAccounts []string
}

// listProviderBlocks returns the configurations of a provider. They include the default one, if the JSON has none.
func (p *planMapper) listProviderBlocks(providerName string) map[providerAddress]*providerBlock {
	if blocks := p.providers[providerName]; blocks != nil {
		return blocks
	}
	entries, keys := p.document.Configuration.Providers, map[providerAddress][]string{}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		if entry := entries[key]; entry["full_name"] == providerName || entry["full_name"] == nil && entry["name"] == path.Base(providerName) {
			keys[parseProviderKey(key)] = append(keys[parseProviderKey(key)], key)
		}
	}
	if len(keys) == 0 {
		keys[providerAddress{}] = []string{""}
	}
	blocks := map[providerAddress]*providerBlock{}
	for address, synonyms := range keys { // Each local name of the provider has a key.
		switch configured := slices.DeleteFunc(slices.Clone(synonyms), func(key string) bool { return isEmpty(entries[key]["expressions"]) }); len(configured) {
		case 0:
			blocks[address] = p.readProviderBlock(synonyms[0])
		case 1:
			blocks[address] = p.readProviderBlock(configured[0])
		default:
			blocks[address] = &providerBlock{}
		}
	}
	p.providers[providerName] = blocks
	return blocks
}

// parseProviderKey reads a key of provider_config, such as module.a:aws.west.
func parseProviderKey(key string) providerAddress {
	separator := strings.LastIndex(key, ":")
	_, alias, _ := strings.Cut(key[separator+1:], ".")
	return providerAddress{module: key[:max(separator, 0)], alias: alias}
}

// findProviderBlocks returns the configurations that can apply the resource: at least one, and several if the plan does not show which.
func (p *planMapper) findProviderBlocks(resource resourceIdentity, deposed string) []*providerBlock {
	blocks := p.listProviderBlocks(resource.ProviderName)
	address, isResolved := p.resolvedProviders[objectKey{resource.Address, deposed}]
	if configured := p.findConfiguration(resource.Address); len(p.resolvedProviders) == 0 && configured != nil {
		// A module's entry without expressions stands for whichever configuration the module is passed or inherits.
		entry := p.document.Configuration.Providers[configured.ProviderKey]
		address = parseProviderKey(configured.ProviderKey)
		isResolved = entry != nil && (address.module == "" || !isEmpty(entry["expressions"]))
	}
	switch {
	case !isResolved:
		return slices.Collect(maps.Values(blocks))
	case blocks[address] == nil:
		return []*providerBlock{{}}
	}
	return []*providerBlock{blocks[address]}
}

// listPossibleProviders is m.providers, or all blocks if the JSON can name the wrong one, as it does if a module gives the provider another local name.
func (m *resourceMapper) listPossibleProviders() []*providerBlock {
	if !m.plan.hasDeclarations() && strings.HasPrefix(m.resource.Address, "module.") {
		return slices.Collect(maps.Values(m.plan.listProviderBlocks(m.resource.ProviderName)))
	}
	return m.providers
}

func (p *Plan) readProviderBlock(key string) *providerBlock {
	expressions, _ := p.document.Configuration.Providers[key]["expressions"].(attributes)
	block := &providerBlock{key: key, hasUniformCredentials: parseProviderKey(key).alias == ""}
	block.region, _ = p.evaluateArgument(key, expressions, "region").(string)
	if allowed, _ := p.evaluateArgument(key, expressions, "allowed_account_ids").([]any); len(allowed) == 1 {
		block.account = parseAccount(allowed[0])
	}
	if block.account != "" || p.mayHaveDynamicRole(parseProviderKey(key)) {
		return block
	}
	credentials := slices.DeleteFunc(slices.Clone(credentialArguments), func(name string) bool { return expressions[name] == nil })
	usesInstanceKey := func(name string) bool { return strings.Contains(fmt.Sprint(expressions[name]), "each.") }
	if len(credentials) > 0 || p.hasDeclarations() {
		block.hasUniformCredentials = !slices.ContainsFunc(credentials, usesInstanceKey)
	}
	switch roles, _ := expressions["assume_role"].([]any); {
	case !p.hasDeclarations(): // A dynamic block can assume a further role, and the state can be older than that block.
	case len(roles) > 0:
		role, _ := roles[len(roles)-1].(attributes)
		block.account = parseAccount(p.evaluateArgument(key, role, "role_arn"))
	case len(credentials) == 0:
		block.account = p.Account
	}
	return block
}

func (p *Plan) mayHaveDynamicRole(address providerAddress) bool {
	return slices.ContainsFunc(p.declarations.providers, func(d providerDeclaration) bool { return d.providerAddress == address && d.hasDynamicRole })
}

// evaluateArgument returns the value of expressions[name] in the provider block with this key, or nil if it is not proved.
// The JSON has only the references of an expression, without the template or function around them, so variables need the source.
func (p *Plan) evaluateArgument(key string, expressions attributes, name string) any {
	expression, _ := expressions[name].(attributes)
	address := parseProviderKey(key)
	if isConstantExpression(expression) {
		return expression["constant_value"]
	}
	if expression["references"] == nil || address.module != "" || !p.hasDeclarations() {
		return nil
	}
	var values []any
	for _, declared := range p.declarations.providers {
		if argument := declared.arguments[name]; argument != nil && declared.providerAddress == address && declared.localName == p.document.Configuration.Providers[key]["name"] {
			values = append(values, evaluateSource(p.declarations.resolveLocal(argument.Expr), p.listFixedVariables()))
		}
	}
	if len(values) != 1 {
		return nil
	}
	return values[0]
}

// parseAccount returns the account of an account ID or an ARN, and otherwise "".
func parseAccount(value any) string {
	text, _ := formatScalar(value)
	if match := accountText().FindStringSubmatch(text); match != nil {
		return match[1]
	}
	return ""
}

// appendAccount adds the account of value, if it has one, to a set.
func appendAccount(accounts []string, value any) []string {
	if account := parseAccount(value); account != "" && !slices.Contains(accounts, account) {
		return append(accounts, account)
	}
	return accounts
}
