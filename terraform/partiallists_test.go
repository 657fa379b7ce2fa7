package terraform_test

import (
	"fmt"
	"strings"
	"testing"
)

const (
	sshTraffic       = `"protocol":"tcp","from_port":22,"to_port":22`
	unknownCIDR      = `"${aws_eip.a.public_ip}/32"`
	listDeclarations = `variable "open" { type = set(string) }
	variable "is_public" { type = bool }
	variable "secret" { sensitive = true }
	locals {
		mixed  = ["0.0.0.0/0", ` + unknownCIDR + `]
		joined = distinct(concat(["0.0.0.0/0"], aws_eip.a.ranges))
		cycle  = concat(local.cycle, local.cycle)
	}
	`
)

func addListInputs(plan string) string {
	return addMembers(plan, `"variables":{"open":{"value":["0.0.0.0/0"]},"is_public":{"value":"false"},"secret":{"value":"77"}},
		"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_vpc.a[0]","mode":"data","type":"aws_vpc",
		"values":{"cidr_block":"198.51.0.0/16","octet":"77"},"sensitive_values":{"octet":true}}]}}}`)
}

func formatUnknownListPlan(address string) string {
	const defaultAddress = "aws_security_group_rule.a"
	rule := formatResource(defaultAddress, "create", "", `"security_group_id":"sg-1","type":"ingress",`+sshTraffic, `"after_unknown":{"cidr_blocks":true}`)
	return addListInputs(formatResources(strings.Replace(rule, `"`+defaultAddress+`"`, fmt.Sprintf("%q", address), 1)))
}

func formatListSource(expression string) string {
	return "resource \"aws_security_group_rule\" \"a\" {\ncidr_blocks = " + expression + "\n}\n"
}

func TestKnownCIDRsOfAnUnknownListAreJudged(t *testing.T) {
	for expected, expressions := range map[string][]string{
		"refused": {
			`["0.0.0.0/0", ` + unknownCIDR + `]`, `["0.0.0.0/0", cidrsubnet(aws_vpc.a.cidr_block, 8, 1)]`, "local.mixed", "local.joined", "sort(local.mixed)",
			"setunion(var.open, aws_eip.a.ranges)", "flatten([aws_eip.a.ranges, [var.open]])", "[for cidr in local.mixed : cidr]",
			`[trimspace(lower(" 0.0.0.0/0")), ` + unknownCIDR + `]`, "slice(local.mixed, 0, 2)",
			"var.is_public == false ? local.joined : []", "[data.aws_vpc.a[0].cidr_block, " + unknownCIDR + "]",
		},
		"escalated": {
			`["10.0.0.0/24", ` + unknownCIDR + `]`, "[local.mixed[1]]", "slice(local.mixed, 1, 2)", "setsubtract(local.mixed, var.open)", "local.cycle",
			"var.is_public ? local.mixed : aws_eip.a.ranges", "aws_eip.a.is_public ? local.mixed : []", `[for cidr in local.mixed : cidr if cidr != "0.0.0.0/0"]`,
			`try(lookup({ a = aws_eip.a.ranges }, "a"), var.open)`,
		},
		"blocked": {"sensitive(local.mixed)", `["${var.secret}.0.0.0/8", ` + unknownCIDR + `]`},
	} {
		for _, expression := range expressions {
			checkSavedOutcome(t, formatUnknownListPlan("aws_security_group_rule.a"), listDeclarations+formatListSource(expression), expected)
		}
	}
}

func TestKnownCIDRsFollowModulesAndInstanceKeys(t *testing.T) {
	const calls = `module "ranges" { cidrs = local.joined }
	module "rule" {
		for_each = { open = local.mixed, closed = [` + unknownCIDR + `] }
		cidrs    = %s
	}`
	const variable = "variable \"cidrs\" { type = list(string) }\nvariable \"extra\" { default = [\"0.0.0.0/0\"] }\n"
	for _, c := range []struct{ key, argument, expression, expected string }{
		{"open", "each.value", "var.cidrs", "refused"},
		{"closed", "each.value", "var.cidrs", "escalated"},
		{"closed", "each.value", "concat(var.cidrs, var.extra)", "refused"},
		{"closed", "module.ranges.cidrs", "var.cidrs", "refused"},
		{"closed", "[module.ranges.extra[0], each.value[0]]", "var.cidrs", "blocked"},
	} {
		checkSavedOutcome(t, formatUnknownListPlan(`module.rule["`+c.key+`"].aws_security_group_rule.a`), listDeclarations+fmt.Sprintf(calls, c.argument), c.expected,
			"m-rule/main.tf", variable+formatListSource(c.expression),
			"m-ranges/main.tf", variable+"output \"cidrs\" { value = var.cidrs }\noutput \"extra\" {\nvalue = var.extra\nsensitive = true\n}")
	}
}

func TestKnownCIDRsOfAnInlineRuleAreJudged(t *testing.T) {
	text := addListInputs(formatResources(formatResource("aws_security_group.a", "create", "", `"vpc_id":"vpc-1","ingress":[{`+sshTraffic+`}]`,
		`"after_unknown":{"ingress":[{"cidr_blocks":true}]}`)))
	formatBody := func(port, cidrs string) string {
		return fmt.Sprintf("{\nprotocol = 6\nfrom_port = %s\nto_port = %[1]s\ncidr_blocks = %s\n}\n", port, cidrs)
	}
	for _, c := range []struct{ body, expected string }{
		{"ingress " + formatBody(`"22"`, "local.joined"), "refused"},
		{"ingress = [" + formatBody("22", "local.mixed") + "]", "refused"},
		{"dynamic \"ingress\" {\nfor_each = [443, 22]\ncontent " + formatBody("ingress.value", "local.mixed") + "}", "refused"},
		{"dynamic \"ingress\" {\nfor_each = { 22 = local.mixed }\niterator = rule\ncontent " + formatBody("rule.key", "rule.value") + "}", "refused"},
		{"ingress " + formatBody("sensitive(22)", "local.mixed"), "blocked"},
		{"ingress " + formatBody("443", "local.mixed") + "ingress " + formatBody("22", "["+unknownCIDR+"]"), "escalated"},
	} {
		checkSavedOutcome(t, text, listDeclarations+"resource \"aws_security_group\" \"a\" {\n"+c.body+"\n}", c.expected)
	}
}

func TestSensitiveCIDROfAnUnknownListIsHidden(t *testing.T) {
	for _, octet := range []string{"var.secret", "data.aws_vpc.a[0].octet", "sensitive(77)"} {
		source := listDeclarations + formatListSource(`["10.1.0.0/24", "10.${`+octet+`}.0.0/24", `+unknownCIDR+`]`)
		summary := strings.Join(summarizeChanges(listSavedChanges(t, createSavedPlan(t, formatUnknownListPlan("aws_security_group_rule.a"), source))), "\n")
		if strings.Contains(summary, "10.77.") || !strings.Contains(summary, "10.1.0.0/24") {
			t.Errorf("changes for %s are\n%s\nexpected only the CIDR 10.1.0.0/24", octet, summary)
		}
	}
}

func TestKnownCIDRsPassThroughLookup(t *testing.T) {
	for expression, expected := range map[string]string{
		`lookup({ a = local.mixed }, "a", [])`: "refused", `lookup({ a = aws_eip.a.ranges }, "b", local.mixed)`: "refused",
		`[lookup({ a = "0.0.0.0/0" }, "a"), ` + unknownCIDR + `]`: "refused", `lookup(sensitive({ a = local.mixed }), "a")`: "blocked",
		`lookup({ a = [] }, sensitive("b"), local.mixed)`: "blocked",
		`lookup(aws_eip.a.tags, "a", local.mixed)`:        "escalated", `lookup({ a = [] }, aws_eip.a.id, local.mixed)`: "escalated",
	} {
		checkSavedOutcome(t, formatUnknownListPlan("aws_security_group_rule.a"), listDeclarations+formatListSource(expression), expected)
	}
}
