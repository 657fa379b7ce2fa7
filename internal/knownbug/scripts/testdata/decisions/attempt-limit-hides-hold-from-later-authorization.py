#!/usr/bin/env python3
"""G4 (rest of V5-131): used-up attempts must not hide an attested hold. The hold arrives while its resource has no authorization and no pending proposal.

commit: a deletion whose evidence precedes the hold is submitted after it. approval: an escalation from before the hold is approved after it.
--control refuses the change that carries the hold twice instead of three times.
"""
import time

from devcluster import EXIT_ESCALATED, EXIT_REFUSED, IS_CONTROL, DevCluster, build_deletion, run_script


def submit_hold(cluster, resource):
    change = build_deletion(resource, "cleanup")
    evidence = [cluster.attest_approval(change), cluster.attest_backup(resource, "vault/eu")]
    for _ in range(2 if IS_CONTROL else 3):
        cluster.submit_change(change, evidence, EXIT_REFUSED)
    time.sleep(1)
    submission = cluster.submit_change(change, evidence + [cluster.attest_holds(resource, holds=["case 114"])])
    print(f"the proposal with the hold on {resource} is {submission.outcome}", flush=True)


def run_test(directory):
    cluster, passed = DevCluster(directory, 4), []
    change = build_deletion("bucket/orders")
    evidence = cluster.attest_deletion(change, "vault/eu")
    submit_hold(cluster, change["resource"])
    commit = cluster.submit_change(change, evidence)
    if cluster.run_gate(commit, "run-1").returncode == 0:
        passed.append("commit")

    change = build_deletion("bucket/invoices")
    evidence = cluster.attest_deletion(change, "vault/eu")
    for _ in range(3):
        cluster.submit_change(change, evidence[:2], EXIT_REFUSED)
    escalation = cluster.submit_change(change, evidence, EXIT_ESCALATED)
    submit_hold(cluster, change["resource"])
    cluster.approve_escalation(escalation)
    if cluster.run_gate(escalation, "run-2", "--accept-resolution").returncode == 0:
        passed.append("approval")
    return bool(passed), f"authorizations on evidence from before the hold that pass the gate: {passed}"


run_script(run_test)
