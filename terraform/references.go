package terraform

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// No table knows every resource type that configures another object. This file therefore compares all values of a resource
// with the restricted names. The values stay out of the log, so the gate compares them, not the ledger.

// servicesByTypePrefix maps the word after "aws_" in a resource type to the service in its ARNs.
// A type that is missing here can belong to any service.
var servicesByTypePrefix = func() map[string]string {
	services := map[string]string{}
	for service, prefixes := range map[string]string{
		"": `acm athena autoscaling backup cloudfront cloudtrail codebuild dynamodb ec2 ecr ecs eks elasticache glue iam kms lambda
			rds redshift route53 s3 sagemaker secretsmanager sns sqs ssm wafv2`,
		"ec2":                  "ami default ebs eip instance internet nat network route security snapshot subnet volume vpc vpn",
		"elasticfilesystem":    "efs",
		"elasticloadbalancing": "alb elb lb",
		"rds":                  "db docdb neptune",
	} {
		for prefix := range strings.FieldsSeq(prefixes) {
			if services[prefix] = service; service == "" {
				services[prefix] = prefix
			}
		}
	}
	return services
}()

// servicesByKind has the names of the shipped policies that are no ARNs.
var servicesByKind = map[string]string{"bucket": "s3", "group": "iam", "role": "iam", "security-group": "ec2", "user": "iam"}

// keywordAttributes name no object in a resource that has a mapping.
var keywordAttributes = newNameSet("ip_protocol protocol region type")

// resourceReferences holds what a changed resource can name another object by. It can be sensitive.
type resourceReferences struct {
	resource resourceIdentity
	// actions are those of the resource's changes. An exempt resource has ActionUnmapped.
	actions []string
	// names is the result of listAffectedNames.
	names []string
	// attributesByValue has the top-level attribute of each string. A name source has precedence.
	attributesByValue map[string]string
	// isObject is set if the resource has an ARN of its own, so that it is more than the configuration of another object.
	isObject bool
	isExempt bool
	// arn is that of the existing object, or empty.
	arn string
	// hasPriorObject is set unless the resource is only created.
	hasPriorObject bool
	// unknownPath is empty unless the configuration sets a value that is never compared, because the plan lacks it and no proxy sees it.
	unknownPath string
}

func listReferences(mappers ...*resourceMapper) (references []resourceReferences) {
	for _, m := range mappers {
		r := resourceReferences{resource: m.resource.resourceIdentity, names: m.listAffectedNames(false), attributesByValue: map[string]string{}}
		r.isObject = m.before["arn"] != nil || m.after["arn"] != nil
		r.hasPriorObject = m.before != nil
		r.arn, _ = m.before["arn"].(string)
		if r.isExempt = m.state == stateExempt; r.isExempt {
			r.actions = []string{ActionUnmapped}
		}
		if len(m.unknownPaths) > 0 && !m.plan.isProxied {
			r.unknownPath = m.unknownPaths[0]
		}
		for _, change := range m.changes {
			r.actions = append(r.actions, change.GetAction())
		}
		for _, values := range []attributes{m.before, m.after} {
			for _, name := range slices.Sorted(maps.Keys(values)) {
				isKeyword := keywordAttributes[name] && !slices.Contains(r.actions, ActionUnmapped)
				if r.resource.isNameSource(name) || !r.resource.isInert(name) && !isKeyword {
					r.addValue(name, values[name])
				}
			}
		}
		references = append(references, r)
	}
	return references
}

func (r *resourceReferences) addValue(attribute string, value any) {
	switch value := value.(type) {
	case attributes:
		for _, member := range value {
			r.addValue(attribute, member)
		}
	case []any:
		for _, element := range value {
			r.addValue(attribute, element)
		}
	case string:
		if !r.resource.isNameSource(r.attributesByValue[value]) {
			r.attributesByValue[value] = attribute
		}
	}
}

// CheckRestrictions returns verify.ErrRestricted if a restriction in state covers a resource that the workspace changes, exempt or not.
// A gate must call it with the current state, because the ledger sees only the names in the member terraform.affects of each change.
// It returns ErrExemptDependency if a policy in state requires evidence that can depend on an exempt resource.
func (w *Workspace) CheckRestrictions(state governance.State) error {
	for _, record := range state.Restrictions {
		for _, references := range w.references {
			if cause := references.findRestrictedReference(record); cause != "" {
				return references.resource.wrapError(fmt.Errorf("%w: entry %d restricts %s, which %s",
					verify.ErrRestricted, record.GetEntryIndex(), verify.DescribeRestriction(record.GetRestriction()), cause))
			}
		}
		if err := w.checkMoves(record); err != nil {
			return err
		}
	}
	return w.checkDependencies(listPolicies(state))
}

// findRestrictedReference returns why record covers the resource, or "".
func (r *resourceReferences) findRestrictedReference(record *pb.RestrictionRecord) string {
	pattern, actions := record.GetRestriction().GetResource(), record.GetRestriction().GetActions()
	hasAction := func(action string) bool { return slices.Contains(r.actions, action) }
	if len(r.actions) == 0 { // A deferred resource is checked on its final values.
		return ""
	}
	restriction := governance.State{Restrictions: []*pb.RestrictionRecord{record}}
	if restriction.FindRestrictionFunc(r.names, hasAction) != nil {
		return "covers it"
	}
	if r.mayHaveLeftAddress(pattern) && (len(actions) == 0 || slices.ContainsFunc(actions, hasAction) || hasAction(ActionUnmapped)) {
		return "can have covered it before a move that no plan shows; to block only the restricted objects, replace that restriction by one of their ARNs or names"
	}
	// Otherwise a legal hold would block, for years, every object that only uses its bucket or key.
	if len(actions) > 0 && !slices.ContainsFunc(actions, hasAction) && (r.isObject || !hasAction(ActionUnmapped)) {
		return ""
	}
	if r.unknownPath != "" {
		return "its attribute " + r.unknownPath + " can name, because it is unknown; use 'declog apply', which checks the final value"
	}
	service, identifier := splitPattern(pattern)
	segments := identifier
	if offset := strings.LastIndexByte(identifier, '/'); offset >= 0 && r.isSiblingOf(pattern) { // Both name their parent, which neither changes.
		segments = identifier[offset+1:]
	}
	comparesOnlyNames := len(actions) > 0 && r.isObject && !slices.Contains(actions, ActionUnmapped)
	for _, value := range slices.Sorted(maps.Keys(r.attributesByValue)) {
		if comparesOnlyNames && !r.resource.isNameSource(r.attributesByValue[value]) { // The deletion of a store does not delete its key.
			continue
		}
		if value != "" && genesis.MatchResource(pattern, value) || restriction.FindRestrictionFunc(listKindNames(value), func(string) bool { return true }) != nil ||
			r.mayBelongTo(service) && (containsIdentifier(segments, value) || isQualifiedName(pattern, identifier, value)) {
			return "its attribute " + r.attributesByValue[value] + " can name"
		}
	}
	hasARN := slices.ContainsFunc(r.names, func(name string) bool { return strings.HasPrefix(name, "arn:") })
	if identifier == "" && strings.HasPrefix(pattern, "arn:") && !hasARN && hasAction(ActionUnmapped) && IsAWSProvider(r.resource.ProviderName) && r.mayBelongTo(service) {
		return "can cover it, because the plan does not show its ARN"
	}
	return ""
}

// isSiblingOf reports whether the resource's own ARN differs from pattern only in its last segment.
func (r *resourceReferences) isSiblingOf(pattern string) bool {
	return strings.HasPrefix(pattern, "arn:") && strings.Contains(r.arn, "/") && path.Dir(r.arn) == path.Dir(pattern)
}

// splitPattern returns the pattern of an ARN's service, and the part of a restriction's pattern after the kind of object.
// The identifier is empty if the pattern selects all objects of a kind.
func splitPattern(pattern string) (service, identifier string) {
	const serviceField, resourceField = 2, 5
	kind, _, _ := strings.Cut(pattern, "/")
	service, identifier = cmp.Or(servicesByKind[kind], "*"), pattern
	if strings.HasPrefix(pattern, "arn:") {
		fields := append(strings.SplitN(pattern, ":", resourceField+1), slices.Repeat([]string{"*"}, resourceField)...)
		service, identifier = fields[serviceField], fields[resourceField]
	}
	if offset := strings.IndexAny(strings.TrimPrefix(identifier, "/"), "/:"); offset >= 0 && service != "s3" {
		identifier = strings.TrimPrefix(identifier, "/")[offset+1:]
	}
	if identifier == "*" {
		return service, ""
	}
	return service, identifier
}

// containsIdentifier reports whether value is one or more whole segments of identifier, which can end in a wildcard.
func containsIdentifier(identifier, value string) bool {
	identifier, value = "/"+normalizeSegments(identifier), normalizeSegments(value)
	lastSegment := identifier[strings.LastIndexByte(identifier, '/')+1:]
	return value != "" && value != "*" && (strings.Contains(identifier+"/", "/"+value+"/") || lastSegment != "*" && genesis.MatchResource(lastSegment, value))
}

// isQualifiedName reports whether value is the restricted name with further segments, as in ACCOUNT:function:NAME or ARN:ALIAS.
func isQualifiedName(pattern, identifier, value string) bool {
	if strings.HasPrefix(value, "arn:") && strings.HasPrefix(pattern, "arn:") {
		identifier = pattern
	} else if strings.HasPrefix(value, "arn:") || strings.ContainsAny(value, `" `) { // The ARN of another kind of object, or a document.
		return false
	}
	segments := strings.TrimSuffix("/"+normalizeSegments(identifier)+"/", "*/")
	return identifier != "" && strings.Contains("/"+normalizeSegments(value)+"/", segments)
}

// normalizeSegments also converts to lower case, because services such as IAM and RDS ignore the case of names.
func normalizeSegments(name string) string {
	return strings.Trim(strings.ReplaceAll(strings.ToLower(name), ":", "/"), "/")
}

// mayBelongTo reports whether the resource can be, or can configure, an object of a service that matches servicePattern.
func (r *resourceReferences) mayBelongTo(servicePattern string) bool {
	prefix, _, _ := strings.Cut(strings.TrimPrefix(r.resource.Type, "aws_"), "_")
	service, isKnown := servicesByTypePrefix[prefix]
	// The types of a service such as route53resolver have the prefix of a shorter one.
	return !isKnown || genesis.MatchResource(servicePattern, service) || strings.HasPrefix(servicePattern, service)
}
