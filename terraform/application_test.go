package terraform_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
	"golang.org/x/mod/sumdb/dirhash"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

const (
	providerAddress = "registry.opentofu.org/hashicorp/aws"
	ruleType        = "aws_security_group_rule"
	deferredRule    = `resource "aws_security_group_rule" "a" { security_group_id = local.id }` + "\n"
	unknownGroup    = `"after_unknown":{"security_group_id":true}`
)

func createApplication(t *testing.T, source string, resources ...string) *terraform.Application {
	t.Helper()
	return require.Value(terraform.CreateApplication(t.TempDir(), readSavedPlan(t, formatResources(resources...), source)))
}

func parseObject(members string) object {
	if members == "" {
		return nil
	}
	return gjson.Parse("{" + members + "}").Value().(object)
}

// newWrite takes JSON members. The current object equals prior.
func newWrite(resourceType, prior, planned string) *terraform.Write {
	return &terraform.Write{
		Provider: providerAddress, Type: resourceType, Account: otherAccount, Prior: parseObject(prior), Planned: parseObject(planned), Config: parseObject(planned),
		ReadObject:      func(string) (object, error) { return parseObject(prior), nil },
		ReadOtherObject: func(_ string, state object) (object, error) { return state, nil },
	}
}

// applyWrite returns the changes that the write needs.
func applyWrite(application *terraform.Application, write *terraform.Write) []terraform.Change {
	step := require.Value(application.BeginWrite(write))
	defer step.Finish(write.Planned, true)
	if step.Workspace == nil {
		return nil
	}
	return step.Workspace.Changes
}

func checkBlockedWrite(t *testing.T, application *terraform.Application, write *terraform.Write, expected string) {
	t.Helper()
	if _, err := application.BeginWrite(write); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error of BeginWrite is %v, expected %q", err, expected)
	}
}

func TestDecisionCoversOneWriteWithItsValuesAndAccount(t *testing.T) {
	rule := formatIngress("10.0.0.0/8", 22, 22)
	application := createApplication(t, "", formatResource(ruleType+".a", "create", "", rule))
	foreign := newWrite(ruleType, "", rule)
	foreign.Account = ownAccount
	for _, write := range []*terraform.Write{foreign, newWrite(ruleType, "", formatIngress("0.0.0.0/0", 22, 22)), newWrite(ruleType, "", rule+`,"self":true`), newWrite(ruleType, rule, "")} {
		checkBlockedWrite(t, application, write, "the plan has no operation")
	}
	if application.HasAppliedWorkspace() || applyWrite(application, newWrite(ruleType, "", rule)) != nil || !application.HasAppliedWorkspace() {
		t.Error("the planned write must need no further change, and complete the workspace")
	}
	checkBlockedWrite(t, application, newWrite(ruleType, "", rule), "the plan has no operation")
}

func TestDecisionDoesNotCoverAValueThatItLeftToTheProvider(t *testing.T) {
	application := createApplication(t, `resource "aws_s3_bucket" "b" { acl = local.acl }`,
		formatResource("aws_s3_bucket.a", "create", "", `"region":"r"`, `"after_unknown":{"acl":true}`),
		formatResource("aws_s3_bucket.b", "create", "", `"region":"r"`, `"after_unknown":{"acl":true}`))
	if changes := applyWrite(application, newWrite("aws_s3_bucket", "", `"region":"r","acl":"public-read"`)); len(changes) != 1 || getDescription(changes[0], "new.acl") != "public-read" {
		t.Errorf("changes are %v, expected one with the final ACL", changes)
	}
	checkSummaries(t, applyWrite(application, newWrite("aws_s3_bucket", "", `"region":"r"`)), nil)
}

func TestDeferredRuleIsJudgedWithTheInlineRulesOfItsNewGroup(t *testing.T) {
	group, rule := `"vpc_id":"vpc-1","ingress":[{`+formatIngress("198.18.0.0/24", 8080, 8080)+`}]`, formatIngress("198.18.1.0/24", 8080, 8080)
	for groupID, expectedCount := range map[string]int{"sg-1": 2, "sg-2": 1} { // N94
		application := createApplication(t, deferredRule, formatResource("aws_security_group.a", "create", "", group, `"after_unknown":{"id":true}`),
			formatResource(ruleType+".a", "create", "", rule, unknownGroup))
		require.Value(application.BeginWrite(newWrite("aws_security_group", "", group))).Finish(parseObject(group+`,"id":"`+groupID+`"`), true)
		if changes := applyWrite(application, newWrite(ruleType, "", rule)); len(changes) != expectedCount {
			t.Errorf("changes beside the group %s are %q, expected %d", groupID, summarizeChanges(changes), expectedCount)
		}
	}
}

func TestKnownPublicRuleIsDeferredWithTheOtherRulesOfItsGroup(t *testing.T) {
	public := formatIngress("198.18.0.0/24", 8080, 8080)
	for rule, expectedCount := range map[string]int{
		public: 2, strings.Replace(public, "sg-1", "sg-2", 1): 1, formatIngress("10.0.0.0/8", 22, 22): 1, formatIngress("0.0.0.0/0", 22, 22): 1,
	} {
		application := createApplication(t, `resource "aws_security_group_rule" "a" { cidr_blocks = local.ranges }`,
			formatResource(ruleType+".a", "create", "", public, `"after_unknown":{"cidr_blocks":true}`), formatResource(ruleType+".b", "create", "", rule))
		if len(application.DeferredAddresses) != expectedCount || len(application.Workspace.Changes) != 2-expectedCount {
			t.Errorf("%q are deferred and %q decided, expected %d deferred: %s", application.DeferredAddresses, summarizeChanges(application.Workspace.Changes), expectedCount, rule)
		}
	}
}

func TestDeferredReplacementIsDecidedBeforeItsDeletion(t *testing.T) {
	oldRule, newRule := formatIngress("0.0.0.0/0", 22, 22), strings.Replace(formatIngress("203.0.113.7/32", 22, 22), "sg-1", "sg-2", 1)
	application := createApplication(t, deferredRule, formatResource(ruleType+".a", "create,delete", oldRule, newRule, unknownGroup),
		formatResource("aws_security_group.a", "create,delete", `"id":"sg-1","vpc_id":"vpc-1"`, `"vpc_id":"vpc-1"`, `"after_unknown":{"id":true}`))
	require.Value(application.BeginWrite(newWrite("aws_security_group", "", `"vpc_id":"vpc-1"`))).Finish(parseObject(`"id":"sg-2","vpc_id":"vpc-1"`), true)
	checkBlockedWrite(t, application, newWrite(ruleType, oldRule, ""), "the plan has no operation delete")
	checkSummaries(t, applyWrite(application, newWrite(ruleType, "", newRule)), []string{ // N93
		"firewall.remove_rule security-group/sg-1 ingress tcp 0.0.0.0/0 22 22", "unmapped: it keeps or narrows access that the policy would not grant anew",
	})
	checkSummaries(t, applyWrite(application, newWrite(ruleType, oldRule, "")), nil)
}

// V5-86.
func TestWorkspaceIsAppliedOnlyAfterAWriteForEachOfItsChanges(t *testing.T) {
	rule, deposedRule := formatIngress("10.0.0.0/8", 22, 22), formatIngress("0.0.0.0/0", 22, 22)
	resources := []string{formatResource(ruleType+".a", "create", "", rule, unknownGroup), addMembers(formatResource(ruleType+".a", "delete", deposedRule, ""), `"deposed":"00000001"`)}
	for otherResource, isExpected := range map[string]bool{
		formatResource("aws_s3_bucket.a", "no-op", `"id":"a"`, `"id":"a"`): true, formatResource("aws_s3_bucket.a", "forget", `"id":"a"`, ""): false,
		strings.Replace(formatResource("terraform_data.a", "create", "", `"input":"a"`), providerAddress, "terraform.io/builtin/terraform", 1): false,
	} {
		application := createApplication(t, deferredRule, append(resources, otherResource)...)
		if applyWrite(application, newWrite(ruleType, "", rule)); application.HasAppliedWorkspace() {
			t.Error("the workspace is applied before the deletion of its deposed rule")
		}
		if applyWrite(application, newWrite(ruleType, deposedRule, "")); application.HasAppliedWorkspace() != isExpected {
			t.Errorf("applied = %t after all writes beside %s", !isExpected, otherResource)
		}
	}
}

func TestDeletionIsBlockedIfItsObjectHasGainedAValue(t *testing.T) {
	const arn, prior = `"arn":"arn:aws:s3:::a"`, `"arn":"arn:aws:s3:::a","policy":"{}","size":1`
	for current, isBlocked := range map[string]bool{
		prior + `,"tags":{"LegalHold":"true"}`: true, prior + `,"tags":{"do-not-delete":""}`: true, prior + `,"object_lock_enabled":true`: true, arn + `,"size":2`: false, "": false,
	} {
		write := newWrite("aws_s3_bucket", prior, "")
		write.ReadObject = func(string) (object, error) { return parseObject(current), nil }
		if _, err := createApplication(t, "", formatResource("aws_s3_bucket.a", "delete", prior, "")).BeginWrite(write); (err != nil) != isBlocked {
			t.Errorf("error with the current values %s is %v, expected one: %t", current, err, isBlocked)
		}
	}
}

func TestPlanThatTheProxyCannotGateIsRefusedBeforeAnyWrite(t *testing.T) {
	rule := formatIngress("10.0.0.0/8", 22, 22)
	for expected, text := range map[string]string{
		"set create_before_destroy": formatResources(formatResource(ruleType+".a", "delete,create", rule, rule, unknownGroup)),
		"refuses the known values":  formatResources(formatResource(ruleType+".a", "create", "", formatIngress("0.0.0.0/0", 22, 22), unknownGroup)),
		"is sensitive":              formatResources(formatResource(ruleType+".a", "create", "", rule, unknownGroup, `"after_sensitive":{"security_group_id":true}`)),
		"its provisioner":           addConfiguration(formatTaggedRule(`"description":"a"`), "", `{"address":"aws_security_group_rule.a","provisioners":[{}]}`),
		"can have an effect":        strings.Replace(formatPlan("aws_lambda_invocation", `"actions":["read"],"after":{}`), `"name"`, `"mode":"data","name"`, 1),
	} {
		if _, err := terraform.CreateApplication(t.TempDir(), readSavedPlan(t, text, deferredRule)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestProviderRunsOnlyIfItIsTrustedAndHasItsChecksum(t *testing.T) {
	t.Setenv("TF_DATA_DIR", t.TempDir())
	installProvider := func(name string) (lock string) {
		directory := filepath.Join(os.Getenv("TF_DATA_DIR"), "providers/registry.opentofu.org/hashicorp", name, "1.0.0", runtime.GOOS+"_"+runtime.GOARCH)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "terraform-provider-"+name), nil, 0o600))
		return fmt.Sprintf("provider \"registry.opentofu.org/hashicorp/%s\" {\nversion = \"1.0.0\"\nhashes = [%q]\n}\n", name, require.Value(dirhash.HashDir(directory, "", dirhash.Hash1)))
	}
	aws, external := installProvider("aws"), installProvider("external")
	for _, c := range []struct {
		locks, directoryLocks, trusted, expected string
		mayRun                                   bool
	}{
		{aws, aws, "", "1 <nil>", true}, {aws + external, "", "hashicorp/external", "2 <nil>", true}, {aws + external, "", "", "--trust-provider", false},
		{strings.Replace(aws, "h1:", "h1:A", 1), "", "", "has the checksum", false}, {"", "", "", "outside the proxy", true},
		{aws, aws + external, "", "selects provider", false}, {aws, strings.Replace(aws, "1.0.0", "2.0.0", 1), "", "selects provider", false},
	} {
		saved, directory := createArchive(t, formatGrantPlan("aws", formatProvider("aws", "")), map[string]string{".terraform.lock.hcl": c.locks}), t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, ".terraform.lock.hcl"), []byte(c.directoryLocks), 0o600))
		saved.Command = []string{"sh", "-c", `cat "$0" && touch "${1#-chdir=}/shown"`, saved.Command[3], "-chdir=" + directory}
		saved.VerifiesProviders, saved.TrustedProviders = true, []string{c.trusted}
		var providers []terraform.InstalledProvider
		plan, err := saved.ReadPlan(t.Context())
		if err == nil {
			providers, err = plan.ListInstalledProviders()
		}
		if !strings.Contains(fmt.Sprintln(len(providers), err), c.expected) {
			t.Errorf("providers are %v with error %v, expected %q", providers, err, c.expected)
		}
		if _, err := os.Stat(filepath.Join(directory, "shown")); (err == nil) != c.mayRun { // V5-84: show starts the providers.
			t.Errorf("%q: show ran = %t, expected %t", c.expected, err == nil, c.mayRun)
		}
	}
}

func TestAppliedCopyOfThePlanHasNoDirectoryEntry(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("an unlinked copy needs procfs")
	}
	saved, directory := createSavedPlan(t, formatCreation("aws_example", `"name":"a"`, ""), ""), t.TempDir()
	command := require.Value(require.Value(saved.ReadPlan(t.Context())).NewApplyCommand(t.Context(), directory))
	defer command.ExtraFiles[0].Close()
	if entries := require.Value(os.ReadDir(directory)); len(entries) > 0 {
		t.Errorf("directory has the entries %v, expected none", entries)
	}
	if string(require.Value(os.ReadFile(command.Args[len(command.Args)-1]))) != string(require.Value(os.ReadFile(saved.Path))) {
		t.Error("the command's argument differs from the saved plan")
	}
}
