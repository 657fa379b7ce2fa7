#!/usr/bin/env python3
"""T6, V5-204: an update of a role logs its ARN, whose path came from a sensitive remote state output and is kept by ignore_changes.

The remote state stays in the plan. CONTROL=1 has the path as a reference to that output.
"""
import json

from awsmock import ACCOUNT, TRUST_POLICY
from harness import IS_CONTROL, build_state_resource, run_check

SECRET = "tenant-k7qz2m9xw4vbt8rn"
REMOTE_STATE = json.dumps({"version": 4, "terraform_version": "1.11.5", "serial": 1, "lineage": "00000000-0000-0000-0000-000000000001", "resources": [],
                           "outputs": {"tenant": {"value": SECRET, "type": "string", "sensitive": True}}})
ARGUMENT = 'path = "/${data.terraform_remote_state.core.outputs.tenant}/"' if IS_CONTROL else "lifecycle { ignore_changes = [path] }"
CONFIGURATION = f"""data "terraform_remote_state" "core" {{
  backend = "local"
  config  = {{ path = "core.tfstate" }}
}}
resource "aws_iam_role" "app" {{
  name                 = "app"
  max_session_duration = 7200
  assume_role_policy   = {json.dumps(TRUST_POLICY)}
  {ARGUMENT}
}}
"""


def check(environment):
    state = build_state_resource("aws_iam_role", "app", {
        "id": "app", "name": "app", "path": f"/{SECRET}/", "arn": f"arn:aws:iam::{ACCOUNT}:role/{SECRET}/app", "assume_role_policy": TRUST_POLICY,
        "max_session_duration": 3600, "force_detach_policies": False})
    environment.submit_plan(environment.create_plan("plan", CONFIGURATION, [state], files={"core.tfstate": REMOTE_STATE}, plan_flags=["-refresh=false"]))
    count = environment.read_log().count(SECRET)
    return count > 0, f"occurrences of the sensitive output in the log: {count}"


run_check(check)
