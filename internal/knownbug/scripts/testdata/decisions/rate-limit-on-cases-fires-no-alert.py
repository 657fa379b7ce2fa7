#!/usr/bin/env python3
"""O33, O34 (V5-109): one lineage gets status 429 on every case, as under a limit on tokens, while its small probe passes. Nothing is decided.
`status` must exit with 1, or the metric behind DeclogJudgesFailing must report it.

--control gives status 429 to the probe too.
"""
import time
import urllib.request

from agentcluster import AgentCluster, Response, build_correct_verdict
from devcluster import IS_CONTROL, SetupError, run_script

MONITORING_PORT, SAMPLE_COUNT = 6000, 20


class MonitoredCluster(AgentCluster):
    def prepare_validator(self, index):
        super().prepare_validator(index)
        path = self.directory / self.get_name(index) / "node.toml"
        path.write_text(f'monitoring_listen = "127.0.0.1:{MONITORING_PORT + index}"\n{path.read_text()}')


async def judge_case(call):
    return Response(429) if call.validator < 3 and (IS_CONTROL or not call.is_probe) else build_correct_verdict(call)


def count_failing_judges():
    pages = (urllib.request.urlopen(f"http://127.0.0.1:{MONITORING_PORT + index}/metrics").read() for index in range(3))
    return sum(b'declog_judge_failing{lineage="model-0"} 1' in page for page in pages)


def run_test(directory):
    cluster = MonitoredCluster(directory)
    cluster.install_profile("--no-panels")
    cluster.check_commit("item/first")
    cluster.judge_case, samples = judge_case, []
    submission = cluster.executor.submit(cluster.submit_edit, "item/second", timeout_s=75)
    time.sleep(10)
    for _ in range(SAMPLE_COUNT):
        samples.append((cluster.run_command("status", *cluster.config_flags).returncode, count_failing_judges()))
        time.sleep(2.7)
    if submission.result()["summary"] != "no decision":
        raise SetupError(f"expected no decision: {submission.result()}")
    status_count, metric_count = sum(exit_code != 0 for exit_code, _ in samples), sum(failing_count > 1 for _, failing_count in samples)
    return metric_count < SAMPLE_COUNT, f"no decision in 75 s; of {SAMPLE_COUNT} samples, status fails in {status_count} and the alert's condition holds in {metric_count}"


run_script(run_test)
