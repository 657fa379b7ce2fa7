#!/usr/bin/env python3
"""W3, W4, G5: the only gateway's clock is 5 s ahead, which is within the 60 s that clients may have. After an executed call,
an equal call with another idempotency key has new evidence, so it must be forwarded or `pending`.

CONTROL=1 leaves the clock right.
"""
from clock_offsets import *


def run(deployment):
    Upstream()
    deployment.start_validators()
    deployment.start_attestor()
    start_gateway_with_offset(deployment, 0 if IS_CONTROL else 5)
    first = call_gateway("/jobs/restart", {}, key="run-1")
    require(first.status == "forwarded", f"the first call was not forwarded: {first}")
    time.sleep(1)
    second = call_gateway("/jobs/restart", {}, key="run-2")
    return second.status == "refused", f"the second call got {second}; entries {deployment.list_outcomes()}"


run_scenario(run)
