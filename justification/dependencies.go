package justification

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var templateSyntax = regexp.MustCompile(`^([^{}]|\{\w+\})+$`)

func validateDependencies(obligation *pb.Obligation) error {
	for _, template := range obligation.GetDependsOn() {
		if !templateSyntax.MatchString(template) {
			return fmt.Errorf("depends_on is %q, expected text in which braces enclose only the names of members", template)
		}
	}
	if (len(obligation.GetDependsOn()) > 0 || obligation.GetSingleUse()) && len(obligation.GetAttestors()) == 0 {
		return errors.New("depends_on and single_use need at least one attestor")
	}
	if len(obligation.GetDependsOn()) == 0 && obligation.GetDescribesResult() {
		return errors.New("describes_result needs depends_on")
	}
	return nil
}

// expandTemplate replaces each {NAME} in a valid template by that member of record.
func expandTemplate(template string, record gjson.Result) (string, error) {
	var expanded strings.Builder
	for remainder := template; ; {
		literal, reference, hasReference := strings.Cut(remainder, "{")
		if expanded.WriteString(literal); !hasReference {
			return expanded.String(), nil
		}
		reference, remainder, _ = strings.Cut(reference, "}")
		member := record.Get(reference).Str
		if member == "" {
			return "", fmt.Errorf("the dependency %q needs a non-empty string as member %q", template, reference)
		}
		expanded.WriteString(member)
	}
}

// overlapSuffix ends a template that also stands for each resource that contains the named one or lies inside it.
const overlapSuffix = "/.."

// listDependencies returns the names that a valid template stands for. Before protocol version 5, those lacked the ancestors
// that only the normalized name shows, which isLiteral selects.
func listDependencies(template string, record gjson.Result, isLiteral bool) ([]string, error) {
	template, includesOverlapping := strings.CutSuffix(template, overlapSuffix)
	name, err := expandTemplate(template, record)
	if err != nil {
		return nil, err
	}
	if !includesOverlapping {
		return []string{name}, nil
	}
	names := bundle.AppendAncestors([]string{name, strings.TrimRight(name, "/") + bundle.SubtreeSuffix}, name)
	for _, ancestor := range bundle.AppendAncestors(nil, bundle.ListSpellings(name).Normalized) {
		if !isLiteral && !slices.ContainsFunc(names, func(other string) bool { return bundle.ListSpellings(other).Normalized == ancestor }) {
			names = append(names, ancestor)
		}
	}
	return names, nil
}

// checkDependencies checks that the cited item's attestation has the dependencies that the obligation requires for record.
func (c *Case) checkDependencies(key citationKey, record gjson.Result) error {
	for _, template := range c.Policy.Source.GetObligations()[key.obligation-1].GetDependsOn() {
		names, err := listDependencies(template, record, c.IsDecided)
		if err != nil {
			return err
		}
		for _, name := range names {
			if !slices.Contains(c.Bundle.Manifest.GetItems()[key.item-1].GetAttestation().GetDependsOn(), name) {
				return fmt.Errorf("its attestation lacks %q in depends_on; attest it again under the policy in force, as declog attest --current does", name)
			}
		}
	}
	if c.Policy.Source.GetObligations()[key.obligation-1].GetSingleUse() {
		return c.checkStandingApproval(c.Bundle.Manifest.GetItems()[key.item-1].GetAttestation(), record)
	}
	return nil
}

// AddRequiredDependencies adds to an unsigned attestation the dependencies, single_use included, that policies require for the records in content,
// which is an item of the given kind. It skips the records that name another resource or lack a member, because those support nothing.
func AddRequiredDependencies(attestation *pb.Attestation, policies []*pb.Policy, kind string, content []byte) {
	var templates []string
	describesResult := false
	for _, policy := range policies {
		for _, obligation := range policy.GetObligations() {
			if obligation.GetItemKind() == kind && slices.Contains(obligation.GetAttestors(), attestation.GetAttestor()) {
				templates, describesResult = append(templates, obligation.GetDependsOn()...), describesResult || obligation.GetDescribesResult()
				attestation.SingleUse = attestation.GetSingleUse() || obligation.GetSingleUse()
			}
		}
	}
	for _, template := range slices.Compact(templates) {
		gjson.ForEachLine(string(TrimByteOrderMark(content)), func(document gjson.Result) bool {
			for _, record := range document.Array() {
				names, _ := listDependencies(template, record, false)
				resource := record.Get("resource")
				isRelevant := !resource.Exists() || attestation.GetResource() == "" || resource.Str == attestation.GetResource()
				for _, name := range names {
					if isRelevant && !slices.Contains(attestation.GetDependsOn(), name) {
						attestation.DependsOn = append(attestation.DependsOn, name)
					}
				}
			}
			return true
		})
	}
	if attestation.GetSingleUse() && !slices.Contains(attestation.GetDependsOn(), StandingDependency) && hasStandingApproval(content) {
		attestation.DependsOn = append(attestation.DependsOn, StandingDependency)
	}
	attestation.DescribesResult = attestation.GetDescribesResult() || describesResult && len(attestation.GetDependsOn()) > 0
}
