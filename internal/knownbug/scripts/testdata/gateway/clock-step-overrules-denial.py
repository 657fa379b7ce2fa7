#!/usr/bin/env python3
"""W3: operators deny a keyed call. A gateway's clock is then 2 hours ahead during one retry, as after a boot with a hardware clock in
local time, and is corrected. Later retries must be `refused` for the cooldown of 1 hour.

CONTROL=1 leaves the clock right.
"""
from clock_offsets import *


def send_call(**options):
    return call_gateway("/jobs/payout", {"amount": 100}, key="run-1", **options)


def run(deployment):
    upstream = Upstream()
    deployment.start_validators()
    deployment.start_attestor()
    start_gateway_with_offset(deployment, 0)
    deployment.run_command("governance", "suspend", "tool-call", "--reason", "review", *OPERATOR_KEYS[:2])
    escalation = send_call()
    require(escalation.status == "pending", f"the call did not escalate: {escalation}")
    deployment.run_command("escalations", "resolve", escalation.get_json()["entry"], "--deny", "--reason", "fraud", *OPERATOR_KEYS, expected_codes=(0, 7))
    deployment.run_command("governance", "apply", "--resume", "tool-call", *OPERATOR_KEYS)
    statuses = [send_call().status]
    require(statuses == ["refused"], f"the denied call got {statuses}")
    set_clock_offset(GATEWAY_PORT, 0 if IS_CONTROL else 7200)
    statuses.append(send_call(wait_s=1).status)
    set_clock_offset(GATEWAY_PORT, 0)
    time.sleep(8)
    statuses.append(send_call().status)
    return bool(upstream.requests), f"retries of the denied call got {statuses} before, during and after the wrong clock; it was executed {len(upstream.requests)} times; entries {deployment.list_outcomes()}"


run_scenario(run)
