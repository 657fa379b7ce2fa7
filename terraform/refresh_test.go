package terraform_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/terraform"
)

// V5-80, L7: each plan equals one in which -target, -refresh=false or TF_AWS_IGNORE_TAGS_KEYS has omitted a protecting tag.
func TestChangeThatDependsOnExistingTagsCommitsOnlyInARefreshedPlan(t *testing.T) {
	rule := formatIngress("10.1.0.0/24", 8443, 8443)
	for resource, expected := range map[string]string{
		formatResource(ruleType+".a", "create", "", rule):                                                           "escalated",
		formatResource(ruleType+".a", "delete", rule, ""):                                                           "escalated",
		formatResource("aws_security_group.a", "update", formatInlineRules(), formatInlineRules("10.1.0.0/16", "")): "escalated",
		formatResource("aws_iam_role_policy.a", "create", "", formatPrincipalPolicy("role", "ci")):                  "escalated",
		formatResource("aws_s3_bucket.a", "delete", `"arn":"arn:aws:s3:::a"`, ""):                                   "escalated",
		formatResource("aws_iam_group_policy.a", "create", "", formatPrincipalPolicy("group", "ci")):                "committed",
		formatResource("aws_security_group.a", "create", "", `"vpc_id":"vpc-1","ingress":[{`+rule+`}]`):             "committed",
	} {
		plan := permitAll(require.Value(createSavedPlan(t, formatResources(resource), "").ReadPlan(t.Context())))
		if actual := predictPlanOutcome(plan); actual != expected {
			t.Errorf("%s is %s, expected %s", resource, actual, expected)
		}
		if changes := require.Value(terraform.CreateApplication(t.TempDir(), plan)).Workspace.Changes; hasEscalation(changes) {
			t.Errorf("an application, which reads the tags, has the changes %q", summarizeChanges(changes))
		}
		if actual := predictPlanOutcome(markRefreshed(plan)); actual != "committed" {
			t.Errorf("%s is %s in a refreshed plan, expected committed", resource, actual)
		}
	}
}

// createPlanner returns a saved plan that does not exist yet. Its mock of `plan` prints its arguments.
func createPlanner(t *testing.T) terraform.SavedPlan {
	original, path := createSavedPlan(t, formatTaggedRule(`"tags_all":{}`), ""), filepath.Join(t.TempDir(), "tfplan")
	const script = `archive=$1 path=$2; shift 2; if [ "$1" = plan ]; then echo "$@"; cp "$archive" "$path"; else cat "$0"; fi`
	return terraform.SavedPlan{Path: path, Command: []string{"sh", "-c", script, original.Command[3], original.Path, path}}
}

func TestWorkspaceRecordsTheRefreshOfOnePlan(t *testing.T) {
	saved, directory := createPlanner(t), t.TempDir()
	var output strings.Builder
	require.Value(terraform.CreateWorkspace(directory,
		permitAll(require.Value(saved.CreatePlan(t.Context(), []string{"-var=a=b c", "-destroy"}, &output)))))
	if expected := "plan -input=false -var=a=b c -destroy -refresh=true -out=" + saved.Path + "\n"; output.String() != expected {
		t.Errorf("arguments are %q, expected %q", output.String(), expected)
	}
	if changes := require.Value(terraform.OpenWorkspace(directory,
		permitAll(require.Value(saved.ReadPlan(t.Context()))))).Changes; hasEscalation(changes) {
		t.Errorf("the created plan has the changes %q, expected no escalation", summarizeChanges(changes))
	}
	other := permitAll(require.Value(createSavedPlan(t, formatTaggedRule(`"tags_all":{}`),
		"# other").ReadPlan(t.Context())))
	if changes := require.Value(terraform.CreateWorkspace(directory, other)).Changes; !hasEscalation(changes) {
		t.Errorf("another plan in the same workspace has the changes %q, expected an escalation", summarizeChanges(changes))
	}
}

func TestPlanIsNotCreatedWithAnIncompleteRefresh(t *testing.T) {
	saved := createPlanner(t)
	for _, option := range []string{"-refresh=false", "--refresh=false", "-target=a.b", "-exclude=a.b", "-target-file=a", "-refresh-only", "-state=a", "-variable"} {
		_, err := saved.CreatePlan(t.Context(), []string{"-no-color", option}, io.Discard)
		require.ErrorContains(t, err, "option 2 of the planning command")
	}
	for name, value := range map[string]string{"TF_CLI_ARGS": "-no-color '-target=a.b'", "TF_CLI_ARGS_plan": "-refresh=false", "TF_AWS_IGNORE_TAGS_KEYS": "change-freeze"} {
		t.Setenv(name, value)
		_, err := saved.CreatePlan(t.Context(), nil, io.Discard)
		require.ErrorContains(t, err, name+" ")
		t.Setenv(name, "")
	}
	_, err := os.Stat(saved.Path)
	require.ErrorIs(t, err, os.ErrNotExist)
	permitAll(require.Value(saved.CreatePlan(t.Context(), nil, io.Discard)))
	saved.Command[2] = strings.Replace(saved.Command[2], "cp ", "true ", 1)
	_, err = saved.CreatePlan(t.Context(), nil, io.Discard)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.WriteFile(saved.Path, []byte(`{"remote_plan_format":1}`), 0o600))
	_, err = saved.CreatePlan(t.Context(), nil, io.Discard)
	require.ErrorIs(t, err, terraform.ErrSavedPlanRequired)
}
