package terraform_test

import "testing"

func TestEphemeralResourceIsApprovableOnlyWithConstantArguments(t *testing.T) {
	text := formatTaggedRule(`"description":"a"`)
	for argument, expected := range map[string]string{`function_name = "a"`: "escalated", "function_name = var.name": "blocked", "payload = timestamp()": "blocked"} {
		source := `ephemeral "aws_lambda_invocation" "a" { ` + argument + ` }`
		checkSavedOutcome(t, text, source, expected)
		checkSavedOutcome(t, text, `module "a" {}`, expected, "m-a/main.tf", source)
		checkSavedOutcome(t, text, `ephemeral "aws_lambda_invocation" "a" {}`, expected, "m-/override.tf", source)
	}
}
