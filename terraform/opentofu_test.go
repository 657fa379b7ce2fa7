//go:build integration

package terraform_test

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidwall/gjson"
	"github.com/tidwall/pretty"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
	"github.com/pilgrim-cloud/declog/terraform/disclosure"
)

var updateExample = flag.Bool("update", false, "rewrite examples/terraform/plan.json")

// providerConfiguration leaves one request, for the account, to a local server. With its last two lines, the JSON alone can commit.
const providerConfiguration = `provider "aws" {
  region                      = "eu-west-1"
  access_key                  = "example"
  secret_key                  = "example"
  skip_metadata_api_check     = true
  allowed_account_ids         = ["111122223333"]
  default_tags {}
}`

const outsideOwnerGap = "the plan does not show whether its security group or principal asserts a restriction: add a data source for it, or use 'declog apply'"

const callerIdentity = `<GetCallerIdentityResponse><GetCallerIdentityResult>
<Arn>arn:aws:iam::111122223333:user/example</Arn><Account>111122223333</Account>
</GetCallerIdentityResult></GetCallerIdentityResponse>`

// createPlan runs OpenTofu on a copy of sourceDirectory. The AWS provider is in the directory plugins beside
// the bin directory of tofu, where conda-forge installs it.
func createPlan(t *testing.T, sourceDirectory string) (saved terraform.SavedPlan, text []byte) {
	t.Helper()
	executable, err := exec.LookPath("tofu")
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("Action") == "GetCallerIdentity" {
			fmt.Fprint(writer, callerIdentity)
			return
		}
		t.Errorf("planning made the request %s %s, expected none", request.Method, request.URL)
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(sourceDirectory)))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "provider.tf"), []byte(providerConfiguration), 0o600))
	var output []byte
	for _, arguments := range [][]string{
		{"init", "-plugin-dir", filepath.Join(filepath.Dir(executable), "..", "plugins")},
		{"plan", "-refresh=false", "-out", "plan"},
		{"show", "-json", "plan"},
	} {
		var stderr bytes.Buffer
		command := exec.CommandContext(t.Context(), executable, arguments...)
		command.Dir, command.Stderr = directory, &stderr
		command.Env = []string{"HOME=" + directory, "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + server.URL}
		if output, err = command.Output(); err != nil {
			t.Fatalf("tofu %s: %v\n%s", arguments[0], err, &stderr)
		}
	}
	return terraform.SavedPlan{Path: filepath.Join(directory, "plan")}, output
}

func TestOpenTofuReproducesExamplePlan(t *testing.T) {
	t.Parallel()
	const examplePath = "../examples/terraform/plan.json"
	_, plan := createPlan(t, filepath.Dir(examplePath))
	if *updateExample {
		require.NoError(t, os.WriteFile(examplePath, pretty.PrettyOptions(plan, &pretty.Options{Width: 120, Indent: "  "}), 0o644))
	}
	example, err := os.ReadFile(examplePath)
	require.NoError(t, err)
	summarizeAtPlanTime := func(text []byte) []string {
		parsed := markRefreshed(require.Value(terraform.ParsePlan(bytes.NewReader(text))))
		parsed.Disclosure = require.Value(disclosure.ReadFile(filepath.Join(filepath.Dir(examplePath),
			disclosure.DefaultName)))
		parsed.ReferenceTime = gjson.GetBytes(text, "timestamp").Time()
		return summarizeChanges(require.Value(parsed.ListChanges(nil)))
	}
	actual, expected := summarizeAtPlanTime(plan), summarizeAtPlanTime(example)
	if len(actual) != 3 || !slices.Equal(actual, expected) {
		t.Errorf("changes are %q, expected the three changes %q", actual, expected)
	}
}

func TestOpenTofuPlanWithEveryKindOfChange(t *testing.T) {
	t.Parallel()
	saved, plan := createPlan(t, "testdata/mixed")
	changes := listSavedChanges(t, saved)
	checkSummaries(t, changes, []string{
		"data.delete arn:aws:logs:eu-west-1:111122223333:log-group:old",
		"unmapped: no domain covers the creation or update of a data store; " + newerDataGap + "; " + unseenTagGap,
		`access.grant arn:aws:s3:::logs user/bob ["s3:GetObject"] ["arn:aws:s3:::logs/*"] 876000`,
		"unmapped: " + outsideOwnerGap,
		"firewall.add_rule terraform/aws_security_group.new ingress tcp 0.0.0.0/0 22 22",
		"firewall.add_rule terraform/aws_security_group.new ingress tcp ::/0 22 22",
		"firewall.add_rule terraform/aws_security_group.new egress all 10.0.0.0/8 0 65535",
		"firewall.remove_rule security-group/sg-2 ingress tcp 10.2.0.0/16 443 443",
		"firewall.add_rule security-group/sg-2 ingress tcp 10.3.0.0/16 443 443",
		"firewall.add_rule security-group/sg-1 egress udp 10.0.0.2/32 53 53",
		"unmapped: " + outsideOwnerGap,
		"unmapped: resource type aws_ssm_parameter of provider registry.terraform.io/hashicorp/aws has no mapping",
		"firewall.add_rule security-group/sg-1 egress all fd00::/8 0 65535",
		"unmapped: a provisioner runs commands; " + outsideOwnerGap,
	})
	for _, secret := range []string{"marked-secret", "unmarked-secret"} {
		if !bytes.Contains(plan, []byte(secret)) || bytes.Contains(fmt.Append(nil, changes), []byte(secret)) {
			t.Errorf("%q must be in the plan and in none of the changes", secret)
		}
	}
}

func TestOpenTofuPlanWithStateOperationsAndPostponedReads(t *testing.T) {
	t.Parallel()
	const invocation = "unmapped: resource type aws_lambda_invocation of provider registry.terraform.io/hashicorp/aws has no mapping"
	saved, _ := createPlan(t, "testdata/lifecycle")
	checkSummaries(t, listSavedChanges(t, saved), []string{
		invocation,
		invocation,
		`unmapped: actions "forget" have no mapping`,
		"data.delete arn:aws:logs:eu-west-1:111122223333:log-group:deposed",
		"unmapped: " + newerDataGap + "; " + unseenTagGap,
		"firewall.add_rule security-group/sg-1 egress all 10.0.0.0/8 0 65535",
		"unmapped: " + outsideOwnerGap,
	})
}
