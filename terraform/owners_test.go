package terraform_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

func formatPrincipalPolicy(kind, name string) string {
	return strings.NewReplacer(`"name"`, `"name_prefix"`, `"role":"ci"`, fmt.Sprintf("%q:%q", kind, name)).Replace(formatNamedPolicy(formatExpiringGrant()))
}

// V5-80: postponing the read that shows a restriction never turns a block into a commit.
func TestRestrictionOfAnOwnerIsFoundInAnyResource(t *testing.T) {
	rule := formatResource(ruleType+".a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443))
	formatGrant := func(kind, name string) string {
		return formatResource("aws_iam_"+kind+"_policy.a", "create", "", formatPrincipalPolicy(kind, name))
	}
	for _, test := range []struct{ resource, ownerType, identity, assertion string }{
		{rule, "aws_security_group", `"id":"sg-1"`, `"tags":{"change-freeze":"true"}`},
		{rule, "aws_security_group", `"id":"sg-1"`, `"description":"Change freeze"`},
		{strings.Replace(rule, "tcp", "icmp", 1), "aws_security_group", `"id":"sg-1"`, `"tags":{"change-freeze":"true"}`},
		{rule, "aws_security_groups", `"ids":["sg-0","sg-1"]`, `"tags":{"change-freeze":"true"}`},
		{rule, "aws_ec2_tag", `"resource_id":"sg-1"`, `"key":"change-freeze","value":"true"`},
		{formatGrant("user", "bob"), "aws_iam_user", `"user_name":"bob"`, `"tags":{"account-locked":"true"}`},
		{formatGrant("role", "Deploy"), "aws_iam_role", `"name":"deploy"`, `"tags":{"account-locked":"true"}`},
		{formatGrant("role", "batch"), "aws_iam_role", `"name":"batch"`, `"description":"Account locked"`},
	} {
		formatPlan := func(values string) string {
			return addMembers(formatResources(test.resource),
				fmt.Sprintf(`"prior_state":{"values":{"root_module":{"resources":[{"address":"data.%s.a","mode":"data","type":%[1]q,"values":{%s}}]}}}`, test.ownerType, values))
		}
		unrestricted := predictOutcome(formatResources(test.resource))
		checkOutcome(t, formatPlan(test.identity+","+test.assertion), "blocked")
		checkOutcome(t, formatPlan(test.identity), unrestricted)
		checkOutcome(t, formatPlan(`"id":"other","name":"other",`+test.assertion), unrestricted)
		if name, _, _ := strings.Cut(test.identity, ":"); test.ownerType != "aws_ec2_tag" {
			for _, members := range [][]string{{test.identity}, {`"region":"r"`, `"after_unknown":{` + name + `:true}`}} {
				read := addMembers(formatResource(test.ownerType+".a", "read", "", members[0], members[1:]...), `"mode":"data"`)
				checkOutcome(t, formatResources(test.resource, read), "escalated")
			}
		}
	}
}

// V5-80.
func TestWriteIsCheckedAgainstItsOwnerInTheCloud(t *testing.T) {
	rule := formatIngress("10.1.0.0/24", 8443, 8443)
	for _, test := range []struct{ resourceType, values, unknown, ownerType, ownerID, restriction string }{
		{ruleType, rule, "", "aws_security_group", "sg-1", "change freeze"},
		{ruleType, rule, unknownGroup, "aws_security_group", "sg-1", "change freeze"},
		{"aws_iam_role_policy", formatPrincipalPolicy("role", "ci"), "", "aws_iam_role", "ci", "account locked"},
	} {
		beginWrite := func(tags *object, readErr error) (*terraform.Step, error) {
			write := newWrite(test.resourceType, "", test.values)
			write.ReadOtherObject = func(resourceType string, state object) (object, error) {
				if resourceType != test.ownerType || state["id"] != test.ownerID {
					t.Errorf("read %s %v, expected %s %s", resourceType, state, test.ownerType, test.ownerID)
				}
				return object{"tags": *tags}, readErr
			}
			return createApplication(t, deferredRule, formatResource(test.resourceType+".a", "create", "", test.values, strings.Fields(test.unknown)...)).BeginWrite(write)
		}
		tags, errDenied := object{"Team": "network"}, errors.New("access denied")
		_, err := beginWrite(&tags, errDenied)
		require.ErrorIs(t, err, errDenied)
		step := require.Value(beginWrite(&tags, nil))
		require.NoError(t, step.CheckCurrentObject())
		for _, tags = range []object{{test.restriction: "true"}, {"Note": "Ask before the " + test.restriction}} {
			if err := step.CheckCurrentObject(); !strings.Contains(fmt.Sprint(err), test.restriction) {
				t.Errorf("%+v: error after the owner gained %v is %v", test, tags, err)
			}
			step, err := beginWrite(&tags, nil)
			if test.unknown != "" && tags["Note"] != nil {
				if err != nil || !hasEscalation(step.Workspace.Changes) || step.CheckCurrentObject() != nil {
					t.Errorf("error is %v, expected an escalation that operators can approve", err)
				}
			} else if !strings.Contains(fmt.Sprint(err), test.restriction) {
				t.Errorf("%+v: error with the tags %v is %v", test, tags, err)
			}
		}
	}
}

// V5-80.
func TestGateCommitsARuleOrGrantOnlyIfThePlanShowsItsOwner(t *testing.T) {
	rule := formatResource(ruleType+".a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443))
	grant := formatResource("aws_iam_role_policy.a", "create", "", formatPrincipalPolicy("role", "ci"))
	for _, test := range []struct{ resource, ownerType, values, expected string }{
		{rule, "aws_security_group", `"id":"sg-1"`, "committed"},
		{rule, "aws_security_group", `"id":"sg-2"`, "escalated"},
		{rule, "aws_security_groups", `"ids":["sg-1"]`, "escalated"},
		{grant, "aws_iam_role", `"name":"ci","arn":"arn:aws:iam::` + otherAccount + `:role/ci"`, "committed"},
		{grant, "aws_iam_role", `"name":"ci","arn":"arn:aws:iam::` + ownAccount + `:role/ci"`, "escalated"},
		{grant, "aws_iam_user", `"name":"ci"`, "escalated"},
	} {
		checkOutcome(t, addMembers(formatResources(test.resource), outsideOwners+
			fmt.Sprintf(`,"prior_state":{"values":{"root_module":{"resources":[{"address":"data.%s.a","mode":"data","type":%[1]q,"values":{%s}}]}}}`, test.ownerType, test.values)), test.expected)
		plan := readSavedPlan(t, addMembers(formatResources(test.resource), outsideOwners), "")
		if changes := require.Value(terraform.CreateApplication(t.TempDir(), plan)).Workspace.Changes; hasEscalation(changes) {
			t.Errorf("an application, which reads the owner, has the changes %q", summarizeChanges(changes))
		}
	}
}

const defaultGroupType = "aws_default_security_group"

// beginAdoption creates the VPC vpc-new, and begins the deferred creation of the default group of vpcID.
func beginAdoption(t *testing.T, vpcID string) (*terraform.Step, error) {
	application := createApplication(t, `resource "aws_default_security_group" "a" { vpc_id = local.id }`,
		formatResource("aws_vpc.a", "create", "", `"region":"r"`, `"after_unknown":{"id":true}`),
		formatResource(defaultGroupType+".a", "create", "", `"region":"r"`, `"after_unknown":{"id":true,"vpc_id":true}`))
	require.Value(application.BeginWrite(newWrite("aws_vpc", "", `"region":"r"`))).Finish(object{"id": "vpc-new"}, true)
	write := newWrite(defaultGroupType, "", `"region":"r","vpc_id":"`+vpcID+`"`)
	write.Planned["id"] = terraform.GetUnknownValue()
	return application.BeginWrite(write)
}

// V5-180.
func TestExistingDefaultGroupMustBeImported(t *testing.T) {
	checkError(t, parsePlan(formatResources(formatResource(defaultGroupType+".a", "create", "", `"vpc_id":"vpc-1"`))), "import that group")
	_, err := beginAdoption(t, "vpc-1")
	require.ErrorContains(t, err, "import that group")
	require.Value(beginAdoption(t, "vpc-new"))
	const frozen = `"id":"sg-1","tags":{"change-freeze":"true"}`
	imported := mapLastChange(formatResources(formatResource(defaultGroupType+".a", "update", frozen, `"id":"sg-1"`, `"importing":{"id":"sg-1"}`)))
	if restrictions := getDescription(imported, "restrictions"); restrictions != `["change freeze"]` {
		t.Errorf("the imported group has the restrictions %s, expected its change freeze", restrictions)
	}
}

// V5-80: Terraform does not refresh a resource in a removed block, so its tags can be outdated.
func TestForgottenOwnerDoesNotShowCurrentTags(t *testing.T) {
	rule := formatResource(ruleType+".a", "create", "", formatIngress("10.1.0.0/24", 8443, 8443))
	grant := formatResource("aws_iam_role_policy.a", "create", "", formatPrincipalPolicy("role", "ci"))
	for _, test := range []struct{ resource, owner, values string }{{rule, "aws_security_group.b", `"id":"sg-1"`}, {grant, "aws_iam_role.b", `"name":"ci"`}} {
		for actions, newValues := range map[string]string{"forget": "", "no-op": test.values} {
			text := addMembers(formatResources(test.resource, formatResource(test.owner, actions, test.values, newValues)), outsideOwners)
			summary := fmt.Sprint(summarizeChanges(listChanges(t, text)))
			if strings.Contains(summary, "does not show whether") != (actions == "forget") {
				t.Errorf("with the action %s of %s, the changes are %s", actions, test.owner, summary)
			}
		}
	}
}
