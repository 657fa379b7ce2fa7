package terraform_test

import (
	"fmt"
	"testing"
)

const remoteState = "data.terraform_remote_state.b"

// formatRemoteState returns the members of a plan that has read remoteState, and whose output declog_public lists public.
func formatRemoteState(public string) string {
	return fmt.Sprintf(`"output_changes":{"declog_public":{"after":[%q]}},"prior_state":{"values":{"root_module":{"resources":[
		{"address":%q,"mode":"data","type":"terraform_remote_state","provider_name":"terraform.io/builtin/terraform",
		"values":{"outputs":{"topic":"t","tenant":"contract"}}}]}}}`, public, remoteState)
}

func TestRemoteOutputIsLoggedOnlyIfItIsDeclaredPublic(t *testing.T) {
	for _, test := range []struct {
		arguments, selector, public string
		isRefused                   bool
	}{
		{"", ".outputs.topic", ".outputs.topic", false},
		{"", ".outputs.tenant", ".outputs", false},
		{"", ".outputs.tenant", ".outputs.topic", true},
		{"", `.outputs["tenant"]`, ".outputs.topic", true},
		{"", ".outputs[var.key].topic", ".outputs.topic", true},
		{"", "", ".outputs.topic", true},
		{"", ".workspace", ".outputs.topic", false},
		{"count = 1", "[0].outputs.tenant", ".outputs.topic", true},
		{"count = 1", "[0].outputs.tenant", ".outputs", false},
		{"for_each = var.states", ".topic.outputs.tenant", ".outputs.topic", true},
	} {
		source := fmt.Sprintf(`data "terraform_remote_state" "b" { %s }
			locals { name = %s }
			resource "aws_sns_topic" "a" { name = local.name }`, test.arguments, remoteState+test.selector)
		_, err := readSavedPlan(t, formatCopyPlan("aws_sns_topic", "create", "", `"name":"t"`, formatRemoteState(remoteState+test.public)), source).ListChanges(nil)
		checkSensitiveError(t, err, test.isRefused, fmt.Sprintf("%+v", test))
	}
}
