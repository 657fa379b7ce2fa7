#!/usr/bin/env python3
"""T9, V5-80: gate commits a rule of a frozen group in a plan with -target, which has not read the group's data source again.

The state has that data source from before the freeze. CONTROL=1 omits -target.
"""
from harness import GROUP_ID, IS_CONTROL, build_rule_configuration, run_check

OWNER = f'data "aws_security_group" "database" {{\n  id = "{GROUP_ID}"\n}}\n'


def check(environment):
    environment.mock.security_groups[GROUP_ID] = {}
    environment.run_tofu(environment.write_configuration("plan", OWNER), "apply", "-auto-approve")
    environment.mock.security_groups[GROUP_ID] = {"change-freeze": "true"}
    directory = environment.create_plan("plan", OWNER + build_rule_configuration("reporting", f'"{GROUP_ID}"', '"10.20.0.0/16"'),
                                        plan_flags=[] if IS_CONTROL else ["-target=aws_vpc_security_group_ingress_rule.reporting"])
    has_passed = environment.run_pipeline(directory)
    return has_passed, f"gate passed = {has_passed}; rules added to the frozen group: {len(environment.mock.list_writes('AuthorizeSecurityGroupIngress'))}"


run_check(check)
