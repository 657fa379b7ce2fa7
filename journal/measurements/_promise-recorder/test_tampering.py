#!/usr/bin/env python3
"""Usage: test_tampering.py RUN_DIRECTORY. Alters a recorded history in one way at a time, and expects one more violation of a given rule."""
import base64
import json
import pathlib
import sys

from check import Checker


def find_record(records, operation, predicate=lambda record: True):
    """Returns the last successful record of operation for which predicate holds."""
    return next(record for record in reversed(records) if record["op"] == operation and "error" not in record and predicate(record))


def find_entry(records, text):
    return find_record(records, "entry", lambda record: text in json.dumps(record["content"]))["content"]


def replace_by_error(record, error):
    record.update(entry=None, error=error, text="")


def delete_log_tail(records):
    last_index = find_record(records, "entry")["index"]
    records[:] = [record for record in records if record["op"] != "entry" or record["index"] < last_index - 5]


def duplicate_decision(records):
    decision, index = find_record(records, "entry", lambda record: "decision" in record["content"]), find_record(records, "entry")["index"] + 1
    records.append({**decision, "index": index, "content": {**decision["content"], "index": index}})


def add_undecided_submission(records):
    records.append({**find_record(records, "proposal"), "id": "00", "key": "unused"})
    records.append({**find_record(records, "submit"), "id": "00", "entry": None, "detach": True})


def serve_redacted_evidence(records):
    next(record for record in reversed(records) if record["op"] == "get_evidence" and record.get("error") == "failed_precondition" and "checkpoint" in record).update(error=None, evidence="")


def delete_final_commits(records):
    heal_ms = max(record["end"] for record in records if record["op"] == "fault")
    records[:] = [record for record in records if record["op"] != "submit" or record["end"] < heal_ms]


def remove_error(records, operation, error):
    for record in records:
        if record["op"] == operation and record.get("error") == error:
            record.update(error=None, evidence="")


def set_final_errors(records, operation, error):
    for record in records:
        if record["op"] == operation and record.get("final"):
            replace_by_error(record, error)


def pass_denied_claim(denial):
    return "K14 K15 claim gets", lambda records: find_entry(records, f'"CLAIM_DENIAL_{denial}"')["claim"].pop("denial")


ONE_VALIDATOR = base64.b64encode(b"\1").decode()
ALTERATIONS = [
    ("B1 B2 C3 observed", lambda records: find_record(records, "final_log")["entries"][7].update(leaf="00")),
    ("B1 B2 C3 observed", delete_log_tail),
    ("C3 checkpoint", lambda records: find_record(records, "submit", lambda record: record.get("entry"))["entry"].update(root="00")),
    ("B3 K3 reads are consecutive", lambda records: find_record(records, "follow_log")["entries"].pop(9)),
    ("C19 O6 one entry", duplicate_decision),
    ("C20 K6 stored", add_undecided_submission),
    ("B1 C9 commit reaches", lambda records: find_entry(records, "OUTCOME_COMMITTED")["decision"]["votes"].update(endorsed_by=ONE_VALIDATOR)),
    ("C1 quorum stored", lambda records: find_entry(records, "OUTCOME_COMMITTED")["decision"].update(stored_by=ONE_VALIDATOR)),
    ("B4 C11 invalid", lambda records: find_entry(records, "REASON_UNCALIBRATED")["decision"].update(outcome="OUTCOME_COMMITTED")),
    ("K14 K15 claim gets", lambda records: find_entry(records, "DENIAL_ALREADY_CLAIMED")["claim"].pop("denial")),
    ("K14 one claimant", lambda records: records.append({**find_record(records, "claim"), "claim_id": "other"})),
    ("K5 not_found", lambda records: replace_by_error(find_record(records, "get_by_index", lambda record: record["index"] < 500), "not_found")),
    ("O25 search", lambda records: find_record(records, "search", lambda record: len(record["entries"]) > 2)["entries"].pop(1)),
    ("O20 list has each", lambda records: find_record(records, "list_escalations", lambda record: record["indexes"])["indexes"].pop(0)),
    ("O22 K1 evidence", lambda records: find_record(records, "get_evidence").update(evidence="00")),
    ("O21 redacted evidence", serve_redacted_evidence),
    ("O6 action returns", lambda records: find_record(records, "action").update(entry=find_record(records, "claim")["entry"])),
    ("B5 C5 commit within", delete_final_commits),
    *map(pass_denied_claim, ["CONFLICT", "CONFLICT_UNAPPLIED", "RESTRICTED", "WITHDRAWN", "REFUSED"]),
    ("R1", lambda records: find_entry(records, "REASON_RESTRICTED")["decision"].update(outcome="OUTCOME_COMMITTED")),
    ("R4", lambda records: remove_error(records, "claim", "restricted")),
    ("L1", lambda records: remove_error(records, "read_rationale", "failed_precondition")),
    ("L2", lambda records: remove_error(records, "get_evidence", "permission_denied")),
    ("D1", lambda records: set_final_errors(records, "read_rationale", "not_found")),
    ("P1", lambda records: set_final_errors(records, "get_by_index", "forked")),
]


def count_violations(records, rule_prefix):
    return sum(len(details) for rule, details in Checker(records).run_checks().items() if rule.startswith(rule_prefix))


def main():
    text = "[" + ",".join((pathlib.Path(sys.argv[1]) / "history.jsonl").read_text().splitlines()) + "]"
    baseline, missed_count = Checker(json.loads(text)).run_checks(), 0
    for rule_prefix, alter_history in ALTERATIONS:
        records = json.loads(text)
        alter_history(records)
        is_detected = count_violations(records, rule_prefix) > sum(len(details) for rule, details in baseline.items() if rule.startswith(rule_prefix))
        missed_count += not is_detected
        print("detected" if is_detected else "MISSED  ", rule_prefix)
    print(f"the unaltered history violates {len(baseline)} rules; {len(ALTERATIONS) - missed_count} of {len(ALTERATIONS)} alterations were detected")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
