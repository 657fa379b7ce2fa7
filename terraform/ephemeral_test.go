package terraform_test

import "testing"

func TestEphemeralResourceWithoutInstancesHasNoEffect(t *testing.T) {
	const variables = `variable "is_enabled" { type = bool }
	variable "size" { type = number }
	variable "is_applying" { ephemeral = true }
	`
	text := addMembers(formatTaggedRule(`"description":"a"`),
		`"variables":{"is_enabled":{"value":"false"},"size":{"value":1.00000000000000000001},"is_applying":{"value":false}}`)
	for argument, expected := range map[string]string{
		"count = 0": "committed", "for_each = {}": "committed", "count = var.is_enabled ? 1 : 0": "committed",
		"": "escalated", "count = 1": "escalated", "for_each = { a = 1 }": "escalated", "count = var.is_enabled == false ? 1 : 0": "escalated",
		"count = var.size == 1 ? 0 : 1": "escalated", "count = var.is_applying ? 1 : 0": "escalated", "count = terraform.applying ? 1 : 0": "escalated",
		`count = fileexists("a") ? 1 : 0`: "escalated", "for_each = aws_vpc.a": "escalated",
	} {
		checkSavedOutcome(t, text, variables+`ephemeral "aws_lambda_invocation" "a" { `+argument+` }`, expected)
		checkSavedOutcome(t, text, variables+`module "a" { `+argument+` }`, expected, "m-a/main.tf", `ephemeral "aws_lambda_invocation" "a" {}`)
	}
	checkSavedOutcome(t, text, `ephemeral "aws_lambda_invocation" "a" { count = 0 }`, "escalated", "m-/override.tf", `ephemeral "aws_lambda_invocation" "a" { count = 1 }`)
}
