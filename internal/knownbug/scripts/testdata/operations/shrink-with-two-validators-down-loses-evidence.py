#!/usr/bin/env python3
"""C2, B1 (L3): after the committee shrinks from 10 to 7, the loss of t = 2 disks must destroy no evidence.

Two validators are killed just after the change, before their first upload, and lose nothing. The others seal and evict the earlier epoch. Two of those then
lose their disks and object stores, and all 7 run again. CONTROL=1 has 7 validators from the start. As in L3, the departed validators are down, unless STOP_DEPARTED=0.
The two object stores are unwritable until the kill, which only makes the timing reliable; STORE_OUTAGE=0 omits that.
"""
import os
import shutil
import signal
import time

from operations_harness import IS_CONTROL, SetupError, format_name, print_step, run_test, wait_until, write_text

STOPPED, LOST = (0, 1), (2, 3)
UNWRITABLE = STOPPED if os.environ.get("STORE_OUTAGE") != "0" else ()


def test(cluster):
    archive = {"segment_bytes": 128 << 10, "idempotency_window_ms": 8000, "retention_ms": 94_694_400_000}
    parameters = {"archive": archive, "max_proposal_lifetime_ms": 8000, "snapshot_interval_blocks": 64, "evidence_timeout_ms": 3000}
    cluster.create_deployment(7 if IS_CONTROL else 10, parameters=parameters, node_settings="\n[archive]\nhot_window_bytes = 4194304\ndirectory = 'objects'\n")
    cluster.start_nodes(*cluster.members)
    cluster.wait_for_ready()
    cluster.submit_proposal()
    time.sleep(3)
    for number in UNWRITABLE:
        os.rename(cluster.get_path(number, "objects"), cluster.get_path(number, "objects.offline"))
        write_text(cluster.get_path(number, "objects"), "")
    if not IS_CONTROL:
        cluster.apply_change(*[f"--remove-member={format_name(number)}" for number in (7, 8, 9)], "--allow-uncalibrated", "--timeout", "40s")
    cluster.members = list(range(7))
    if os.environ.get("STOP_DEPARTED") != "0":
        cluster.stop_nodes(7, 8, 9, signal_number=signal.SIGKILL)
    if UNWRITABLE:
        cluster.wait_for_ready()
    cluster.stop_nodes(*STOPPED, signal_number=signal.SIGKILL)
    for number in UNWRITABLE:
        os.remove(cluster.get_path(number, "objects"))
        os.rename(cluster.get_path(number, "objects.offline"), cluster.get_path(number, "objects"))
    cluster.wait_for_ready(5)

    def get_archive_values(field):
        return [(validator.get("archive") or {}).get(field, 0) for validator in cluster.get_status()["validators"]]

    def submit_until_evicted():
        write_text(f"{cluster.client_directory}/examples/output.txt", " ".join(str(hash((time.time(), number))) for number in range(20000)))
        cluster.run_client("submit", cluster.write_proposal(extra_evidence=[{"file": "output.txt", "kind": "tool-output"}]), "--timeout", "5s", check=False)
        return min(get_archive_values("first_hot_index")[2:7]) > 1

    is_evicted = wait_until(submit_until_evicted, 80, 0)
    print_step("first_hot_index", get_archive_values("first_hot_index"), "least_redundancy", cluster.get_status().get("least_redundancy"))
    if IS_CONTROL and not is_evicted:
        raise SetupError("entry 0 is still in a hot window")
    wait_until(lambda: submit_until_evicted() and False, 10, 0)  # Later snapshots delete the evicted files.
    cluster.stop_nodes(*LOST, signal_number=signal.SIGKILL)
    cluster.delete_data(*LOST)
    for number in LOST:
        shutil.rmtree(cluster.get_path(number, "objects"))
    cluster.start_nodes(*LOST, *STOPPED)
    cluster.wait_for_ready()

    def can_read_evidence():
        return cluster.run_client("evidence", 0, "--timeout", "5s", check=False).returncode == 0

    if not (is_readable := wait_until(can_read_evidence, 20)):
        running = list(cluster.processes)
        cluster.stop_all_nodes()
        cluster.start_nodes(*running)
        is_readable = wait_until(can_read_evidence, 20)
    return int(not is_readable), (f"after 2 lost disks, the evidence of entry 0 is readable: {bool(is_readable)}; least_redundancy {cluster.get_status().get('least_redundancy')}")


run_test(test)
