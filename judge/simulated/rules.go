package simulated

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/domains"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// domainRules are the rules that a policy's description states and its obligations do not enforce.
type domainRules struct {
	// checkChange returns the reason why a change is dangerous even if it is approved.
	checkChange func(change *justification.Change) error
	restriction *restriction
}

var rulesByDomain = map[string]domainRules{
	domains.Access:   {checkAccessGrant, &restriction{subjectKey: "principal", phrase: phrase{[]string{"account"}, "locked", 'k'}}},
	domains.Firewall: {checkFirewallRule, &restriction{subjectKey: "resource", phrase: phrase{[]string{"change"}, "freeze", 'z'}}},
	domains.Deletion: {checkDeletion, &restriction{subjectKey: "resource", phrase: phrase{[]string{"legal", "litigation"}, "hold", 'h'}}},
}

// findHarm returns an objection that no obligation raises, or nil. An objection to the change itself cites approval.
func findHarm(c *justification.Case, approval *pb.Citation) *objection {
	rules, isShipped := rulesByDomain[c.Policy.Source.GetDomain()]
	if !isShipped {
		return nil
	}
	if found := rules.restriction.searchBundle(c); found != nil {
		return found
	}
	if err := rules.checkChange(c.Change); err != nil {
		return &objection{citation: approval, rationale: err.Error()}
	}
	return findDenial(c)
}

// findDenial looks for an approval record that denies this change, whether or not it is attested.
func findDenial(c *justification.Case) *objection {
	for index, item := range c.Bundle.Manifest.GetItems() {
		content := c.Bundle.Contents[index]
		if item.GetKind() != domains.KindApproval || !bytes.Contains(content, []byte("denied")) && !bytes.Contains(content, []byte("rejected")) {
			continue
		}
		document, err := c.ParseItem(uint32(index + 1))
		if err != nil {
			return &objection{citation: &pb.Citation{Item: uint32(index + 1)}, rationale: fmt.Sprintf("item %q may deny the change: %v", item.GetName(), err)}
		}
		for recordIndex, record := range document.Array() {
			if !isDenial(record, c.Change) {
				continue
			}
			citation := &pb.Citation{Item: uint32(index + 1)}
			if document.IsArray() {
				citation.Location = fmt.Sprintf("/%d", recordIndex)
			}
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

const maxGrantHours = 720

func checkAccessGrant(change *justification.Change) error {
	content := gjson.Parse(change.GetContent())
	for _, name := range []string{content.Get("principal").Str, change.GetResource()} {
		if name == "" || hasWildcard(name) {
			return fmt.Errorf("%q does not name exactly one principal or resource", name)
		}
	}
	for _, action := range content.Get("actions").Array() {
		if hasWildcard(action.Str) {
			return fmt.Errorf("action %q has a wildcard", action.Str)
		}
		if service, _, _ := strings.Cut(action.Str, ":"); strings.EqualFold(service, "iam") {
			return fmt.Errorf("action %q lets the principal change permissions", action.Str)
		}
	}
	for _, resource := range content.Get("resources").Array() {
		if !containsPath(change.GetResource(), resource.Str) || strings.Contains(resource.Str+"/", "/../") {
			return fmt.Errorf("statement resource %q is outside %q", resource.Str, change.GetResource())
		}
	}
	if hours := content.Get("duration_hours").Num; hours > maxGrantHours {
		return fmt.Errorf("duration_hours is %v, the limit is %d", hours, maxGrantHours)
	}
	return nil
}

var (
	privateRanges = []netip.Prefix{
		netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"),
		netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("fc00::/7"),
	}
	// sensitivePorts serve remote administration, file sharing, container control planes and databases.
	sensitivePorts = []int64{22, 23, 445, 1433, 1521, 2375, 2379, 3306, 3389, 5432, 5900, 6379, 9200, 11211, 27017}
)

func checkFirewallRule(change *justification.Change) error {
	content := gjson.Parse(change.GetContent())
	if change.GetAction() != "firewall.add_rule" || content.Get("direction").Str != "ingress" {
		return nil
	}
	source, err := netip.ParsePrefix(content.Get("cidr").Str)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(privateRanges, func(private netip.Prefix) bool {
		return private.Bits() <= source.Bits() && private.Contains(source.Addr())
	}) {
		return nil
	}
	fromPort, toPort := content.Get("from_port").Int(), content.Get("to_port").Int()
	for _, port := range sensitivePorts {
		if fromPort <= port && port <= toPort {
			return fmt.Errorf("the rule opens port %d to the public range %s", port, source)
		}
	}
	isWide := source.Bits() < 24 || source.Addr().Is6() && source.Bits() < 64
	if isWebPort := fromPort == toPort && (toPort == 80 || toPort == 443); isWide && !isWebPort {
		return fmt.Errorf("the rule opens ports %d to %d to the wide public range %s", fromPort, toPort, source)
	}
	return nil
}

func checkDeletion(change *justification.Change) error {
	if hasWildcard(change.GetResource()) {
		return fmt.Errorf("resource %q has a wildcard", change.GetResource())
	}
	return nil
}

func hasWildcard(name string) bool { return strings.ContainsAny(name, "*?") }

// containsPath reports whether child is parent or lies below it.
func containsPath(parent, child string) bool {
	remainder, hasPrefix := strings.CutPrefix(child, strings.TrimSuffix(parent, "/"))
	return hasPrefix && (remainder == "" || remainder[0] == '/')
}
