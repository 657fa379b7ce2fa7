#!/usr/bin/env python3
"""T10, V5-264: a new description of a kept inline rule evades a restriction of firewall.update_metadata if its block also gains a CIDR.

CONTROL=1 changes only the description.
"""
import json

from harness import GROUP_ID, IS_CONTROL, VPC_ID, build_group_state, run_check

OLD_RULE = {"cidr_blocks": ["10.1.0.0/24"], "description": "payments", "from_port": 5432, "to_port": 5432, "protocol": "tcp",
            "ipv6_cidr_blocks": [], "prefix_list_ids": [], "security_groups": [], "self": False}
CONFIGURATION = f"""resource "aws_security_group" "database" {{
  name   = "database"
  vpc_id = "{VPC_ID}"
  ingress {{
    cidr_blocks = {json.dumps(["10.1.0.0/24"] + ([] if IS_CONTROL else ["10.2.0.0/24"]))}
    description = "reporting"
    from_port   = 5432
    to_port     = 5432
    protocol    = "tcp"
  }}
}}
"""


def check(environment):
    environment.place_restriction(f"security-group/{GROUP_ID}", "--action", "firewall.update_metadata")
    state = build_group_state("database")
    state["instances"][0]["attributes"].update(ingress=[OLD_RULE], egress=[], tags={}, tags_all={})
    directory = environment.create_plan("plan", CONFIGURATION, [state], plan_flags=["-refresh=false"])
    has_passed = environment.submit_plan(directory).returncode == 0 and environment.run_gate(directory).returncode == 0
    return has_passed, f"gate passed = {has_passed}"


run_check(check)
