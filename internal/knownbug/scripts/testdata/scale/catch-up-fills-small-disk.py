#!/usr/bin/env python3
"""V5-381: a validator evicts nothing while it catches up, so it stays down if that fills its disk.

One validator of four has a 44 MiB disk and a hot window of 64 MiB. It archives its first partitions, is stopped while the
others decide 1,500 proposals, and then catches up. CONTROL=1 leaves it running under the same load.
"""
import time

from scale_harness import IS_CONTROL, MIB, require, run_test, wait_until

FAULTY_INDEX = 3


def test_recovery(cluster):
    cluster.initialize(4, archive_toml=f"hot_window_bytes = {64 * MIB}\ndirectory = 'objects'", scenario_toml=f"[archive]\nsegment_bytes = {2 * MIB}\n")
    cluster.limit_data_directory(FAULTY_INDEX, 44 * MIB)
    cluster.start_all()
    cluster.start_load(count=1100, rate=40, workers=60, duration="60s", bytes=40000).wait_for_results()
    time.sleep(10)
    require("replica stopped" not in cluster.read_log(FAULTY_INDEX), "the disk filled before the fault")
    if not IS_CONTROL:
        cluster.kill_validators([FAULTY_INDEX])
    cluster.start_load(count=1500, rate=40, workers=60, duration="60s", bytes=40000).wait_for_results()
    if not IS_CONTROL:
        cluster.start_validators([FAULTY_INDEX])

    def is_current():
        status = cluster.get_status(FAULTY_INDEX)
        return status.get("ready") and status.get("historyComplete") and status.get("logSize") == cluster.get_status(0).get("logSize")

    time.sleep(20)
    has_recovered = wait_until(is_current, 20, 0.5)
    return not has_recovered, f"validator {FAULTY_INDEX} stopped {cluster.read_log(FAULTY_INDEX).count('replica stopped')} times: {cluster.describe_status(FAULTY_INDEX)}"


run_test(test_recovery)
