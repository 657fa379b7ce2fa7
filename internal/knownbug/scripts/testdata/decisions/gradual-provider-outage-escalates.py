#!/usr/bin/env python3
"""C31: a provider's failure that also affects the probe escalates nothing and uses no attempt.

A provider that all agents share degrades before it fails: for 3 s it answers half of the requests with status 500, then every request for 5 s,
whether probe or case. It then recovers, long before any deadline. CONTROL=1 fails every request for all 8 s.
"""
import collections, random, time
from agentcluster import AgentCluster, Response, build_correct_verdict
from devcluster import IS_CONTROL, run_script

PARTIAL_S, TOTAL_S, PROPOSAL_COUNT = 3, 8, 30



def run_test(directory):
    cluster = AgentCluster(directory, parameters=dict(judge_timeout_ms="15s", decision_deadline_ms="25s"))
    cluster.install_profile("--no-panels")
    cluster.check_commit("first")
    started_at_s, generator, probe_results = time.time(), random.Random(1), collections.Counter()

    async def judge_case(call):
        elapsed_s = call.started_at_s - started_at_s
        is_failed = elapsed_s < TOTAL_S and (IS_CONTROL or elapsed_s >= PARTIAL_S or generator.random() < 0.5)
        if call.is_probe and elapsed_s < TOTAL_S:
            probe_results["failed" if is_failed else "passed"] += 1
        return Response(500) if is_failed else build_correct_verdict(call)

    cluster.judge_case, futures = judge_case, []
    for number in range(PROPOSAL_COUNT):
        futures.append(cluster.executor.submit(cluster.submit_edit, f"valid-{number}", timeout_s=70))
        time.sleep(0.1)
    summaries = collections.Counter(future.result()["summary"] for future in futures)
    return set(summaries) != {"committed"}, f"valid proposals during one outage of {TOTAL_S} s: {dict(summaries)}, expected only commits; probes during it: {dict(probe_results)}"


run_script(run_test)
