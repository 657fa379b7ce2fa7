#!/usr/bin/env python3
"""T6, V5-204: an update logs a name from a sensitive remote state output, if its block now sets name to a null variable.

The provider keeps the old name. The remote state stays in the plan. CONTROL=1 omits the argument.
"""
import json

from harness import IS_CONTROL, build_log_group_state, run_check

SECRET = "tenant-k7qz2m9xw4vbt8rn"
REMOTE_STATE = json.dumps({"version": 4, "terraform_version": "1.11.5", "serial": 1, "lineage": "00000000-0000-0000-0000-000000000001", "resources": [],
                           "outputs": {"tenant": {"value": SECRET, "type": "string", "sensitive": True}}})
CONFIGURATION = """data "terraform_remote_state" "core" {
  backend = "local"
  config  = { path = "core.tfstate" }
}
variable "name" {
  type    = string
  default = null
}
resource "aws_cloudwatch_log_group" "tenant" {
  %s
  retention_in_days = 30
}
"""


def check(environment):
    environment.mock.log_groups[SECRET] = {}
    name = SECRET  # The state is that after name = data.terraform_remote_state.core.outputs.tenant.
    directory = environment.create_plan("plan", CONFIGURATION % ("" if IS_CONTROL else "name = var.name"), [build_log_group_state("tenant", name)],
                                        files={"core.tfstate": REMOTE_STATE})
    environment.submit_plan(directory)
    count = environment.read_log().count(name)
    return count > 0, f"occurrences of the name in the log: {count}"


run_check(check)
