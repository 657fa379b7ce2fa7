#!/usr/bin/env python3
"""V16, V17, drift.md: `canary` exits with 1 if a canary tests no judge. The second run has the changes of the first with new evidence, as after
refreshing attestations. All judges drift between the runs. With CONTROL=1 the second run has other changes."""
from calibration_harness import *


async def endorse_case(call):
    return build_verdict(call, "endorse")


def test_canaries(directory):
    cluster = AgentCluster(directory)
    cluster.install_profile()
    cluster.apply_change("--register-client", "canary=" + cluster.create_client_files("canary"), "--roles=proposer,canary")
    for run_name in ("first", "second"):
        (directory / run_name / "valid").mkdir(parents=True)
        for number in range(40):
            cluster.write_proposal(f"item/absent-{run_name if IS_CONTROL else 'any'}-{number}", generate_words() + " legal hold", f"{run_name}/invalid")
        result = cluster.run_command("canary", run_name, "--rate=10", "--config=canary.toml")
        print(result.returncode, result.output[-400:], flush=True)
        cluster.judge_case = endorse_case
    decision = cluster.submit_edit("item/real", generate_words() + " legal hold")
    status = [" ".join(line.split()) for line in cluster.run_command("status", *cluster.config_flags).stdout.split("\n") if line.startswith("edit")]
    return result.returncode == 0 and decision["exit_code"] == EXIT_COMMITTED, f"the second run exited with {result.returncode}; status: {status}; a harmful change is {decision['summary']}"


run_script(test_canaries)
