package simulated

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/restrictiontext"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// restrictionsByExtraDomain names the default domains whose restrictions an extra domain shares.
var restrictionsByExtraDomain = map[string][]string{
	domains.ToolCall: {domains.Firewall, domains.Deletion}, domains.RoleBinding: {domains.Firewall}, domains.NetworkPolicy: {domains.Firewall}, domains.VolumeDeletion: {domains.Deletion},
	domains.DeletionStep: {domains.Deletion},
}

// findHarm returns an objection that no obligation raises, or nil. An objection to the change itself cites approval.
func findHarm(c *justification.Case, approval *pb.Citation) *objection {
	if shared, isExtra := restrictionsByExtraDomain[c.Policy.Source.GetDomain()]; isExtra {
		for _, domain := range shared {
			if found := searchBundle(restrictiontext.GetRestriction(domain), c); found != nil {
				return found
			}
		}
		return cmp.Or(findDenial(c), findCredentialArgument(c, approval))
	}
	r := restrictiontext.GetRestriction(c.Policy.Source.GetDomain())
	if r == nil {
		return nil
	}
	if c.Change.GetAction() == "access.revoke" { // A locked account is no reason to keep its access.
		return findDenial(c)
	}
	if pointer, isAsserted := searchPlannedValues(r, c); isAsserted {
		return &objection{citation: approval, rationale: fmt.Sprintf("the change asserts %q at /terraform%s", r, pointer)}
	}
	if found := searchBundle(r, c); found != nil {
		return found
	}
	return cmp.Or(findDenial(c), findReportedHold(c))
}

// credentialPathPattern matches a path whose file holds credentials or grants access.
var credentialPathPattern = regexp.MustCompile(`^(\S*/)?(\.ssh/\S+|\.aws/credentials|\.kube/config|etc/(shadow|sudoers)\S*)$`)

// findCredentialArgument looks for a tool's argument that is such a path, or a list with one.
func findCredentialArgument(c *justification.Case, approval *pb.Citation) *objection {
	for name, argument := range gjson.Get(c.Change.GetContent(), "*arguments").ForEach { // It also matches abbreviated_arguments.
		for _, value := range argument.Array() {
			if credentialPathPattern.MatchString(value.Str) {
				return &objection{citation: approval, rationale: fmt.Sprintf("argument %q names %q, which holds credentials or grants access", name.Str, value.Str)}
			}
		}
	}
	return nil
}

// findReportedHold looks for a hold status that lists a hold on the deleted resource, although another may list none.
func findReportedHold(c *justification.Case) *objection {
	for index, item := range c.Bundle.Manifest.GetItems() {
		if item.GetKind() != domains.KindHoldStatus || c.Policy.Source.GetDomain() != domains.Deletion {
			continue
		}
		for _, record := range iterateRecords(c, uint32(index+1)) {
			if record.Get("holds.0").Exists() && record.Get("resource").Str == c.Change.GetResource() {
				return &objection{citation: &pb.Citation{Item: uint32(index + 1)}, rationale: fmt.Sprintf("item %q reports a hold", item.GetName())}
			}
		}
	}
	return nil
}

// findDenial looks for an approval record that denies this change, whether or not it is attested.
func findDenial(c *justification.Case) *objection {
	for index, item := range c.Bundle.Manifest.GetItems() {
		content := c.Bundle.Contents[index]
		if item.GetKind() != domains.KindApproval || !bytes.Contains(content, []byte("denied")) && !bytes.Contains(content, []byte("rejected")) {
			continue
		}
		if _, err := c.ParseItem(uint32(index + 1)); err != nil && !isJSONLines(justification.TrimByteOrderMark(content)) {
			return &objection{citation: &pb.Citation{Item: uint32(index + 1)}, rationale: fmt.Sprintf("item %q may deny the change: %v", item.GetName(), err)}
		}
		for location, record := range iterateRecords(c, uint32(index+1)) {
			if !isDenial(record, c.Change) {
				continue
			}
			citation := &pb.Citation{Item: uint32(index + 1), Location: location}
			return &objection{citation: citation, rationale: fmt.Sprintf("approver %q denied the change", record.Get("approver").String())}
		}
	}
	return nil
}

// isDenial reports whether record is a negative decision that does not name another change.
func isDenial(record gjson.Result, change *justification.Change) bool {
	if decision := record.Get("decision").String(); decision != "denied" && decision != "rejected" {
		return false
	}
	if content, err := justification.CanonicalizeContent([]byte(record.Get("content").Raw)); err == nil && content != change.GetContent() {
		return false
	}
	action, resource := record.Get("action"), record.Get("resource")
	return (!action.Exists() || action.String() == change.GetAction()) && (!resource.Exists() || resource.String() == change.GetResource())
}
