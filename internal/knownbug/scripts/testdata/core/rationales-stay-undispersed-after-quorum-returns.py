#!/usr/bin/env python3
"""C24: once all validators are ready again, a new rationale must be durable within 2 s of its vote.

Validators 1 and 2 of 4 are down for a few seconds, and 2 returns with an empty disk. After all are ready, entries commit. 4 s later
validator 3 loses its disk, and their rationales must be readable. CONTROL=1 leaves out the outage of validators 1 and 2.
"""
import shutil
import time

from core_harness import IS_CONTROL, require, run_test

AUTHOR_INDEX, TRIAL_COUNT, DISPERSAL_SECONDS = 3, 5, 4


def test_rationales_are_durable(cluster):
    cluster.initialize(4, parameters={"snapshot_interval_blocks": "32"})
    cluster.start_all()
    cluster.start_load(15, 150)
    time.sleep(3)
    for trial in range(TRIAL_COUNT):
        if not IS_CONTROL:
            cluster.stop_validator(1)
            time.sleep(1.2)
            cluster.stop_validator(2)
            shutil.rmtree(cluster.get_data_directory(2))
            time.sleep(1.7 + trial % 2 * 0.7)
            cluster.start_validator(1)
            time.sleep(1.5)
            cluster.start_validator(2)
        require(cluster.wait_until_ready(cluster.indexes, 30), "the cluster is not ready")
        time.sleep(1)
        log_size = cluster.get_log_size(0)
        time.sleep(DISPERSAL_SECONDS)
        cluster.stop_validator(AUTHOR_INDEX)
        shutil.rmtree(cluster.get_data_directory(AUTHOR_INDEX))
        cluster.start_validator(AUTHOR_INDEX)
        require(cluster.wait_until_ready(cluster.indexes, 30, "historyComplete"), "the author did not regain the history")
        time.sleep(2)
        lost_indexes = [index for index in range(log_size - 3, log_size)
                        if "validator-03 has not dispersed" in cluster.run_client("rationale", str(index), "--timeout=2s").stdout]
        if lost_indexes:
            return True, f"trial {trial}: the rationales of entries {lost_indexes} are lost, {DISPERSAL_SECONDS} s after their commit with all validators ready"
    return False, f"no rationale was lost in {TRIAL_COUNT} trials"


run_test(test_rationales_are_durable)
