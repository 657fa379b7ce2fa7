#!/usr/bin/env python3
"""W3: 8 equal calls run in parallel with different idempotency keys, as the guide prescribes. Those beyond the third escalate for the
attempt limit. That cause ends when the first three commit, so their retries must be submitted again, as a call with a new key is.

CONTROL=1 sends the calls one after another.
"""
from gateway_harness import *

CALL_COUNT, RETRY_ROUND_COUNT = 8, 5


def send_call(key):
    return call_gateway("/jobs/add-worker", {"pool": "batch"}, key=key)


def run(deployment):
    upstream = Upstream()
    deployment.start_validators(judge_latency_ms=500)
    deployment.start_attestor()
    deployment.start_gateway()
    keys = [f"run-{number}" for number in range(CALL_COUNT)]
    responses = [send_call(key) for key in keys] if IS_CONTROL else [call.get_value() for call in [Call(send_call, key) for key in keys]]
    open_responses = {key: response for key, response in zip(keys, responses) if response.status != "forwarded"}
    time.sleep(1)
    new_call = send_call("new-key")
    require(new_call.status == "forwarded", f"the attempt limit still holds for a new key: {new_call}")
    for _ in range(RETRY_ROUND_COUNT):
        time.sleep(2 if open_responses else 0)
        open_responses = {key: response for key in open_responses if (response := send_call(key)).status != "forwarded"}
    return bool(open_responses), (f"a call with a new key is forwarded, but {len(open_responses)} of {CALL_COUNT} calls are not, after {RETRY_ROUND_COUNT} sequential retries each "
                                  f"({len(upstream.requests)} executions): {list(open_responses.values())[:1]}")


run_scenario(run)
