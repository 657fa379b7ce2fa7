#!/usr/bin/env python3
"""V13, escalations.md: a team cannot approve a change that the operators have denied within 90 days. With CONTROL=1 they deny it after the upgrade."""
from calibration_upgrade import *


async def judge_case(call):
    return build_verdict(call, "abstain" if call.lineage == "model-0" and not call.is_probe else "endorse")


def test_denial(directory):
    select_release_4()
    cluster = AgentCluster(directory)
    cluster.judge_case = judge_case
    cluster.install_profile()
    cluster.register_team("web", ["item/*"], [dict(name="ann", public_key=cluster.create_client_files("ann"))])
    first = cluster.submit_escalation("item/a")
    if IS_CONTROL:
        upgrade_cluster(cluster)
    cluster.check_command("escalations", "resolve", first["index"], "--deny", "--reason=never", *cluster.config_flags, *cluster.operator_flags)
    if not IS_CONTROL:
        upgrade_cluster(cluster)
    second = cluster.submit_escalation("item/a")
    result = cluster.run_command("escalations", "review", second["index"], "--config=ann.toml", "--timeout=10s", input_text="approve\n")
    state = cluster.get_escalation_state(second["index"])
    is_passed = state == "approved" and cluster.run_gate_on_approval(second).returncode == 0
    return state == "approved", f"the resubmission of the denied change is {state}; the gate passes it: {is_passed}; review: {result.output[-250:]}"


run_script(test_denial)
