#!/usr/bin/env python3
"""W3, W4, G15: an HTTP upstream server is down while a call with an owner's approval arrives. The answer is `unavailable`, which
means "repeat the call later". Nothing was sent, so the retry after the server's return must be forwarded.

CONTROL=1 starts the upstream server first.
"""
from gateway_harness import *

SOURCE = '[[command]]\nkinds = ["approval"]\ncommand = ["python3", "find_approval.py"]\n'
PROGRAM = """
import json, sys
query = json.load(sys.stdin)
print(json.dumps({"approver": "user/ann", "role": "owner", "decision": "approved", "approved_at": "%s", "requester": query["caller"],
                  "action": query["action"], "resource": query["resource"], "content": query["content"]}))
"""


def run(deployment):
    write_text("find_approval.py", PROGRAM % format_time(-60))
    deployment.start_validators()
    deployment.start_attestor(SOURCE)
    deployment.start_gateway()
    if not IS_CONTROL:
        first = call_gateway("/jobs/payout", {"amount": 100}, key="run-1")
        require(first.status == "unavailable", f"the call during the outage got {first}")
    upstream = Upstream()
    retry = call_gateway("/jobs/payout", {"amount": 100}, key="run-1")
    return retry.status != "forwarded", f"the call was executed {len(upstream.requests)} times, and its last request got {retry}; entries {deployment.list_outcomes()}"


run_scenario(run)
