#!/usr/bin/env python3
"""W3, W4: one of two instances has a clock that is 2 s ahead. A caller without idempotency keys sets a value to "on", "off" and "on",
and waits for each response. The third call is a new change, so it must be forwarded.

CONTROL=1 leaves the clock right.
"""
from clock_offsets import *


def run(deployment):
    upstream = Upstream()
    deployment.start_validators()
    deployment.start_attestor()
    start_gateway_with_offset(deployment, 0 if IS_CONTROL else 2)
    deployment.start_gateway(port=GATEWAY_PORT + 1)
    responses = [call_gateway("/jobs/firewall", {"state": state}, port=GATEWAY_PORT + offset) for state, offset in (("on", 0), ("off", 1), ("on", 1))]
    require(responses[0].status == responses[1].status == "forwarded", f"the first two calls got {responses[:2]}")
    return responses[2].status != "forwarded", f"the calls on, off, on got {[response.status for response in responses]}; the upstream server's last request is {upstream.requests[-1][1]}"


run_scenario(run)
