#!/usr/bin/env python3
"""V13: after the upgrade, a team approves an escalation whose only support is signed by an attestor's key that was replaced before the upgrade.
With CONTROL=1 the operators replace the key after the upgrade, together with a parameter."""
from attested_cluster import *
from calibration_upgrade import select_release_4, upgrade_cluster


async def judge_case(call):
    return build_verdict(call, "abstain" if call.lineage == "model-0" and not call.is_probe else "endorse")


def test_revocation(directory):
    select_release_4()
    cluster = AgentCluster(directory)
    cluster.judge_case = judge_case
    install_attested_policy(cluster)
    escalation = submit_evidence(cluster, "item/a", [attest_record(cluster, "forged.txt", "item/a", "signed with the leaked key")])
    replacement = "--register-attestor=attestor=" + cluster.create_client_files("new-attestor")
    if not IS_CONTROL:
        cluster.apply_change(replacement)
    upgrade_cluster(cluster)
    if IS_CONTROL:
        cluster.submit_edit("item/b")  # The ledger reaches version 5.
        cluster.apply_change(replacement, "--parameter=cooldown_ms=50m")
    return approve_as_team(cluster, escalation)


run_script(test_revocation)
