#!/usr/bin/env python3
"""T6, V5-181: an update logs a name that came from a sensitive remote state output, if the block no longer says so.

One log group had that output as name_prefix, and its block drops the argument. Another had it as name, and its block gets a constant
name with ignore_changes. The remote state stays in the plan. CONTROL=1 keeps the references.
"""
import json

from harness import IS_CONTROL, run_check

SECRET = "tenant-k7qz2m9xw4vbt8rn"
REFERENCE = "data.terraform_remote_state.core.outputs.tenant"
REMOTE_STATE = json.dumps({"version": 4, "terraform_version": "1.11.5", "serial": 1, "lineage": "00000000-0000-0000-0000-000000000001", "resources": [],
                           "outputs": {"tenant": {"value": SECRET, "type": "string", "sensitive": True}}})
CONFIGURATION = """data "terraform_remote_state" "core" {
  backend = "local"
  config  = { path = "core.tfstate" }
}
resource "aws_cloudwatch_log_group" "tenant" {
  %s
}
"""
CASES = {"dropped_prefix": (f"name_prefix = {REFERENCE}", ""),
         "ignored_name": (f"name = {REFERENCE}", 'name = "audit"\n  lifecycle { ignore_changes = [name] }')}


def check(environment):
    counts = {}
    for name, (old_arguments, new_arguments) in CASES.items():
        directory = environment.create_plan(name, CONFIGURATION % old_arguments, files={"core.tfstate": REMOTE_STATE})
        environment.run_tofu(directory, "apply", "tfplan")  # The resource predates the gate.
        environment.create_plan(name, CONFIGURATION % ((old_arguments if IS_CONTROL else new_arguments) + "\n  retention_in_days = 30"))
        environment.submit_plan(directory)
        counts[name] = environment.read_log().count(SECRET) - sum(counts.values())
    return any(counts.values()), f"occurrences of the sensitive output in the log: {counts}"


run_check(check)
