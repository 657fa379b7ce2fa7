package terraform_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/restrictiontext"
	"github.com/pilgrim-cloud/declog/terraform"
)

func formatTaggedRule(values string, marks ...string) string {
	return formatResources(formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443)+","+values, marks...))
}

func formatTaggedDeletion(values string) string {
	return formatResources(formatResource("aws_ecr_repository.a", "delete", `"arn":"arn:aws:ecr:r:1:repository/a",`+values, ""))
}

func addSensitiveVariable(plan, value string) string {
	return addMembers(plan, `"variables":{"a":{"value":"`+value+`"}},"configuration":{"root_module":{"variables":{"a":{"sensitive":true}}}}`)
}

func TestJudgesSeeARestrictionWithoutItsText(t *testing.T) {
	for name, text := range map[string]string{
		"provider tag":     formatTaggedRule(`"tags_all":{"Status":"change-freeze case-17"}`),
		"marked tag":       formatTaggedRule(`"tags":{"Status":"change-freeze case-17"}`, `"after_sensitive":{"tags":{"Status":true}}`),
		"marked map":       formatTaggedRule(`"tags":{"ChangeFreeze":"case-17"}`, `"after_sensitive":{"tags":true}`),
		"URL with a query": formatTaggedRule(`"tags":{"Status":"change freeze https://example.com/?case-17"}`),
		"long text":        formatTaggedRule(`"description":"change freeze` + strings.Repeat(" case-17", 80) + `"`),
		"copy in a value":  addSensitiveVariable(formatTaggedRule(`"description":"change freeze case-17"`), "case-17"),
		"copy in a key":    addSensitiveVariable(formatTaggedRule(`"tags":{"case-17/change-freeze":"true"}`), "case-17"),
		"deletion":         formatTaggedDeletion(`"tags_all":{"Retention":"legal-hold case-17"}`),
		"old provider tag": formatResources(formatResource("aws_security_group.a", "update",
			`"id":"sg-1","tags_all":{"Status":"change-freeze"}`, `"id":"sg-1","tags_all":{"Status":"open"},"ingress":[{`+formatIngress("10.1.0.0/24", 8443, 8443)+`}]`)),
	} {
		change := listChanges(t, text)[0]
		domain := map[string]string{"firewall.add_rule": domains.Firewall, "data.delete": domains.Deletion}[change.GetAction()]
		if content := change.GetContent(); restrictiontext.FindAssertion(domain, []byte(content)) == "" || strings.Contains(content, "case-17") {
			t.Errorf("%s: content is %s, expected a restriction without its text", name, content)
		}
	}
}

func TestTagEscalatesOnlyIfItMayProtectTheResource(t *testing.T) {
	for tag, expected := range map[string]string{
		`"Status":"frozen"`: "escalated", `"Freeze":"true"`: "escalated", `"Status":"legal-hold"`: "escalated",
		`"Team":"network"`: "committed", `"Freeze":"false"`: "committed",
	} {
		checkOutcome(t, formatTaggedRule(`"tags_all":{`+tag+`}`), expected)
		checkOutcome(t, formatTaggedRule(`"tags":{`+tag+`}`, `"after_sensitive":{"tags":true}`), expected)
		checkOutcome(t, formatTaggedRule(`"tags":{`+tag+`},"tags_all":{`+tag+`}`), expected)
	}
	gaps := listChanges(t, formatResources(formatResource("aws_example.a", "delete", `"tags_all":{"Status":"do-not-delete"}`, "")))[0].Gaps
	if !strings.Contains(strings.Join(gaps, "\n"), "may protect") {
		t.Errorf("gaps are %q, expected one for the hidden protection tag", gaps)
	}
}

func TestProviderTagThatNegatesARestrictionAssertsNone(t *testing.T) {
	checkOutcome(t, formatTaggedDeletion(`"tags_all":{"LegalHold":"false"}`), "committed")
	checkOutcome(t, formatTaggedRule(`"tags_all":{"ChangeFreeze":"lifted"}`), "committed")
}

func TestUnknownTagsEscalateIfTheyCanHideAProtectionTag(t *testing.T) {
	for expressions, expected := range map[string]string{
		`"default_tags":[{}]`: "committed",
		`"default_tags":[{"tags":{"constant_value":{"Team":"network"}}}]`:         "committed",
		`"default_tags":[{"tags":{"constant_value":{"Status":"change-freeze"}}}]`: "escalated",
		`"default_tags":[{"tags":{}}]`:                                            "escalated",
	} {
		checkOutcome(t, addMembers(formatTaggedRule(`"tags":{}`, `"after_unknown":{"tags":{"Created":true},"tags_all":true}`),
			`"configuration":{"provider_config":{`+formatProvider("aws", expressions)+`}}`), "escalated")
		checkOutcome(t, addMembers(formatTaggedRule(`"tags_all":{}`), `"configuration":{"provider_config":{`+formatProvider("aws", expressions)+`}}`), expected)
	}
	checkOutcome(t, formatTaggedRule(`"tags":null`, `"after_unknown":{"tags":true,"tags_all":true}`), "escalated")
	checkSavedOutcome(t, formatTaggedRule(`"tags":null`, `"after_unknown":{"tags_all":true}`), "provider \"aws\" {\ndynamic \"default_tags\" {}\n}", "escalated")
}

func TestKnownDefaultTagsThatAResourceRepeatsCommit(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"tags":{"Team":"Data"},"tags_all":{"Team":"Data"}`), `"default_tags":[{"tags":{"references":["local.tags"]}}]`, "")
	for value, expected := range map[string]string{`title("data")`: "committed", "title(timestamp())": "escalated", "core::uuid()": "escalated", "aws_vpc.a.id": "escalated"} {
		checkSavedOutcome(t, text, "provider \"aws\" {\ndefault_tags { tags = local.tags }\n}\nlocals { tags = { Team = "+value+" } }", expected)
	}
}

func TestWithheldTagThatNegatesARestrictionAssertsNone(t *testing.T) {
	const sensitiveOutput = `"output_changes":{"flag":{"after":"false","after_sensitive":true}}`
	for domain, text := range map[string]string{
		domains.Firewall: formatTaggedRule(`"tags":{"ChangeFreeze":"false"},"tags_all":{"ChangeFreeze":"false"}`),
		domains.Deletion: formatTaggedDeletion(`"tags":{"LegalHold":"false"},"tags_all":{"LegalHold":"false"}`),
	} {
		text = addMembers(text, sensitiveOutput)
		checkOutcome(t, text, "committed")
		content := listChanges(t, text)[0].GetContent()
		if restriction := restrictiontext.FindAssertion(domain, []byte(content)); restriction != "" {
			t.Errorf("content asserts %q, expected no restriction: %s", restriction, content)
		}
	}
}

func TestNullTagIsNoDefaultTag(t *testing.T) {
	text := addConfiguration(formatTaggedRule(`"tags":{"Owner":null},"tags_all":{"Owner":""}`), `"default_tags":[{"tags":{}}]`, "")
	checkOutcome(t, text, "escalated")
	checkSavedOutcome(t, text, "provider \"aws\" {\ndefault_tags { tags = { ChangeFreeze = true, Created = timestamp() } }\n}", "escalated")
}

// formatGroupUpdate returns a plan that adds an inline rule and keeps tags_all. tagExpression is the JSON of the default tags.
func formatGroupUpdate(tagExpression string, otherResources ...string) string {
	const values = `"id":"sg-1","tags_all":{"Team":"network"}`
	update := formatResource("aws_security_group.a", "update", values, values+`,"ingress":[{`+formatIngress("10.1.0.0/24", 8443, 8443)+`}]`)
	return addConfiguration(formatResources(append(otherResources, update)...), allowedAccount+`,"default_tags":[{"tags":`+tagExpression+`}]`, "")
}

// CB4: the JSON is the same if local.tags has just gained a change freeze beside a call of timestamp.
func TestGroupWithUnchangedTagsEscalatesIfADefaultTagCanBeUnknown(t *testing.T) {
	for expression, expected := range map[string]string{
		`{}`: "escalated", `{"references":["aws_vpc.a.id"]}`: "escalated", `{"references":["local.tags"]}`: "escalated", `{"constant_value":{"Team":"network"}}`: "committed",
	} {
		checkOutcome(t, formatGroupUpdate(expression), expected)
	}
	const identity = `"mode":"data","type":"aws_region","provider_name":"registry.terraform.io/hashicorp/aws"`
	text := addMembers(formatGroupUpdate(`{"references":["local.team"]}`, `{"address":"data.aws_region.postponed[1]",`+identity+`,"change":{"actions":["read"]}}`),
		`"prior_state":{"values":{"root_module":{"resources":[{"address":"data.aws_region.read",`+identity+`},{"address":"data.aws_region.postponed[0]",`+identity+`}]}}}`)
	for value, isEscalated := range map[string]bool{
		"timestamp()": true, "aws_vpc.a.id": true, "module.unknown.team": true, "module.absent.team": true, "data.aws_region.postponed[1].name": true,
		`lower("Network")`: false, "module.known.team": false, "data.aws_region.read.name": false, "basename(path.cwd)": false,
	} {
		const output = `output "team" { value = var.team }`
		changes := listSavedChanges(t, createArchive(t, text, map[string]string{
			"tfconfig/m-known/main.tf": output, "tfconfig/m-unknown/main.tf": output,
			"tfconfig/m-/main.tf": `provider "aws" {
				default_tags { tags = { Team = local.team } }
			}
			module "known" { team = "network" }
			module "unknown" { team = uuid() }
			locals { team = ` + value + ` }`,
		}))
		if hasEscalation(changes) != isEscalated {
			t.Errorf("changes with the default tag %s are %q, expected an escalation: %t", value, summarizeChanges(changes), isEscalated)
		}
	}
}

func TestDeletionOfASourceAndItsCopyEscalatesWithASensitiveReference(t *testing.T) {
	snapshot := mapLastChange(addMembers(formatResources(formatResource("aws_ebs_volume.a", "delete", `"arn":"arn:aws:ec2:r:1:volume/a","id":"vol-1"`, ""),
		formatResource("aws_ebs_snapshot.a", "delete", `"arn":"arn:aws:ec2:r:1:snapshot/a","volume_id":"vol-1"`, "", `"before_sensitive":{"volume_id":true}`)),
		`"output_changes":{"declog_public":{"after":["aws_ebs_volume.a","aws_ebs_snapshot.a"]}}`))
	if !strings.Contains(fmt.Sprint(snapshot.Gaps), "one may be the backup of the other") {
		t.Errorf("the snapshot has the gaps %q, expected one for the deletion of its volume", snapshot.Gaps)
	}
}

func TestRestrictionOfAGroupOrRoleAppliesToItsRulesAndPolicies(t *testing.T) {
	rule := formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443))
	policy := formatResource("aws_iam_role_policy.a", "create", "", strings.Replace(formatNamedPolicy(formatExpiringGrant()), "name", "name_prefix", 1))
	for _, c := range []struct{ address, values, expected string }{
		{"aws_security_group.a", `"id":"sg-1","tags":{"ChangeFreeze":"true"}`, "blocked"},
		{"aws_security_group.a", `"id":"sg-1","tags":{"ChangeFreeze":"false"}`, "committed"},
		{"aws_security_group.a", `"id":"sg-2","tags":{"ChangeFreeze":"true"}`, "committed"},
		{"aws_iam_role.a", `"name":"ci","tags":{"AccountLocked":"true"}`, "blocked"},
		{"aws_iam_user.a", `"name":"ci","tags":{"AccountLocked":"true"}`, "committed"},
	} {
		checkOutcome(t, formatResources(rule, policy, formatResource(c.address, "no-op", c.values, c.values)), c.expected)
	}
	checkOutcome(t, addConfiguration(formatResources(rule), `"default_tags":[{"tags":{"constant_value":{"ChangeFreeze":"true"}}}]`, ""), "blocked")
}

func TestRestrictionAmongOversizedTagsIsLogged(t *testing.T) {
	tags := `"LegalHold":"true"`
	for length := range 50 {
		tags += `,"a` + strings.Repeat("b", length) + `":"` + strings.Repeat("c", 80) + `"`
	}
	if actual := getDescription(listChanges(t, formatTaggedDeletion(`"tags":{`+tags+`}`))[0], "restrictions"); actual != `["legal hold"]` {
		t.Errorf("restrictions are %s, expected a legal hold", actual)
	}
}

func TestDisabledHoldDoesNotBlockADeletion(t *testing.T) {
	for _, value := range []string{"disabled", "N"} {
		checkOutcome(t, formatTaggedDeletion(`"tags_all":{"LegalHold":"`+value+`"}`), "committed")
	}
}

func TestUpdateThatOnlyBeginsOrEndsAChangeFreezeEscalates(t *testing.T) {
	const frozen = `{"Status":"change-freeze"}`
	for _, name := range []string{"tags", "tags_all"} {
		for _, tags := range [][2]string{{frozen, `{}`}, {frozen, `{"Status":"open"}`}, {`{}`, frozen}} {
			prefix := `"id":"sg-1","` + name + `":`
			changes, err := permitAll(require.Value(terraform.ParsePlan(completePlan(formatResources(formatResource("aws_security_group.a", "update", prefix+tags[0], prefix+tags[1])))))).ListChanges(nil)
			if err != nil || len(changes) != 1 || !strings.Contains(strings.Join(changes[0].Gaps, "\n"), "a change freeze") {
				t.Errorf("changes for %s %s are %q with error %v, expected only an escalation that names the freeze", name, tags, summarizeChanges(changes), err)
			}
		}
	}
}

func TestGroupTagBlocksRulesOnlyIfItIsAnExplicitRestriction(t *testing.T) {
	checkGroupTagOutcomes(t, map[string]string{
		`"ChangeFreezeExempt":"true"`: "committed", `"change-freeze-calendar":"retail"`: "committed",
		`"SkipChangeFreeze":"true"`: "escalated", `"Note":"Ask before a change freeze"`: "escalated", `"change-freeze-calendar":"a change freeze in May"`: "escalated",
		`"acme:change-freeze-until":"May"`: "blocked", `"Status":"CHANGEFREEZE"`: "blocked", `"ChangeFreezeExempt":"true","ChangeFreeze":"true"`: "blocked",
	})
}

func checkGroupTagOutcomes(t *testing.T, outcomesByTags map[string]string) {
	t.Helper()
	rule := formatResource("aws_security_group_rule.a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443))
	for tags, expected := range outcomesByTags {
		values := `"id":"sg-1","tags":{` + tags + `}`
		checkOutcome(t, formatResources(rule, formatResource("aws_security_group.a", "no-op", values, values)), expected)
	}
}

func TestFreezeTagThatNamesAContactAppliesToRules(t *testing.T) {
	checkGroupTagOutcomes(t, map[string]string{
		`"Status":"Under change freeze, contact netops before any edit"`: "blocked",
		`"Status":"CHANGE FREEZE (runbook RB-12)"`:                       "blocked",
		`"Status":"change freeze - contact netops"`:                      "blocked",
		`"Status":"change freeze contact netops"`:                        "escalated",
		`"Status":"change freeze, exemption required"`:                   "escalated",
		`"Status":"not change-freeze-exempt"`:                            "escalated",
		`"Status":"change-freeze-exempt"`:                                "committed",
		`"change-freeze-contact":"netops"`:                               "committed",
		`"change-freeze-contact":"netops (see the change freeze)"`:       "escalated",
	})
}

func TestStatusTagLiftsAFreezeInAnotherTagValue(t *testing.T) {
	checkGroupTagOutcomes(t, map[string]string{
		`"Restriction":"change-freeze","Status":"lifted"`:                                  "committed",
		`"Restriction":"change-freeze","Enabled":"false"`:                                  "escalated",
		`"Restriction":"change-freeze","Status":"active"`:                                  "blocked",
		`"Restriction":"change-freeze","Migration":"lifted"`:                               "blocked",
		`"ChangeFreeze":"true","Status":"lifted"`:                                          "blocked",
		`"Restriction":"change-freeze","Status":"lifted","change-freeze-contact":"netops"`: "committed",
	})
}

func TestUpdateOfAFreezeTagEscalatesIfAnotherMentionRemains(t *testing.T) {
	const prefix = `"id":"sg-1","tags":{"change-freeze-contact":"netops"`
	for newTags, expected := range map[string]bool{``: true, `,"change-freeze-until":"June"`: true, `,"change-freeze-until":"May","Team":"web"`: false} {
		changes := listChanges(t, formatResources(formatResource("aws_security_group.a", "update", prefix+`,"change-freeze-until":"May"}`, prefix+newTags+`}`)))
		if isEscalated := len(changes) == 1 && strings.Contains(strings.Join(changes[0].Gaps, "\n"), "a change freeze"); isEscalated != expected {
			t.Errorf("changes for the tags %q are %q, expected only an escalation that names the freeze: %t", newTags, summarizeChanges(changes), expected)
		}
	}
}

func TestTagThatRefersToAFreezeCalendarBlocksNoRule(t *testing.T) {
	checkGroupTagOutcomes(t, map[string]string{
		`"Holidays":"Change freeze - see the calendar for dates"`:    "escalated",
		`"Docs":"https://wiki.example.com/change-freeze-calendar"`:   "committed",
		`"Note":"https://a.example - under change freeze (runbook)"`: "escalated",
		`"Policy":"change-freeze-exempt per CAB-1234"`:               "committed",
		`"Policy":"change-freeze-exempt per request"`:                "escalated",
	})
}

func TestSecondStatusTagDoesNotLiftAFreeze(t *testing.T) {
	checkGroupTagOutcomes(t, map[string]string{
		`"Status":"Under change freeze","State":"lifted"`: "blocked",
		`"Status":"Under change freeze","State":""`:       "blocked",
		`"Status":"change-freeze","State":"lifted"`:       "escalated",
	})
}
