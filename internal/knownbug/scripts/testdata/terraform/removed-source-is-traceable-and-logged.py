#!/usr/bin/env python3
"""L17: a plan that removes a resource and its secret source logs the name, although prior_state names that source in depends_on.

The journal says that this plan equals one whose name was always public. CONTROL=1 keeps the data source.
"""
import json

from harness import IS_CONTROL, run_check

SECRET = "tenant-k7qz2m9xw4vbt8rn"
REMOTE_STATE = json.dumps({"version": 4, "terraform_version": "1.11.5", "serial": 1, "lineage": "00000000-0000-0000-0000-000000000001", "resources": [],
                           "outputs": {"tenant": {"value": SECRET, "type": "string", "sensitive": True}}})
SOURCE = """data "terraform_remote_state" "core" {
  backend = "local"
  config  = { path = "core.tfstate" }
}
"""
RESOURCE = 'resource "aws_cloudwatch_log_group" "tenant" {\n  name = data.terraform_remote_state.core.outputs.tenant\n}\n'


def check(environment):
    directory = environment.write_configuration("plan", SOURCE + RESOURCE, files={"core.tfstate": REMOTE_STATE})
    environment.run_tofu(directory, "apply", "-auto-approve")  # The resource predates the gate.
    environment.create_plan("plan", SOURCE if IS_CONTROL else "")
    plan = json.loads(environment.run_tofu(directory, "show", "-json", "tfplan").stdout)
    dependencies = {resource["address"]: resource.get("depends_on") for resource in plan["prior_state"]["values"]["root_module"]["resources"]}
    environment.submit_plan(directory)
    count = environment.read_log().count(SECRET)
    return count > 0, f"occurrences of the sensitive output in the log: {count}; depends_on in prior_state: {dependencies}"


run_check(check)
