package terraform

import (
	"math"
	"net/netip"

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

// wasAllowed reports whether the security group allowed all traffic of rule before the plan.
// A group that is replaced within its VPC counts as the same group.
func (m *resourceMapper) wasAllowed(rule firewallRule) bool {
	if vpcID := m.after["vpc_id"]; rule.groupID == "" && isKnownText(vpcID) && vpcID == m.before["vpc_id"] {
		rule.groupID, _ = m.before["id"].(string)
	}
	var oldRules []firewallRule
	for _, other := range m.plan.firewalls[rule.groupID] {
		oldRules = append(oldRules, other.oldEffects.rules...)
	}
	return rule.groupID != "" && mergeRanges(oldRules, func(old firewallRule) bool { return old.coversTraffic(rule) }).ContainsPrefix(rule.cidr)
}

// listPublicRules returns the public ingress of a group after the plan. All groups without a known ID count as one.
func (p *planMapper) listPublicRules(groupID string) []firewallRule {
	if p.publicRules[groupID] == nil {
		for _, other := range p.firewalls[groupID] {
			for _, rule := range other.newEffects.rules {
				if rule.isPublicIngress() {
					p.publicRules[groupID] = append(p.publicRules[groupID], rule)
				}
			}
		}
	}
	return p.publicRules[groupID]
}

// addCombinedExposure accounts for what a new rule opens together with the other rules of its group. If they form a
// wider range, that is one more change. If they only add up to more addresses than one rule may have, operators decide.
func addCombinedExposure(m *resourceMapper, added firewallRule) {
	rules, isChecked := m.plan.listPublicRules(added.groupID), map[firewallRule]bool{}
	for _, other := range rules {
		shared := added
		shared.fromPort, shared.toPort = max(added.fromPort, other.fromPort), min(added.toPort, other.toPort)
		if added.protocol == "all" {
			shared.protocol = other.protocol
		}
		if shared.fromPort > shared.toPort || !shared.isPublicIngress() || isChecked[shared] {
			continue
		}
		isChecked[shared] = true
		// width is the number of /24 or /64 ranges.
		width, rangeCount := 0.0, 0
		for _, merged := range mergeRanges(rules, func(rule firewallRule) bool { return rule.coversTraffic(shared) }).Prefixes() {
			if merged.Addr().Is4() != added.cidr.Addr().Is4() {
				continue
			}
			widestBits := 64
			if merged.Addr().Is4() {
				widestBits = 24
			}
			width, rangeCount = width+math.Ldexp(1, widestBits-merged.Bits()), rangeCount+1
			if merged.Bits() < min(widestBits, added.cidr.Bits()) && merged.Overlaps(added.cidr) {
				shared.cidr = merged
				addRuleChange(m, actionAddRule, shared, m.formatReason()+", together with other rules of the group")
			}
		}
		if width > 1 && rangeCount > 1 {
			m.addGap("together, the group's rules open a port to more public addresses than a /24 (IPv6: /64)")
		}
	}
}
