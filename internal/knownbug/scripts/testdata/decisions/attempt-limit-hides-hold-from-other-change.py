#!/usr/bin/env python3
"""G4 (rest of V5-131): used-up attempts must not keep an attested hold from withdrawing an authorization of the resource.

A deletion commits. Another deletion of the resource is refused three times because it has no hold status, and is then submitted with a newer one
that reports a hold. CONTROL=1 has it refused only twice.
"""
import time
from devcluster import EXIT_COMMITTED, EXIT_REFUSED, IS_CONTROL, DevCluster, build_deletion, run_script

RESOURCE = "bucket/orders"


def run_test(directory):
    cluster, change, other = DevCluster(directory), build_deletion(RESOURCE), build_deletion(RESOURCE, "cleanup")
    commit = cluster.submit_change(change, cluster.attest_deletion(change, "vault/eu"), EXIT_COMMITTED)
    evidence = [cluster.attest_approval(other), cluster.attest_backup(RESOURCE, "vault/eu")]
    for _ in range(2 if IS_CONTROL else 3):
        cluster.submit_change(other, evidence, EXIT_REFUSED)
    time.sleep(1)
    submission = cluster.submit_change(other, evidence + [cluster.attest_holds(RESOURCE, holds=["case 114"])])
    gate = cluster.run_gate(commit, "run-1")
    return gate.returncode == 0, f"the proposal with the hold is {submission.outcome}; the gate on the earlier commit exited with {gate.returncode}, expected 1"


run_script(run_test)
