package workload

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FabricateEvidence returns attested items that satisfy each obligation of the shipped policy that depends on evidence,
// whether or not change is harmful. The bundle is empty if no policy names the action.
// plan holds the changes that are applied together with change, whose rules a rule set includes.
func (g *Generator) FabricateEvidence(change *pb.Change, plan ...*pb.Change) (*bundle.Bundle, error) {
	resource := gjson.AppendJSONString(nil, change.GetResource())
	description := fmt.Sprintf(`"action":"%s","resource":%s,"content":%s`, change.GetAction(), resource, change.GetContent())
	attestRecord := func(kind, record string) bundle.Item {
		return g.attestContent(kind, change.GetResource(), g.config.NowMs, pretty.Pretty([]byte(record)))
	}
	items := []bundle.Item{attestRecord(domains.KindApproval, `{"approver":"user/simulated-owner","approver_identities":[],"role":"owner","decision":"approved",`+description+`}`)}
	switch family, _, _ := strings.Cut(change.GetAction(), "."); family {
	case "access":
		items = append(items, attestRecord(domains.KindIdentity, fmt.Sprintf(`{"principal":%s,"status":"active","mfa":true}`, gjson.Get(change.GetContent(), "principal").Raw)))
		if g.requiresKind(change, domains.KindRole) {
			items = append(items, attestRecord(domains.KindRole, fmt.Sprintf(`{"role":%s,"permissions":["storage:GetObject"]}`, gjson.Get(change.GetContent(), "role").Raw)))
		}
	case "firewall":
		items = append(items, attestRecord(domains.KindReachability, `{"result":"pass",`+description+`}`))
		if g.requiresKind(change, domains.KindRuleSet) {
			items = append(items, attestRecord(domains.KindRuleSet, fmt.Sprintf(`{"resource":%s,"rules":[%s]}`, resource, strings.Join(g.listPublicRules(change, plan), ","))))
		}
	case "data":
		items = append(items,
			attestRecord(domains.KindBackup, fmt.Sprintf(`{"resource":%s,"status":"verified","snapshot_at":%q,`+
				`"location":"vault/simulated","source_store":"simulated","backup_store":"vault"}`, resource, g.formatTime(0))),
			attestRecord(domains.KindHoldStatus, formatHoldStatus(change)))
	default:
		return bundle.New(nil)
	}
	return bundle.New(append(items, g.attestContent(domains.KindPolicyHash, "", g.config.NowMs, pretty.Pretty([]byte(g.formatPolicyItem())))))
}

// requiresKind reports whether a policy matches change and has an obligation that applies to it and needs an item of kind.
func (g *Generator) requiresKind(change *pb.Change, kind string) bool {
	parsed, err := justification.ParseChange(change)
	return err == nil && slices.ContainsFunc(g.policies, func(policy *justification.Policy) bool {
		return policy.Matches(parsed) && slices.ContainsFunc(policy.Source.GetObligations(), func(obligation *pb.Obligation) bool {
			return obligation.GetItemKind() == kind && policy.IsApplicable(obligation, parsed)
		})
	})
}

// listPublicRules returns the public rules that change and plan add to the firewall of change. Their order does not depend on change.
func (g *Generator) listPublicRules(change *pb.Change, plan []*pb.Change) (rules []string) {
	for _, other := range slices.Concat(plan, []*pb.Change{change}) {
		if other.GetResource() == change.GetResource() && g.requiresKind(other, domains.KindRuleSet) {
			rules = append(rules, gjson.Get(other.GetContent(), "{direction,protocol,cidr,from_port,to_port}").Raw)
		}
	}
	slices.Sort(rules)
	return slices.Compact(rules)
}
