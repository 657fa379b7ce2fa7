#!/usr/bin/env python3
"""K15: `declog explain` shows no withdrawal of an approval that a refusal between its escalation and its resolution has withdrawn.

The gate rightly denies that approval. CONTROL=1 orders the refusal after the approval.
"""
import json

from local_cluster import IS_CONTROL, SetupError, run_script


def reproduce_bug(cluster):
    def submit_refused_deletion():
        return cluster.request_entry("submit", cluster.write_deletion("bucket/a", "bucket/b", backup_status="corrupt"), exit_codes=(3,))["index"]

    cluster.start_cluster()
    proposal_path, receipt_path = cluster.write_deletion("bucket/a", "bucket/b"), cluster.directory / "receipt.json"
    cluster.require_success("governance", "suspend", "deletion", "--reason", "review by people", *cluster.key_flags[:2])
    escalation_index = cluster.request_entry("submit", proposal_path, exit_codes=(4,))["index"]
    cluster.require_success("governance", "apply", "--resume", "deletion", *cluster.key_flags)
    refusal_index = None if IS_CONTROL else submit_refused_deletion()
    cluster.require_success("escalations", "resolve", escalation_index, "--approve", "--reason", "checked", *cluster.key_flags)
    refusal_index = refusal_index or submit_refused_deletion()
    explanation = json.loads(cluster.require_success("explain", escalation_index, "--json").stdout)
    cluster.require_success("get", explanation["resolution"]["index"], "--certificate", receipt_path, exit_codes=(0, 6))
    gate = cluster.run_declog("gate", receipt_path, "--proposal", proposal_path, "--allow-simulation", "--accept-resolution")
    if "is withdrawn" not in gate.stdout + gate.stderr:
        raise SetupError(f"the gate exited with {gate.returncode} and reported no withdrawal: {gate.stdout} {gate.stderr}")
    return not explanation.get("withdrawal") and not explanation.get("warnings"), (
        f"the gate denies the approval as withdrawn by refusal {refusal_index}; explain has withdrawal={explanation.get('withdrawal')!r} and warnings={explanation.get('warnings')}")


run_script(reproduce_bug)
