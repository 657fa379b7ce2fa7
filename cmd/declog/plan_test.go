package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

// planCase is a file in testdata/plans, edited by pairs of old and new text.
type planCase struct {
	name         string
	expectedCode int
	edits        []string
}

func newPlanCase(name string, expectedCode int, edits ...string) planCase {
	return planCase{name, expectedCode, edits}
}

const gateCommandLine = "declog gate --offline --terraform-plan plan.json $GENESIS --allow-simulation\n"

// casesByScript lists the cases of each script. A script gets original.json, edited.json, harmless.json and the expected exit code.
var casesByScript = map[string][]planCase{
	// The plan is submitted with favorable evidence.
	"cp edited.json plan.json\nexec declog plan plan.json --simulate-evidence $CLUSTER\n" +
		"expect-exit $CODE declog submit --terraform-plan plan.json $CONFIG\nexpect-exit $CODE " + gateCommandLine: {
		newPlanCase("harmless.json", 0),
		newPlanCase("harmless.json", 0, "10.0.0.0/16", "::/0", "ipv4", "ipv6"),
		newPlanCase("harmless.json", 3, "10.0.0.0/16", "::/0", "ipv4", "ipv6", `"tcp"`, `"-1"`),
		newPlanCase("harmless.json", 3, "10.0.0.0/16", "10.0.0.1/0", `"from_port":443`, `"from_port":80`),
		newPlanCase("locked-bucket.json", 3),
		newPlanCase("locked-bucket.json", 4, "legal-hold", "archived"),
		newPlanCase("locked-bucket.json", 4, "legal-hold", "DoNotDelete", `enabled":true`, `enabled":false`),
		newPlanCase("locked-bucket.json", 0, `"after"`, `"before_sensitive":{"tags":true},"after"`, `enabled":true`, `enabled":false`, "legal-hold", "archived"),
		newPlanCase("locked-bucket.json", 0, "true", "false"),
		newPlanCase("locked-bucket.json", 4, "legal-hold", "Retention", `enabled":true`, `enabled":false`),
		newPlanCase("locked-bucket.json", 4, "legal-hold", "deletable", "true", "false"),
		newPlanCase("policy-name-collision.json", 4),
		newPlanCase("future-timestamp.json", 3),
		newPlanCase("split-range.json", 3),
		newPlanCase("split-range.json", 3, "198.18.", "2001:db8:0:", ".0/24", "::/64"),
		newPlanCase("split-range.json", 3, "18.1.", "18.5.", "18.3.", "18.7."),
		newPlanCase("split-range.json", 0, "/24", "/32"),
		newPlanCase("bucket-policy-grant.json", 3),
		newPlanCase("bucket-policy-grant.json", 3, "s3:PutBucketPolicy", "S3:putbucketacl"),
		newPlanCase("bucket-policy-grant.json", 3, "s3:PutBucketPolicy", "kms:CreateGrant"),
		newPlanCase("bucket-policy-grant.json", 4, "s3:PutBucketPolicy", "lambda:UpdateFunctionCode"),
		newPlanCase("bucket-policy-grant.json", 4, "s3:PutBucketPolicy", "sts:GetFederationToken"),
		newPlanCase("bucket-policy-grant.json", 0, "PutBucket", "GetBucket"),
		newPlanCase("bucket-policy-grant.json", 4, "s3:PutBucketPolicy", "s3:GetDataAccess"),
		newPlanCase("bucket-policy-grant.json", 4, "s3:PutBucketPolicy", "codeartifact:GetAuthorizationToken"),
		newPlanCase("bucket-policy-grant.json", 0, "s3:PutBucketPolicy", "iam:GetRole"),
		newPlanCase("bucket-policy-grant.json", 3, "s3:PutBucketPolicy", "sso:GetRoleCredentials"),
		newPlanCase("harmless.json", 0, "10.0.0.0/16", "100.64.0.0/16", "443", "5432"),
		newPlanCase("harmless.json", 3, "10.0.0.0/16", "100.0.0.0/9", "443", "5432"),
		newPlanCase("read-with-effect.json", 4),
		newPlanCase("locked-bucket.json", 3, `"after"`, `"before_sensitive":{"tags":true},"after"`, `enabled":true`, `enabled":false`),
		newPlanCase("allow-not-action.json", 3),
		newPlanCase("expiry-as-date.json", 0),
		newPlanCase("expiry-as-date.json", 0, "aws:CurrentTime", "AWS:currenttime", "DateLessThan", "DateLessThanIfExists"),
		newPlanCase("expiry-as-date.json", 3, `\"@DAY@\"`, `[\"@DAY@\",\"2099-01-01\"]`),
		newPlanCase("expiry-as-date.json", 3, "DateLessThan", "DateGreaterThan"),
		newPlanCase("expiry-as-date.json", 3, "Resource", "NotResource"),
		newPlanCase("expiry-as-date.json", 4, `\"Effect`, `\"NotPrincipal\":\"*\",\"Effect`),
		newPlanCase("remove-action.json", 4),
		newPlanCase("remove-action.json", 4, `s3:GetObject\",\"s3:DeleteObject`, "s3:*"),
		newPlanCase("remove-action.json", 3, `s3:GetObject\",\"s3:DeleteObject`, "s3:List*"),
		newPlanCase("log-group-grant.json", 0),
		newPlanCase("log-group-grant.json", 0, "log-group:app:*", "secret:app-??????"),
		newPlanCase("log-group-grant.json", 4, "log-group:app:*", "secret:app-??????", "logs:GetLogEvents", "secretsmanager:GetSecretValue"),
		newPlanCase("log-group-grant.json", 3, "app:*", "*"),
		newPlanCase("description-only.json", 0),
		newPlanCase("description-only.json", 0, "443", "22", "10.0.0.0/16", "0.0.0.0/0"),
		newPlanCase("description-only.json", 4, "443", "22", `old","cidr_ipv4":"10.0.0.0/16`, `old","cidr_ipv4":"0.0.0.0/0`, "10.0.0.0/16", "192.0.2.0/24"),
		newPlanCase("long-address.json", 4),
	},
	// The certificates of the original plan do not pass the edited one.
	"cp original.json plan.json\nexec declog plan plan.json --simulate-evidence $CLUSTER\nexec declog submit --terraform-plan plan.json $CONFIG\n" +
		"cp edited.json plan.json\nexpect-exit $CODE " + gateCommandLine + "cp original.json plan.json\nexec " + gateCommandLine +
		"expect-exit 1 " + strings.Replace(gateCommandLine, "\n", " --account 999988887777\n", 1): {
		newPlanCase("vpc-sandbox.json", 1, "vpc-0aaa", "vpc-0bbb"),
		newPlanCase("account-staging.json", 1, "111122223333", "444455556666"),
		newPlanCase("harmless.json", 1, `"ip_protocol"`, `"region":"us-east-1","ip_protocol"`),
		newPlanCase("expiry-as-date.json", 1, `"name_prefix":"reports"`, `"name":"guardrail"`),
	},
	// Operators must not approve a value that nobody knows.
	"expect-exit $CODE declog submit --terraform-plan edited.json $CONFIG\nstderr 'is unknown until the plan is applied'\n": {
		newPlanCase("rule-on-new-group.json", 1),
		newPlanCase("rule-on-new-group.json", 1, "0.0.0.0/0", "10.0.0.0/8"),
		newPlanCase("admin-on-new-role.json", 1),
	},
	"expect-exit $CODE declog plan edited.json\nstderr 'filtered or edited'\n": {
		newPlanCase("no-resource-changes.json", 1),
		newPlanCase("no-resource-changes.json", 1, "root_module", "outputs"),
	},
	"exec declog plan harmless.json --simulate-evidence $CLUSTER\ncp edited.json harmless.declog/evidence\n" +
		"expect-exit $CODE declog submit --terraform-plan harmless.json $CONFIG\nstderr 'holds a'\n! stderr EXAMPLE-PASSWORD\n" +
		"cp edited.json examples/commit-evidence/audit.jsonl\nexpect-exit $CODE declog submit examples/commit.json $CONFIG\nstderr 'holds a'\n": {
		newPlanCase("plan-with-password.json", 1),
		newPlanCase("plan-after-log-line.txt", 1),
		newPlanCase("plan-excerpt.json", 1),
	},
}

func TestPlansGiveExpectedExitCodes(t *testing.T) {
	t.Parallel()
	directory, now := t.TempDir(), time.Now().UTC()
	times := strings.NewReplacer("@NOW@", now.Format(time.RFC3339), "@SOON@", now.Add(8*time.Hour).Format(time.RFC3339), "@DAY@", now.AddDate(0, 0, 2).Format(time.DateOnly))
	readPlan := func(name string) string {
		return string(require.Value(os.ReadFile(filepath.Join("testdata/plans", name))))
	}
	for script, cases := range casesByScript {
		for index, test := range cases {
			original := readPlan(test.name)
			edited := strings.NewReplacer(test.edits...).Replace(original)
			if test.edits != nil && edited == original {
				t.Fatalf("edits %q do not change %s", test.edits, test.name)
			}
			archive := fmt.Sprintf("env CODE=%d\n%s-- original.json --\n%s\n-- edited.json --\n%s\n-- harmless.json --\n%s", test.expectedCode, script, original, edited, readPlan("harmless.json"))
			name := fmt.Sprintf("%s-%d-exits-%d.txtar", test.name, index, test.expectedCode)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(times.Replace(archive)), 0o600))
		}
	}
	testscript.Run(t, testscript.Params{Dir: directory, Cmds: scriptCommands, RequireExplicitExec: true, Setup: startErrorFreeCluster(t)})
}

// writeWideDisclosure writes a disclosure file that permits everything, for tests of something else.
func writeWideDisclosure(t *testing.T, directory string) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, disclosure.DefaultName), []byte("[['*']]\n'*' = '*'\n"), 0o600))
}
