package terraform

import (
	"fmt"
	"math"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/internal/secrets"
)

const unknownText = "(unknown)"

// hiddenText matches the results of digestValue.
var hiddenText = compileLazily(`^\((unknown|digest [0-9a-f]{24})\)$`)

// credentialURL matches a URL with user information or a query, either of which can be an unmarked credential.
var credentialURL = compileLazily(`://([^/]*@|.*\?)`)

// isCredentialID reports whether the secret scan would refuse an object's ID, as that of an access key. No configuration can avoid it.
func isCredentialID(name, value string) bool {
	return name == "id" && secrets.ScanContent([]byte(value)) != nil
}

// listedPolicyMembers are the members of an IAM policy, of its statements and of their principals. Id and Sid are free text.
var listedPolicyMembers = newNameSet(`Version Statement Effect Action NotAction Resource NotResource Principal NotPrincipal AWS CanonicalUser Federated Service`)

// projection converts the values of one side of a change to the form that enters the log. It is the only way for them into a description.
type projection struct {
	*resourceMapper
	// isOld is set for the values before the change. Their policies can come from any earlier configuration.
	isOld bool
}

// projectNewValues is projectBlock with a digest for each listed attribute that the provider marks as sensitive.
func (p projection) projectNewValues(values attributes) attributes {
	projected := p.projectBlock(values)
	for name, value := range values {
		isComputed := !IsAWSProvider(p.resource.ProviderName) && isKnownText(value) && !p.plan.isConfigured(p.resource.Address, name)
		isCopy := (name == "id" || name == "arn" || isComputed) && p.hasSensitiveOldValue
		if isCopy || p.findSensitiveNewPath(attributes{name: value}) != "" {
			projected[name] = p.digestValue(name, value)
		}
	}
	return projected
}

// projectBlock returns the listed attributes of block and a digest of each other one, without those that are not set.
func (p projection) projectBlock(block attributes) attributes {
	projected := attributes{}
	for name, value := range block {
		switch {
		case isUnset(value):
		case p.resource.isListed(block, name) && (!p.isOld || !p.hasSensitiveOldValue): // A provider copies a name into the ID and the ARN.
			projected[name] = p.projectListedValue(name, value)
		default:
			projected[name] = p.digestValue(name, value)
		}
	}
	return projected
}

func (p projection) projectListedValue(name string, value any) any {
	switch value := value.(type) {
	case []any:
		return convertElements(value, func(element any) any {
			if block, isBlock := element.(attributes); isBlock {
				return p.projectBlock(block)
			}
			return p.projectListedValue(name, element)
		})
	case string:
		var document attributes
		if !policyAttributes[name] {
			if credentialURL().MatchString(value) || isCredentialID(name, value) {
				break
			}
			return value
		} else if !p.isOld && json.Unmarshal([]byte(value), &document) == nil && document["Statement"] != nil {
			return p.projectPolicy(document)
		}
	case float64:
		if math.Abs(value) >= 1<<53 { // A change's content has no such numbers.
			return formatNumber(value)
		}
		return value
	case bool, nil:
		return value
	}
	return p.digestValue(name, value) // An object can be a map, whose keys are free text.
}

// projectPolicy projects a policy document or a part of one.
func (p projection) projectPolicy(value any) any {
	if elements, isList := value.([]any); isList {
		return convertElements(elements, p.projectPolicy)
	}
	return p.convertMembers(value, func(name string, member any) any {
		switch {
		case listedPolicyMembers[name]:
			return p.projectPolicy(member)
		case name == "Condition":
			return p.convertMembers(member, func(_ string, operands any) any { return p.convertMembers(operands, p.projectOperand) })
		}
		return p.digestValue(name, member)
	})
}

func (p projection) projectOperand(key string, values any) any {
	if listedConditionKey().MatchString(key) {
		return p.projectListedValue(key, values)
	}
	return p.digestValue(key, values)
}

// convertMembers applies convert to each member of an object. It projects any other value as a listed one.
func (p projection) convertMembers(value any, convert func(name string, member any) any) any {
	members, isObject := value.(attributes)
	if !isObject {
		return p.projectListedValue("", value)
	}
	converted := attributes{}
	for name, member := range members {
		converted[name] = convert(name, member)
	}
	return converted
}

func convertElements(elements []any, convert func(any) any) []any {
	converted := make([]any, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

// digestValue returns an HMAC that differs between plans, resources and attributes, so it reveals no equality between them.
func (p projection) digestValue(name string, value any) string {
	if value == unknownValue {
		return unknownText
	}
	digest := p.plan.startDigest(p.plan.digestKey)
	digest.Write(p.encodeJSON([]any{p.resource.formatAddress(), name, value}))
	return fmt.Sprintf("(digest %.12x)", digest.Sum(nil))
}
