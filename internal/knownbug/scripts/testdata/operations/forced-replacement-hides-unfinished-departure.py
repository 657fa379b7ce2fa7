#!/usr/bin/env python3
"""O13: `member handover` exits with 0 and is silent about a departed validator whose disk has the only copy of some rationales.

A validator is killed just after its votes and is replaced. Its successor is then replaced with --force, without --abandon-rationales.
The first one is still a peer, and hands its rationales over if it is started. Control: no second replacement.
"""
import json
import signal

from operations_harness import IS_CONTROL, SetupError, format_name, print_step, run_test, wait_until


def replace_validator(cluster, removed, added, template_number, *flags):
    member_path = cluster.prepare_member(added, template_number)
    cluster.start_nodes(added)
    cluster.apply_change("--member", member_path, "--remove-member", format_name(removed), "--allow-uncalibrated", *flags)
    cluster.members = [number for number in [*cluster.members, added] if number != removed]
    cluster.wait_for_ready()


def test(cluster):
    cluster.create_deployment(5)
    cluster.start_agent()
    cluster.start_nodes(*cluster.members)
    cluster.wait_for_ready()
    departed = next(number for number in cluster.members if format_name(number) != cluster.get_status()["leader"])
    name = format_name(departed)

    def list_unreadable():
        return [index for index in indexes if not cluster.read_rationales(index).get(name, "no vote")]

    for _ in range(6):  # The kill must precede the dispersal of a rationale.
        indexes = [json.loads(cluster.submit_proposal().stdout)["index"] for _ in range(2)][-1:]
        cluster.stop_nodes(departed, signal_number=signal.SIGKILL)
        if list_unreadable():
            break
        cluster.start_nodes(departed)
        cluster.wait_for_ready()
    else:
        raise SetupError(f"{name} has dispersed all its rationales")
    replace_validator(cluster, departed, 5, departed)
    if not IS_CONTROL:
        replace_validator(cluster, 5, 6, departed, "--force")
    handover = cluster.run_client("member", "handover", "--timeout", "15s", check=False)
    print_step(f"member handover exits with {handover.returncode}: {handover.output[-500:]}")
    unreadable = list_unreadable()
    cluster.start_nodes(departed)
    is_restored = wait_until(lambda: not list_unreadable(), 15)
    has_bug = handover.returncode == 0 and name not in handover.output and bool(unreadable)
    return int(has_bug), f"member handover exits with {handover.returncode}; entries without the rationale of {name}: {unreadable}; readable after its start: {bool(is_restored)}"


run_test(test)
