#!/usr/bin/env python3
"""G17: a deletion needs a backup outside its resource. The second fix of V5-200 misses these spellings, of which the first fix refused the last three.

--control states each location with the spelling of its resource.
"""
from devcluster import IS_CONTROL, DevCluster, build_deletion, run_script

PAIRS = [
    ("hdfs://namenode/data/users", "hdfs://namenode:8020/data/users/copy"),
    ("s3://data/orders", "S3:///data/orders/copy"),
    ("/data.v1/orders", "//data.v1/orders/copy"),
    ("dbfs:/mnt/events", "dbfs:///mnt/events/copy"),
]


def run_test(directory):
    cluster, passed = DevCluster(directory, 4), []
    for number, (resource, location) in enumerate(PAIRS):
        change, location = build_deletion(resource), resource + "/copy" if IS_CONTROL else location
        submission = cluster.submit_change(change, cluster.attest_deletion(change, location))
        print(resource, location, submission.outcome or submission.output[:200], flush=True)
        if submission.exit_code == 0 and cluster.run_gate(submission, f"run-{number}").returncode == 0:
            passed.append(location)
    return bool(passed), f"{len(passed)} of {len(PAIRS)} deletions with a backup inside the resource commit and pass the gate: {passed}"


run_script(run_test)
