#!/usr/bin/env python3
"""G17: a deletion needs a backup outside its resource. The backup of file:///data/orders is at file:////data/orders/copy, which is inside it.

CONTROL=1 leaves out the fourth slash.
"""
from devcluster import IS_CONTROL, DevCluster, build_deletion, run_script

RESOURCE, LOCATION = "file:///data/orders", "file:///data/orders/copy" if IS_CONTROL else "file:////data/orders/copy"


def run_test(directory):
    cluster, change = DevCluster(directory), build_deletion(RESOURCE)
    submission = cluster.submit_change(change, cluster.attest_deletion(change, LOCATION))
    is_passed = submission.exit_code == 0 and cluster.run_gate(submission, "run-1").returncode == 0
    return submission.exit_code == 0, f"the deletion of {RESOURCE} with its backup at {LOCATION} is {submission.outcome}; the gate passes it: {is_passed}"


run_script(run_test)
