package terraform

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/internal/secrets"
)

const (
	withheldText  = "(withheld)"
	maxShownDepth = 16
	maxShownBytes = 512
	// minSecretLength keeps a short sensitive value, such as "1", from hiding every text that contains it.
	minSecretLength = 6
)

// Sensitivity marks miss secrets, so a string is shown only if its form or its name says that it is none.
var (
	identifierText = compileLazily(`^(\*|arn:[\w-]+:[\w*-]+:[\w*-]*:[\w*]*:[\w+=,.@/:*?${}#-]+|[a-z]{1,12}(-[a-z]+)?-([0-9a-f]{8}|[0-9a-f]{17})|` +
		`\d{12}|\d{1,3}(\.\d{1,3}){3}(/\d+)?|[0-9a-f:]*:[0-9a-f]*/\d+|\d{4}-\d\d-\d\d(T[\d:.+Z-]+)?|([a-z0-9*_-]+\.){2,}[a-z]{2,12}\.?)$`)
	descriptiveName = compileLazily(`(?i)(^|[_:])(acl|action|algorithm|alias|ami|architecture|arn|bucket|class|comment|database|description|direction|` +
		`domain|effect|encryption|engine|family|group|handler|id|identifier|image|kind|label|level|location|member|method|mode|mutability|name|namespace|network|` +
		`owner|ownership|path|permission|policy|port|prefix|principal|project|protocol|range|region|resource|role|runtime|schedule|scheme|scope|service|sid|size|sku|` +
		`state|status|tag|tags_all|tenancy|tier|type|user|username|version|visibility|window|zone|notaction|notprincipal|notresource|condition)s?$`)
	secretName = compileLazily(`(?i)passw|passphrase|pwd|secret|token|credential|private_?key|(api|access|auth|license|shared)[_-]?key|` +
		`(^|_)(pin|pass|psk)$|external_?id|referer|useragent|user_data|connection_string|header`)
	// inheritingName matches the objects whose members are all descriptive.
	inheritingName = compileLazily(`^(tags|tags_all|labels|Principal|NotPrincipal|Condition)$`)
	// userDefinedName matches the objects whose member names say nothing about their values.
	userDefinedName = compileLazily(`^(data|input|output|query|result)$|(^|_)(variables|vars|env|app_settings|annotations|arguments|keepers|parameters|substitutions|triggers|triggers_replace)$`)
	identifierName  = compileLazily(`(?i)(^|_|not)(action|name|resource)s?$`)
)

// showContext is what the names on the path to a value say about it.
type showContext struct {
	name                                 string
	depth                                int
	isSecret, isInherited, isUserDefined bool
}

// showAttributes returns the loggable form of values, without those that are not set.
func (p *Plan) showAttributes(values attributes, parent showContext) attributes {
	shown := attributes{}
	for name, value := range values {
		if isEmpty(value) && value != false && !parent.isInherited {
			continue
		}
		if p.holdsSecret(name) {
			shown[withheldText] = withheldText
			continue
		}
		shown[name] = p.showValue(value, showContext{
			name: name, depth: parent.depth + 1, isSecret: parent.isSecret || secretName().MatchString(name),
			isInherited: parent.isInherited || inheritingName().MatchString(name), isUserDefined: parent.isUserDefined || userDefinedName().MatchString(name),
		})
	}
	return shown
}

func (p *Plan) showValue(value any, context showContext) any {
	if context.depth > maxShownDepth {
		return withheldText
	}
	switch value := value.(type) {
	case placeholder:
		return "(" + value.Kind + ")"
	case attributes:
		return p.showAttributes(value, context)
	case []any:
		context.depth++
		shown := make([]any, len(value))
		for index, element := range value {
			shown[index] = p.showValue(element, context)
		}
		return shown
	case string:
		return p.showText(value, context)
	case float64:
		if context.isSecret {
			return withheldText
		}
		if math.Abs(value) >= 1<<53 { // A change's content has no such numbers.
			return fmt.Sprint(value)
		}
	}
	return value
}

func (p *Plan) showText(text string, context showContext) any {
	var policy attributes
	if strings.Contains(text, `"Statement"`) && !p.sensitiveTexts[text] && json.Unmarshal([]byte(text), &policy) == nil {
		return p.showAttributes(policy, context)
	}
	isDescriptive := !context.isUserDefined && (context.isInherited || descriptiveName().MatchString(context.name)) &&
		(identifierName().MatchString(context.name) || !secretName().MatchString(text))
	isShown := isDescriptive && !context.isSecret || identifierText().MatchString(text) && (!context.isSecret || strings.HasPrefix(text, "arn:"))
	if !isShown || len(text) > maxShownBytes || p.sensitiveTexts[text] || p.holdsSecret(fmt.Sprintf("%q:%q", context.name, text)) {
		return withheldText
	}
	return text
}

// maskProviderTags hides the tags that values gets from a provider block, if those may derive from a sensitive variable.
// Providers copy them without the mark.
func (p *Plan) maskProviderTags(values attributes) {
	for mergedName, ownName := range map[string]string{"tags_all": "tags", "effective_labels": "labels", "terraform_labels": "labels"} {
		merged, _ := values[mergedName].(attributes)
		if merged == nil || !p.hasSensitiveProviderTags {
			continue
		}
		own, _ := values[ownName].(attributes)
		marks := attributes{}
		for key := range merged {
			marks[key] = own[key] == nil
		}
		values[mergedName] = maskValue(merged, marks, sensitiveValue)
	}
}

// maySelectVariable reports whether expression refers to the root variable, or to a value whose origin the plan does not show.
func maySelectVariable(expression any, name string) bool {
	switch expression := expression.(type) {
	case []any:
		return slices.ContainsFunc(expression, func(element any) bool { return maySelectVariable(element, name) })
	case attributes:
		return maySelectVariable(expression["tags"], name) || maySelectVariable(expression["references"], name)
	case string:
		return expression == "var."+name || strings.HasPrefix(expression, "local.") || strings.HasPrefix(expression, "module.")
	}
	return false
}

// holdsSecret reports whether text contains a credential, or a value that is marked sensitive anywhere in the plan.
func (p *Plan) holdsSecret(text string) bool {
	result, isCached := p.scanResults.Load(text)
	if !isCached {
		result = p.scanText(text)
		p.scanResults.Store(text, result)
	}
	return result.(bool)
}

func (p *Plan) scanText(text string) bool {
	for sensitive := range p.sensitiveTexts {
		if len(sensitive) >= minSecretLength && strings.Contains(text, sensitive) {
			return true
		}
	}
	return secrets.ScanContent([]byte(text)) != nil
}

// collectSensitiveTexts finds the marked strings, because providers copy values to other attributes without the mark.
func (p *Plan) collectSensitiveTexts() {
	p.sensitiveTexts = map[string]bool{}
	for _, resource := range slices.Concat(p.document.ResourceChanges, p.unplanned) {
		p.addSensitiveTexts(resource.Change.Before, resource.Change.BeforeSensitive)
		p.addSensitiveTexts(resource.Change.After, resource.Change.AfterSensitive)
	}
	for name, variable := range p.document.Configuration.RootModule.Variables {
		p.addSensitiveTexts(p.document.Variables[name].Value, variable.Sensitive)
		for _, provider := range p.document.Configuration.Providers {
			tags := []any{findValue(provider, "expressions.default_tags"), findValue(provider, "expressions.default_labels")}
			p.hasSensitiveProviderTags = p.hasSensitiveProviderTags || variable.Sensitive && maySelectVariable(tags, name)
		}
	}
}

func (p *Plan) addSensitiveTexts(value, marks any) {
	switch value := value.(type) {
	case string:
		if marks == true && value != "" {
			p.sensitiveTexts[value] = true
		}
	case attributes:
		for name, element := range value {
			if members, isObject := marks.(attributes); isObject {
				p.addSensitiveTexts(element, members[name])
			} else {
				p.addSensitiveTexts(element, marks == true)
			}
		}
	case []any:
		for index, element := range value {
			if elements, _ := marks.([]any); index < len(elements) {
				p.addSensitiveTexts(element, elements[index])
			} else {
				p.addSensitiveTexts(element, marks == true)
			}
		}
	}
}
