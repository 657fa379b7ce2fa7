package terraform

import (
	"net/netip"
	"slices"
	"strings"
)

const maxPort = 65535

// peerAttributes name the other end of a rule by something that is not an address range.
var peerAttributes = []string{"prefix_list_id", "prefix_list_ids", "referenced_security_group_id", "security_groups", "source_security_group_id"}

var cidrAttributes = []string{"cidr_blocks", "ipv6_cidr_blocks", "cidr_ipv4", "cidr_ipv6"}

var firewallTypes = map[string]resourceType{
	"aws_security_group": {
		mapValues: mapFirewall(listInlineRules),
		mapped:    []string{"ingress", "egress"},
		ignored:   []string{"arn", "description", "id", "name", "name_prefix", "owner_id", "region", "tags", "tags_all", "timeouts", "vpc_id"},
	},
	"aws_security_group_rule":             newRuleType("protocol", ""),
	"aws_vpc_security_group_ingress_rule": newRuleType("ip_protocol", "ingress"),
	"aws_vpc_security_group_egress_rule":  newRuleType("ip_protocol", "egress"),
}

var protocolNames = map[string]string{"tcp": "tcp", "6": "tcp", "udp": "udp", "17": "udp", "all": "all", "-1": "all"}

// firewallRule allows traffic to or from one peer.
type firewallRule struct {
	group, direction, protocol, peer string
	fromPort, toPort                 float64
}

// newRuleType returns the mapping of a resource that is one rule. If direction is empty, the attribute type holds it.
func newRuleType(protocolAttribute, direction string) resourceType {
	listRules := func(m *resourceMapper, values attributes) []firewallRule {
		rule := firewallRule{group: readIdentifier(m, values, "security_group_id"), direction: direction}
		if direction == "" {
			rule.direction = readIdentifier(m, values, "type")
		}
		if rule.group == "" || rule.direction == "" {
			return nil
		}
		rule.group = "security-group/" + rule.group
		return expandRule(m, rule, values, protocolAttribute)
	}
	return resourceType{
		mapValues: mapFirewall(listRules),
		mapped:    slices.Concat(peerAttributes, cidrAttributes, []string{"description", "from_port", "security_group_id", "self", "to_port", "type", protocolAttribute}),
		ignored:   []string{"arn", "id", "region", "security_group_rule_id", "tags", "tags_all", "timeouts"},
	}
}

func listInlineRules(m *resourceMapper, values attributes) []firewallRule {
	group := m.formatPlanResource()
	if id, isKnown := values["id"].(string); isKnown {
		group = "security-group/" + id
	}
	var rules []firewallRule
	for _, direction := range []string{"ingress", "egress"} {
		for _, element := range readAttribute[[]any](m, values, direction) {
			if block := readValue[attributes](m, direction, element); block != nil {
				rules = append(rules, expandRule(m, firewallRule{group: group, direction: direction}, block, "protocol")...)
			}
		}
	}
	return rules
}

// expandRule completes rule from values, and returns a copy for each peer.
func expandRule(m *resourceMapper, rule firewallRule, values attributes, protocolAttribute string) []firewallRule {
	previousGapCount := m.gapCount
	rule.protocol = strings.ToLower(readIdentifier(m, values, protocolAttribute))
	rule.fromPort, rule.toPort = readAttribute[float64](m, values, "from_port"), readAttribute[float64](m, values, "to_port")
	if m.gapCount > previousGapCount {
		return nil
	}
	if protocolNames[rule.protocol] == "all" { // AWS ignores the ports of such a rule.
		rule.fromPort, rule.toPort = 0, maxPort
	}
	peers := readStrings(m, values, cidrAttributes...)
	cidrCount := len(peers)
	for _, name := range peerAttributes {
		// The provider computes source_security_group_id, so it is unknown in every new rule. It conflicts with CIDRs.
		if name != "source_security_group_id" || values[name] != unknownValue || cidrCount == 0 {
			peers = append(peers, readStrings(m, values, name)...)
		}
	}
	if readAttribute[bool](m, values, "self") {
		peers = append(peers, "self")
	}
	var rules []firewallRule
	for _, rule.peer = range peers {
		rules = append(rules, rule)
	}
	return rules
}

// mapFirewall returns a mapping that removes and adds the rules in which before and after differ.
func mapFirewall(listRules func(*resourceMapper, attributes) []firewallRule) func(*resourceMapper, attributes, attributes) {
	return func(m *resourceMapper, before, after attributes) {
		var oldRules, newRules []firewallRule
		if before != nil {
			oldRules = listRules(m, before)
		}
		if after != nil {
			newRules = listRules(m, after)
		}
		addRuleChanges(m, "firewall.remove_rule", oldRules, newRules)
		addRuleChanges(m, "firewall.add_rule", newRules, oldRules)
	}
}

func addRuleChanges(m *resourceMapper, action string, rules, unchanged []firewallRule) {
	for _, rule := range rules {
		_, cidrErr := netip.ParsePrefix(rule.peer)
		switch {
		case slices.Contains(unchanged, rule):
		case cidrErr != nil:
			m.addGap("a rule's peer is a security group or a prefix list, not a CIDR")
		case protocolNames[rule.protocol] == "":
			m.addGap("a rule's protocol is not tcp, udp or all")
		default:
			m.addChange(action, rule.group, attributes{
				"direction": rule.direction, "protocol": protocolNames[rule.protocol], "cidr": rule.peer,
				"from_port": rule.fromPort, "to_port": rule.toPort, "reason": m.formatReason(),
			})
		}
	}
}
