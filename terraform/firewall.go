package terraform

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

const (
	maxPort          = 65535
	actionAddRule    = "firewall.add_rule"
	actionRemoveRule = "firewall.remove_rule"
)

var directions = []string{"ingress", "egress"}

// metadataAttributes do not affect which traffic is allowed.
var metadataAttributes = []string{"description", "tags", "tags_all"}

// peerAttributes name the other end of a rule by something that is not an address range.
var peerAttributes = []string{"prefix_list_id", "prefix_list_ids", "referenced_security_group_id", "security_groups", "source_security_group_id"}

var cidrAttributes = []string{"cidr_blocks", "ipv6_cidr_blocks", "cidr_ipv4", "cidr_ipv6"}

var firewallTypes = map[string]resourceType{
	"aws_security_group": {
		readEffects: readInlineRules,
		addChanges:  addFirewallChanges,
		mapped:      slices.Concat(directions, metadataAttributes),
		fixed:       []string{"arn", "id", "name", "name_prefix", "owner_id", "region", "timeouts", "vpc_id"},
	},
	"aws_default_security_group": {readEffects: readInlineRules, addChanges: func(m *resourceMapper) {
		m.addGap("the plan does not show all rules that a default security group loses or keeps")
		addFirewallChanges(m)
	}},
	"aws_security_group_rule":             newRuleType("protocol", ""),
	"aws_vpc_security_group_ingress_rule": newRuleType("ip_protocol", "ingress"),
	"aws_vpc_security_group_egress_rule":  newRuleType("ip_protocol", "egress"),
}

var protocolNames = map[string]string{"tcp": "tcp", "6": "tcp", "udp": "udp", "17": "udp", "all": "all", "-1": "all"}

// otherProtocol matches the names and numbers that are known to differ from those of protocolNames.
var otherProtocol = compileLazily(`^(icmp|icmpv6|1?[0-9]{1,2}|2[0-4][0-9]|25[0-5])$`)

// firewallRule allows traffic to or from one peer.
type firewallRule struct {
	// groupID is empty if it is not known.
	groupID, direction, protocol string
	fromPort, toPort             float64
	// Either cidr is valid, or peer names a group or a prefix list.
	cidr netip.Prefix
	peer string
	// hasInvalidCIDR is set if peer is the value of one of cidrAttributes.
	hasInvalidCIDR bool
}

// newRuleType returns the mapping of a resource that is one rule. If direction is empty, the attribute type holds it.
func newRuleType(protocolAttribute, direction string) resourceType {
	return resourceType{
		readEffects: func(m *resourceMapper, values attributes) effects {
			rule := firewallRule{groupID: readIdentifier(m, values, "security_group_id"), direction: direction}
			if direction == "" {
				rule.direction = readIdentifier(m, values, "type")
			}
			return effects{rules: expandRule(m, rule, values, protocolAttribute)}
		},
		addChanges: addFirewallChanges,
		mapped:     slices.Concat(peerAttributes, cidrAttributes, metadataAttributes, []string{"from_port", "security_group_id", "self", "to_port", "type", protocolAttribute}),
		fixed:      []string{"arn", "id", "region", "security_group_rule_id", "timeouts"},
	}
}

func readInlineRules(m *resourceMapper, values attributes) (result effects) {
	groupID, _ := values["id"].(string)
	for _, direction := range directions {
		if values[direction] == unknownValue && !m.isUpdate && !m.plan.mayConfigure(m.resource, direction) {
			continue
		}
		for _, element := range readAttribute[[]any](m, values, direction) {
			if block := readValue[attributes](m, direction, element); block != nil {
				result.rules = append(result.rules, expandRule(m, firewallRule{groupID: groupID, direction: direction}, block, "protocol")...)
			}
		}
	}
	return result
}

// readTraffic sets the protocol and the ports, and reports whether they are known.
func (r *firewallRule) readTraffic(m *resourceMapper, values attributes, protocolAttribute string) bool {
	protocol := strings.ToLower(readIdentifier(m, values, protocolAttribute))
	if number, err := strconv.Atoi(protocol); err == nil {
		protocol = strconv.Itoa(number)
	}
	r.protocol, r.fromPort, r.toPort = cmp.Or(protocolNames[protocol], protocol), 0, maxPort
	if r.protocol == "all" { // AWS ignores the ports of such a rule.
		return true
	}
	var ports []float64
	for _, name := range []string{"from_port", "to_port"} {
		if port := readAttribute[float64](m, values, name); values[name] == port {
			ports = append(ports, port)
		} else if values[name] == nil {
			ports = append(ports, -1)
		}
	}
	if len(ports) == 2 && (protocolNames[r.protocol] == "" || slices.Min(ports) >= 0) { // -1 stands for all ports.
		r.fromPort, r.toPort = ports[0], ports[1]
	}
	return len(ports) == 2 && protocol != ""
}

// expandRule completes rule from values, and returns a copy for each peer.
func expandRule(m *resourceMapper, rule firewallRule, values attributes, protocolAttribute string) []firewallRule {
	if !rule.readTraffic(m, values, protocolAttribute) || rule.direction == "" {
		return nil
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
	rules := slices.Repeat([]firewallRule{rule}, len(peers))
	for index, peer := range peers {
		if cidr, err := netip.ParsePrefix(peer); err == nil {
			rules[index].cidr = cidr.Masked()
		} else {
			rules[index].peer, rules[index].hasInvalidCIDR = peer, index < cidrCount
		}
	}
	return rules
}

// addFirewallChanges removes and adds the rules that differ, and in a replacement all rules.
func addFirewallChanges(m *resourceMapper) {
	if !m.isUpdate && !isEmpty(m.before["revoke_rules_on_delete"]) {
		m.addGap("attribute revoke_rules_on_delete also removes the rules of other groups that refer to this one")
	}
	for _, rule := range m.newEffects.rules { // The provider or AWS can read such a text as a rule that the policy refuses.
		if !slices.Contains(m.oldEffects.rules, rule) && (rule.hasInvalidCIDR || protocolNames[rule.protocol] == "" && !otherProtocol().MatchString(rule.protocol)) {
			m.err = cmp.Or(m.err, errors.New("a new rule has an invalid CIDR or protocol; expected a form such as 10.0.0.0/8, and tcp, udp, icmp, icmpv6, all or a number from -1 to 255"))
		}
	}
	for _, rule := range listChangedRules(m, m.oldEffects.rules, m.newEffects.rules) {
		addRuleChange(m, actionRemoveRule, rule, m.formatReason(), false)
	}
	for _, rule := range listChangedRules(m, m.newEffects.rules, m.oldEffects.rules) {
		addRuleChange(m, actionAddRule, rule, m.formatReason(), false)
		if rule.isPublicIngress() && !m.wasAllowed(rule) {
			addCombinedExposure(m, rule)
		}
	}
	if m.isUpdate && len(m.changes) == 0 {
		m.checkFreezeTransition()
	}
	if len(m.gaps) == 0 && (m.isUpdate && len(m.changes) == 0 || m.changesMetadata()) {
		groupID, isRule := m.after["security_group_id"].(string)
		if !isRule {
			groupID, _ = m.after["id"].(string)
		}
		m.addChange("firewall.update_metadata", formatGroup(m, groupID), attributes{"reason": m.formatReason()}, changeTraits{})
	}
}

// changesMetadata reports whether an update or a replacement changes a tag or a description, also that of an inline rule which it keeps.
func (m *resourceMapper) changesMetadata() bool {
	if m.before == nil || m.after == nil {
		return false
	}
	oldDescriptions, newDescriptions := m.indexRuleDescriptions(m.before), m.indexRuleDescriptions(m.after)
	for rule, descriptions := range newDescriptions {
		if previous, isKept := oldDescriptions[rule]; isKept && !maps.Equal(descriptions, previous) {
			return true
		}
	}
	return slices.ContainsFunc(metadataAttributes, func(name string) bool { return !matchesValue(m.after[name], m.before[name], acceptAny) })
}

// indexRuleDescriptions returns the set of descriptions of each inline rule in values. The keys have no groupID.
// A block has one rule for each peer, so a rule can stay while its block changes.
func (m *resourceMapper) indexRuleDescriptions(values attributes) map[firewallRule]map[string]bool {
	descriptions := map[firewallRule]map[string]bool{}
	for _, direction := range directions {
		for _, block := range listChangedBlocks(attributes{direction: values[direction]}, nil) {
			description, _ := formatScalar(block["description"])
			for _, rule := range expandRule(m, firewallRule{direction: direction}, block, "protocol") {
				if descriptions[rule] == nil {
					descriptions[rule] = map[string]bool{}
				}
				descriptions[rule][description] = true
			}
		}
	}
	return descriptions
}

// listChangedBlocks returns the inline rules of values that otherSide lacks.
func listChangedBlocks(values, otherSide attributes) (blocks []attributes) {
	for _, direction := range directions {
		for _, element := range listElements(values[direction]) {
			block, isBlock := element.(attributes)
			if isBlock && !slices.ContainsFunc(listElements(otherSide[direction]), func(other any) bool { return reflect.DeepEqual(other, element) }) {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// listRuleDescriptions returns, as values with only that attribute, the description of each inline rule that the change adds, removes or alters.
func (m *resourceMapper) listRuleDescriptions() (descriptions []attributes) {
	before, after := m.before, m.after
	if !m.isUpdate { // A replacement removes and adds every rule.
		before, after = nil, nil
	}
	for _, block := range slices.Concat(listChangedBlocks(m.before, after), listChangedBlocks(m.after, before)) {
		descriptions = append(descriptions, attributes{"description": block["description"]})
	}
	return descriptions
}

// listChangedRules returns those of rules that the firewall domain can express and that an update does not keep.
func listChangedRules(m *resourceMapper, rules, otherSide []firewallRule) (changed []firewallRule) {
	for _, rule := range rules {
		switch {
		case m.isUpdate && slices.Contains(otherSide, rule):
		case !rule.cidr.IsValid():
			m.addGap("a rule's peer is a security group or a prefix list, not a CIDR")
		case protocolNames[rule.protocol] == "":
			m.addGap("a rule's protocol is not tcp, udp or all")
		default:
			changed = append(changed, rule)
		}
	}
	return changed
}

func addRuleChange(m *resourceMapper, action string, rule firewallRule, reason string, hasSensitiveOrigin bool) {
	m.addChange(action, formatGroup(m, rule.groupID), attributes{
		"direction": rule.direction, "protocol": rule.protocol, "cidr": rule.cidr,
		"from_port": rule.fromPort, "to_port": rule.toPort, "reason": reason,
	}, changeTraits{
		isNarrowing: action == actionAddRule && m.wasAllowed(rule), isSensitive: hasSensitiveOrigin || m.plan.sensitiveRules[rule],
		needsVPC: action == actionAddRule && m.after["vpc_id"] == unknownValue && m.wasAllowedInGroup(rule, m.getOldID()),
	})
}

func formatGroup(m *resourceMapper, groupID string) string {
	if groupID == "" {
		return m.formatPlanResource()
	}
	return "security-group/" + groupID
}

func (m *resourceMapper) isSecurityGroup() bool {
	return strings.HasSuffix(m.resource.Type, "_security_group")
}
