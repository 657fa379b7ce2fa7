package terraform

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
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
	userDefinedName = compileLazily(`(?i)^(data|input|output|query|result|body|content|value|plaintext_value)$|(^|_)(variables|vars|env|app_settings|annotations|arguments|keepers|parameters|substitutions|triggers|triggers_replace)$`)
	identifierName  = compileLazily(`(?i)(^|_|not)(action|name|resource)s?$`)
	// addressText matches the identifiers whose form no generated secret has: ARNs, IP addresses and the IDs of a network.
	addressText = compileLazily(`^(arn:|[\d.]+\.\d+(/\d+)?$|[0-9a-f:]+/\d+$|(sg|vpc|subnet)-|\*$)`)
	// credentialURL matches a URL with a user name, a query or a fragment, each of which can be a token.
	credentialURL = compileLazily(`://([^/\s]*@|\S*[?#]\S)`)
)

// These are all members of an IAM policy and of its statements.
var (
	documentMember  = compileLazily(`^(Version|Id|Statement)$`)
	statementMember = compileLazily(`^(Sid|Effect|Condition|(Not)?(Action|Principal|Resource))$`)
)

// showContext is what the names on the path to a value say about it.
type showContext struct {
	name                                 string
	depth                                int
	isSecret, isInherited, isUserDefined bool
	// hasUnknownOrigin is set if the plan lacks the sources that set the value, so that tagFlow does not cover it.
	hasUnknownOrigin bool
}

// showAttributes returns the loggable form of values, without those that are not set.
func (p *Plan) showAttributes(values attributes, parent showContext) attributes {
	shown, isMarkedSensitive := attributes{}, values["sensitive"] == true
	for name, value := range values {
		if isEmpty(value) && value != false && !parent.isInherited {
			continue
		}
		if p.holdsSecret(name) {
			shown[withheldText] = withheldText
			continue
		}
		shown[name] = p.showValue(value, showContext{
			name: name, depth: parent.depth + 1, hasUnknownOrigin: parent.hasUnknownOrigin, isSecret: parent.isSecret || secretName().MatchString(name),
			isInherited: parent.isInherited || inheritingName().MatchString(name), isUserDefined: parent.isUserDefined || userDefinedName().MatchString(name),
		})
		if text, isText := value.(string); isText && parent.isInherited && shown[name] == withheldText && negatesRestriction(name, text) {
			delete(shown, name)
		}
	}
	if isMarkedSensitive {
		// With a boolean, the scan for secrets could not tell the object from a sensitive output in a state.
		shown["sensitive"] = "true"
		if _, isPlaceholder := values["value"].(placeholder); shown["value"] != nil && !isPlaceholder {
			shown["value"] = withheldText
		}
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
		if context.isSecret || p.sensitiveTexts[formatNumber(value)] {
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
	if strings.Contains(text, `"Statement"`) && !p.sensitiveTexts[text] && json.Unmarshal([]byte(text), &policy) == nil && isPolicyDocument(policy) {
		return p.showAttributes(policy, context)
	}
	isDescriptive := !context.isUserDefined && (context.isInherited || descriptiveName().MatchString(context.name)) &&
		(identifierName().MatchString(context.name) || !secretName().MatchString(text))
	isIdentifier := identifierText().MatchString(text) && (!context.isUserDefined || addressText().MatchString(text))
	isShown := isDescriptive && !context.isSecret && !credentialURL().MatchString(text) || isIdentifier && (!context.isSecret || strings.HasPrefix(text, "arn:"))
	isShown = isShown && (!context.hasUnknownOrigin || !p.mayContainProviderTag(text))
	if !isShown || len(text) > maxShownBytes || p.outputMembers[text] || p.holdsSensitiveText(text) || p.holdsSecret(fmt.Sprintf("%q:%q", context.name, text)) {
		return withheldText
	}
	return text
}

func isPolicyDocument(document attributes) bool {
	hasOnlyMembers := func(value any, pattern *regexp.Regexp) bool {
		object, isObject := value.(attributes)
		return isObject && !slices.ContainsFunc(slices.Collect(maps.Keys(object)), func(name string) bool { return !pattern.MatchString(name) })
	}
	return hasOnlyMembers(document, documentMember()) &&
		!slices.ContainsFunc(listElements(document["Statement"]), func(statement any) bool { return !hasOnlyMembers(statement, statementMember()) })
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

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
	return p.containsLongSensitiveText(text) || secrets.ScanContent([]byte(text)) != nil
}

// holdsSensitiveText reports whether text is or contains a value that is marked sensitive, or is an ARN that ends in one.
func (p *Plan) holdsSensitiveText(text string) bool {
	return p.sensitiveTexts[text] || p.containsLongSensitiveText(text) ||
		strings.HasPrefix(text, "arn:") && p.sensitiveTexts[text[strings.LastIndexAny(text, ":/")+1:]]
}

func (p *Plan) containsLongSensitiveText(text string) bool {
	for sensitive := range p.sensitiveTexts {
		if len(sensitive) >= minSecretLength && strings.Contains(text, sensitive) {
			return true
		}
	}
	return false
}

// collectSensitiveTexts finds the marked strings, because providers copy values to other attributes without the mark.
func (p *Plan) collectSensitiveTexts() {
	p.sensitiveTexts, p.outputMembers = map[string]bool{}, map[string]bool{}
	for _, resource := range slices.Concat(p.document.ResourceChanges, p.unplanned) {
		p.addSensitiveTexts(p.omitPlainParameter(resource.resourceIdentity, resource.Change.Before), resource.Change.BeforeSensitive)
		p.addSensitiveTexts(p.omitPlainParameter(resource.resourceIdentity, resource.Change.After), resource.Change.AfterSensitive)
	}
	for _, resource := range p.document.PriorState.Values.RootModule.listResources() {
		p.addSensitiveTexts(p.omitPlainParameter(resource.resourceIdentity, resource.Values), resource.SensitiveValues)
		if resource.Type == "aws_default_tags" {
			p.readProviderTags = append(p.readProviderTags, readTags(resource.Values, "tags"))
		}
	}
	for name, variable := range p.document.Configuration.RootModule.Variables {
		p.addSensitiveTexts(p.document.Variables[name].Value, variable.Sensitive)
	}
	p.collectSensitiveOutputs()
	p.collectSensitiveStatements()
	p.collectCopiedTagValues()
	p.hasSensitiveProviderTags = true // The JSON omits dynamic blocks and calls of sensitive.
}

// omitPlainParameter returns values without the value of an unencrypted SSM parameter, which the provider always marks.
// A managed one's sensitive origin has a mark of its own. A data source keeps its mark unless the configuration reads insecure_value.
func (p *Plan) omitPlainParameter(r resourceIdentity, values any) any {
	parameter, _ := values.(attributes)
	if r.Type != "aws_ssm_parameter" || parameter["type"] != "String" && parameter["type"] != "StringList" {
		return values
	}
	if !r.isManaged() && !slices.ContainsFunc(p.document.RelevantAttributes, func(relevant any) bool {
		return findValue(relevant, "resource") == r.Address && findValue(relevant, "attribute.0") == "insecure_value"
	}) {
		return values
	}
	parameter = maps.Clone(parameter)
	delete(parameter, "value")
	return parameter
}

func (p *Plan) addSensitiveTexts(value, marks any) {
	switch value := value.(type) {
	case string:
		if marks == true && value != "" {
			p.sensitiveTexts[value] = true
		}
	case float64:
		if marks == true && math.Abs(value) > 1 { // Hiding each 0, 1 and -1 would hide most defaults.
			p.sensitiveTexts[formatNumber(value)] = true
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
