#!/usr/bin/env python3
"""W3: a keyed call is executed. A gateway's clock is then 8 days ahead during one retry, and is corrected. A later retry at another instance must get `completed`.

CONTROL=1 leaves the clock right.
"""
from clock_offsets import *


def send_call(**options):
    return call_gateway("/jobs/payout", {"amount": 100}, key="run-1", **options).status


def run(deployment):
    upstream = Upstream()
    deployment.start_validators()
    deployment.start_attestor()
    start_gateway_with_offset(deployment, 0)
    deployment.start_gateway(port=GATEWAY_PORT + 1)
    statuses = [send_call(), send_call()]
    require(statuses == ["forwarded", "completed"], f"the call and its retry got {statuses}")
    set_clock_offset(GATEWAY_PORT, 0 if IS_CONTROL else 8 * 86400)
    statuses.append(send_call(wait_s=1))
    set_clock_offset(GATEWAY_PORT, 0)
    time.sleep(8)
    statuses.append(send_call(port=GATEWAY_PORT + 1))
    return len(upstream.requests) > 1, f"4 requests with one idempotency key got {statuses}; the call was executed {len(upstream.requests)} times"


run_scenario(run)
