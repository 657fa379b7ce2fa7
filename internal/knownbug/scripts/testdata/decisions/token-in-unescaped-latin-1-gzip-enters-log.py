#!/usr/bin/env python3
"""S7: a credential in gzip is refused. This JSON holds the gzip bytes as Latin-1 characters in UTF-8, as JSON.stringify writes them.

CONTROL=1 escapes the characters outside ASCII. The token is random.
"""
import gzip
import json
import random
import string

from devcluster import IS_CONTROL, DevCluster, build_deletion, run_script


def run_test(directory):
    cluster, change = DevCluster(directory, 4), build_deletion("bucket/orders")
    settings = "# settings of the job\nGITHUB_TOKEN=ghp_" + "".join(random.choices(string.ascii_letters + string.digits, k=36)) + "\n"
    trace = json.dumps(dict(body=gzip.compress(settings.encode()).decode("latin1")), ensure_ascii=IS_CONTROL)
    (directory / "trace.json").write_bytes(trace.encode())
    submission = cluster.submit_change(change, [*cluster.attest_deletion(change, "vault/orders"), dict(file="trace.json", kind="tool-output")])
    return submission.exit_code == 0, f"submit exits with {submission.exit_code}: {submission.outcome or submission.output[-200:]}"


run_script(run_test)
