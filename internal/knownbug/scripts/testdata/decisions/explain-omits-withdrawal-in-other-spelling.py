#!/usr/bin/env python3
"""G4, K15: `explain` reports the withdrawal for which the gate denies a commit.

The deletion of ARN db/orders commits. A deletion of db:orders is then refused on a newer hold. CONTROL=1 uses one spelling for both.
"""
import time
from devcluster import IS_CONTROL, DevCluster, build_deletion, run_script

PREFIX = "arn:aws:rds:eu-west-1:111122223333:"
COMMITTED, HELD = PREFIX + "db/orders", PREFIX + "db:orders"


def run_test(directory):
    cluster = DevCluster(directory)
    change, other = build_deletion(HELD if IS_CONTROL else COMMITTED), build_deletion(HELD, "cleanup")
    commit = cluster.submit_change(change, cluster.attest_deletion(change, "vault/eu"), 0)
    time.sleep(1)
    cluster.submit_change(other, [cluster.attest_approval(other), cluster.attest_backup(HELD, "vault/eu"), cluster.attest_holds(HELD, holds=["case 114"])], 3)
    explanation = cluster.check_command("explain", commit.index, *cluster.config_flags)
    print([line for line in explanation.split("\n") if "claim" in line.lower() or "withdraw" in line.lower()])
    is_reported, is_denied = "withdrawn" in explanation.lower(), cluster.run_gate(commit, "run-1").returncode != 0
    return is_reported != is_denied, f"explain reports a withdrawal: {is_reported}; the gate denies the commit: {is_denied}"


run_script(run_test)
