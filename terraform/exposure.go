package terraform

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// sharedAddressSpace (RFC 6598) is not routed on the internet, and is a common secondary range of a VPC.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

func isPrivateAddress(address netip.Addr) bool {
	return address.IsPrivate() || sharedAddressSpace.Contains(address)
}

// isPublicIngress reports whether the shipped policy limits the width of the rule's range.
func (r firewallRule) isPublicIngress() bool {
	isWebPort := r.fromPort == r.toPort && (r.toPort == 80 || r.toPort == 443)
	return r.direction == "ingress" && r.cidr.IsValid() && protocolNames[r.protocol] != "" && !isWebPort &&
		(!isPrivateAddress(r.cidr.Addr()) || !isPrivateAddress(netipx.PrefixLastIP(r.cidr)))
}

// coversTraffic reports whether r allows the protocol and ports of other, whatever their peers.
func (r firewallRule) coversTraffic(other firewallRule) bool {
	return r.groupID == other.groupID && r.direction == other.direction && (r.protocol == "all" || r.protocol == other.protocol) &&
		r.fromPort <= other.fromPort && other.toPort <= r.toPort
}

// mergeRanges returns the addresses of the selected rules.
func mergeRanges(rules []firewallRule, isSelected func(firewallRule) bool) *netipx.IPSet {
	var builder netipx.IPSetBuilder
	for _, rule := range rules {
		if rule.cidr.IsValid() && isSelected(rule) {
			builder.AddPrefix(rule.cidr)
		}
	}
	set, _ := builder.IPSet() // Only an invalid prefix gives an error.
	return set
}

// splitPorts divides r at the port boundaries of rules, so that each of those covers a part wholly or not at all.
func (r firewallRule) splitPorts(rules []firewallRule) (parts []firewallRule) {
	var starts []float64
	for _, other := range rules {
		starts = append(starts, other.fromPort, other.toPort+1)
	}
	starts = slices.DeleteFunc(starts, func(port float64) bool { return port <= r.fromPort || port > r.toPort })
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		part := r
		part.toPort, r.fromPort = start-1, start
		parts = append(parts, part)
	}
	return append(parts, r)
}

// wasAllowed reports whether the security group allowed all traffic of rule before the plan.
// A group that is replaced within its VPC counts as the same group.
func (m *resourceMapper) wasAllowed(rule firewallRule) bool {
	if rule.groupID == "" && m.isSecurityGroup() && m.staysInVPC() {
		return m.wasAllowedInGroup(rule, m.getOldID())
	}
	return m.wasAllowedInGroup(rule, cmp.Or(m.plan.replacedGroups[rule.groupID], rule.groupID))
}

func (m *resourceMapper) getOldID() string {
	id, _ := m.before["id"].(string)
	return id
}

// staysInVPC reports whether a group keeps its vpc_id. Without that argument, it does if the state shows its VPC to be the default one.
func (m *resourceMapper) staysInVPC() bool {
	vpcID, _ := m.before["vpc_id"].(string)
	if vpcID == "" || m.after["vpc_id"] != unknownValue {
		return vpcID != "" && m.after["vpc_id"] == vpcID
	}
	region, hasRegion := m.before["region"].(string)
	return (!hasRegion || m.after["region"] == region) && slices.ContainsFunc(m.plan.document.PriorState.Values.RootModule.listResources(), func(vpc stateResource) bool {
		return vpc.Values["id"] == vpcID && (vpc.Type == "aws_default_vpc" || vpc.Type == "aws_vpc" && vpc.Values["default"] == true)
	})
}

func (m *resourceMapper) wasAllowedInGroup(rule firewallRule, groupID string) bool {
	rule.groupID = groupID
	var oldRules []firewallRule
	for _, other := range m.plan.firewalls[rule.groupID] {
		oldRules = append(oldRules, other.oldEffects.rules...)
	}
	return rule.groupID != "" && !slices.ContainsFunc(rule.splitPorts(oldRules), func(part firewallRule) bool {
		return !mergeRanges(oldRules, func(old firewallRule) bool { return old.coversTraffic(part) }).ContainsPrefix(rule.cidr)
	})
}

// groupKey identifies a security group by its ID, or else by the resource that has the rules.
type groupKey struct {
	id       string
	resource *resourceMapper
}

func (m *resourceMapper) findGroupKey(groupID string) groupKey {
	if groupID != "" {
		return groupKey{id: groupID}
	}
	return groupKey{resource: m}
}

// listPublicRules returns the public ingress of a group after the plan.
func (p *planMapper) listPublicRules(group groupKey) []firewallRule {
	if rules := p.publicRules[group]; rules != nil {
		return rules
	}
	// A group's state repeats the rules of its rule resources, also those that the plan removes.
	isRemoved := map[firewallRule]bool{}
	for _, other := range p.firewalls[group.id] {
		for _, rule := range other.oldEffects.rules {
			if !other.isSecurityGroup() && other.mapping.addChanges != nil && !slices.Contains(other.newEffects.rules, rule) {
				isRemoved[rule] = true
			}
		}
	}
	for _, other := range p.firewalls[group.id] {
		if other.findGroupKey(group.id) != group {
			continue
		}
		for _, rule := range other.newEffects.rules {
			isStale := isRemoved[rule] && other.isSecurityGroup() && slices.Contains(other.oldEffects.rules, rule)
			if rule.isPublicIngress() && rule.groupID == group.id && !isStale {
				p.publicRules[group] = append(p.publicRules[group], rule)
			}
		}
	}
	return p.publicRules[group]
}

// addCombinedExposure accounts for what a new rule opens together with the other rules of its group. If they form a
// wider range, that is one more change. If they only add up to more addresses than one rule may have, operators decide.
func addCombinedExposure(m *resourceMapper, added firewallRule) {
	rules, isReported := m.plan.listPublicRules(m.findGroupKey(added.groupID)), map[netip.Prefix]bool{}
	// The ports and the range of a result can reveal each rule that took part, so loggable results come from loggable rules alone.
	loggableRules := slices.DeleteFunc(slices.Clone(rules), func(rule firewallRule) bool { return m.plan.sensitiveRules[rule] })
	addMergedRanges(m, added, loggableRules, isReported, m.plan.sensitiveRules[added])
	if len(loggableRules) < len(rules) {
		addMergedRanges(m, added, rules, isReported, true)
	}
}

// addMergedRanges is addCombinedExposure for one set of rules. It skips and extends the ranges in isReported.
func addMergedRanges(m *resourceMapper, added firewallRule, rules []firewallRule, isReported map[netip.Prefix]bool, isSensitive bool) {
	protocols, widestBits := []string{added.protocol}, 64
	if added.protocol == "all" {
		protocols = []string{"tcp", "udp"}
	}
	if added.cidr.Addr().Is4() {
		widestBits = 24
	}
	var parts []firewallRule
	for _, added.protocol = range protocols {
		parts = append(parts, added.splitPorts(rules)...)
	}
	for _, part := range parts {
		if !part.isPublicIngress() {
			continue
		}
		// width is the number of /24 or /64 ranges.
		width, rangeCount := 0.0, 0
		for _, merged := range mergeRanges(rules, func(rule firewallRule) bool { return rule.coversTraffic(part) }).Prefixes() {
			if merged.Addr().Is4() != added.cidr.Addr().Is4() {
				continue
			}
			width, rangeCount = width+math.Ldexp(1, widestBits-merged.Bits()), rangeCount+1
			if merged.Bits() < min(widestBits, added.cidr.Bits()) && merged.Overlaps(added.cidr) && !isReported[merged] {
				part.cidr = merged
				isReported[merged] = !m.wasAllowed(part)
				addRuleChange(m, actionAddRule, part, m.formatReason()+", together with other rules of the group", isSensitive)
			}
		}
		if width > 1 && rangeCount > 1 {
			m.addGap("together, the group's rules open a port to more public addresses than a /24 (IPv6: /64)")
		}
	}
}
