#!/usr/bin/env python3
"""O1, O13: after the upgrade, every change that begins an epoch is refused if the latest epoch of release 0.4 removed a validator.

Release 0.4 removes validator-04, `member handover` says that it can be shut down, and its disk is deleted. The validators are upgraded
as CHANGELOG.md says. The same client, with the same epoch store, then changes a parameter. Control: the restarts keep release 0.4.
"""
from operations_harness import DECLOG, IS_CONTROL, RELEASES, SetupError, run_test


def test(cluster):
    cluster.create_deployment(5, binary=RELEASES[4])
    cluster.start_nodes(*cluster.members)
    cluster.wait_for_ready()
    cluster.submit_proposal()
    cluster.apply_change("--remove-member", "validator-04", "--allow-uncalibrated")
    cluster.members.remove(4)
    for _ in range(10):
        if "validator-04 can be shut down" in cluster.run_client("member", "handover", "--timeout", "30s").output:
            break
    else:
        raise SetupError("release 0.4 does not release validator-04")
    cluster.stop_nodes(4)
    cluster.delete_data(4)
    cluster.binary = RELEASES[4] if IS_CONTROL else DECLOG
    cluster.stop_all_nodes()
    cluster.start_nodes(*cluster.members)
    cluster.wait_for_ready()
    change = cluster.apply_change("--parameter", "cooldown_ms=50m", "--timeout", "20s", check=False)
    return int(change.returncode != 0), f"the parameter change exits with {change.returncode}: {change.output[-400:]}"


run_test(test)
