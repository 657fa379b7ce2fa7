#!/usr/bin/env python3
"""Usage: check.py RUN_DIRECTORY. Checks history.jsonl against the promises, without any declog code.

Exits with 1 if a rule is violated, and with 0 otherwise.
"""
import base64
import bisect
import collections
import gzip
import hashlib
import json
import math
import pathlib
import re
import sys

CLOCK_SKEW_MS = 50
RETRYABLE_ERRORS = {"deadline_exceeded", "unavailable", "transport", "resource_exhausted", "canceled", "aborted"}


def hash_parts(kind, *parts):
    framed = b"".join(len(part).to_bytes(8, "big") + part for part in parts)
    return hashlib.sha256(b"declog/v1/" + kind.encode() + b"\0" + framed).hexdigest()


def read_varint(encoded, offset):
    value = shift = 0
    while True:
        value, shift, offset = value | (encoded[offset] & 127) << shift, shift + 7, offset + 1
        if encoded[offset - 1] < 128:
            return value, offset


def list_fields(encoded):
    """Yields (field number, length-delimited payload, complete encoding) for each field of a protobuf message."""
    offset = 0
    while offset < len(encoded):
        first_offset = offset
        tag, offset = read_varint(encoded, offset)
        value, offset = read_varint(encoded, offset)
        length = value if tag & 7 == 2 else 0
        offset += length
        yield tag >> 3, encoded[offset - length:offset], encoded[first_offset:offset]


def get_field(encoded, *numbers):
    for number in numbers:
        encoded = next((payload for found, payload, _ in list_fields(encoded) if found == number), b"")
    return encoded


def decode_bitmap(text):
    value = int.from_bytes(base64.b64decode(text or ""), "little")
    return {bit for bit in range(value.bit_length()) if value >> bit & 1}


def match_pattern(pattern, name):
    return name is not None and (name.startswith(pattern[:-1]) if pattern.endswith("*") else name == pattern)


def compute_weights(validators, max_share_ppb):
    """Returns the effective weights of docs/reference/commit-rule.md."""
    totals = collections.Counter()
    for validator in validators:
        totals[validator["lineage"]] += 1000 * validator["weight"]
    largest = max(totals.values())
    limit = bisect.bisect_left(range(largest + 1), True, key=lambda limit: limit * 10**9 > max_share_ppb * sum(min(total, limit) for total in totals.values())) - 1
    if limit == largest:
        return [validator["weight"] for validator in validators]
    weights, partial_sums = [], collections.Counter()
    for validator in validators:
        total, before = totals[validator["lineage"]], partial_sums[validator["lineage"]]
        after = partial_sums[validator["lineage"]] = before + 1000 * validator["weight"]
        weights.append(after * min(total, limit) // total - before * min(total, limit) // total)
    return weights


def get_call_name(entry):
    return re.search(r'"(call-\d+)"', entry.proposal["change"]["content"])[1]


class Entry:
    def __init__(self, record):
        encoded, content = base64.b64decode(record["encoded"]), record["content"]
        self.content, self.index, self.time_ms = content, int(content.get("index", 0)), int(content["ledger_time_ms"])
        self.leaf_hash = hashlib.sha256(b"\0" + encoded).digest()
        self.decision, self.claim_record = content.get("decision", {}), content.get("claim", {})
        self.action = content.get("governance", {}).get("action", {})
        self.claim = self.claim_record.get("claim", {})
        self.claimed_indexes = tuple(int(index) for index in self.claim.get("entry_indexes", []))
        self.denial = self.claim_record.get("denial", "").removeprefix("CLAIM_DENIAL_")
        self.holder = (self.claim.get("client"), self.claim.get("claim_id"), self.claimed_indexes)
        resolution = self.action.get("resolution")
        self.resolved_index = int(resolution.get("escalation_index", 0)) if resolution else None
        self.proposal = self.decision.get("signed_proposal", resolution or {}).get("proposal", {})
        self.client = self.proposal.get("client") or self.claim.get("client")
        if self.decision:
            self.id, self.outcome = hash_parts("proposal", get_field(encoded, 6, 1, 1)), self.decision["outcome"].removeprefix("OUTCOME_")
        elif self.denial:
            self.id, self.outcome = hash_parts("claim", get_field(encoded, 40, 1)), "ALREADY_CLAIMED" if self.denial == "ALREADY_CLAIMED" else "CLAIM_DENIED"
        elif self.claim:
            self.id = hash_parts("accepted-claim", b"".join(field for number, _, field in list_fields(get_field(encoded, 40, 1)) if number < 5))
            self.outcome = {"CLAIM_KIND_APPLIED": "APPLIED", "CLAIM_KIND_FAILED": "FAILED", "CLAIM_KIND_ABORTED": "FAILED"}.get(self.claim["kind"], "CLAIMED")
        else:
            self.id = hash_parts("action", get_field(encoded, 7, 1))
            outcomes = {"change": "CONFIGURED", "suspension": "SUSPENDED", "label": "LABELLED", "redaction": "REDACTED", "waiver": "WAIVER",
                        "restriction": "RESTRICTED", "restriction_release": "RELEASED", "withdrawal": "WITHDRAWN",
                        "resolution": "RESOLVED_APPROVED" if resolution and resolution.get("approved") else "RESOLVED_DENIED",
                        "outage": "OUTAGE" if self.action.get("outage", {}).get("domains") else "OUTAGE_ENDED"}
            self.outcome = next(outcome for name, outcome in outcomes.items() if name in self.action)

    def match_query(self, query, keeps_resolutions):
        change = self.proposal.get("change", {})
        predicates = {
            "proposal_id": lambda value: base64.b64decode(value).hex() == self.id,
            "resource": lambda value: match_pattern(value, change.get("resource")),
            "action": lambda value: match_pattern(value, change.get("action")),
            "client": lambda value: value == self.client,
            "outcome": lambda value: value == "OUTCOME_" + self.outcome,
            "first_time_ms": lambda value: self.time_ms >= int(value),
            "end_time_ms": lambda value: self.time_ms < int(value),
            "resolution_of": lambda value: self.resolved_index == int(value),
            "label_of": lambda value: "label" in self.action and int(self.action["label"].get("entry_index", 0)) == int(value),
            "waived": lambda value: self.outcome == "COMMITTED" and "waived_lineage" in self.decision,
            "claim_of": lambda value: not self.denial and int(value) in self.claimed_indexes,
            "domain": lambda value: self.domain == value or keeps_resolutions and self.resolved_index is not None,
        }
        return all(predicates[name](value) for name, value in query.items())


class Timeline:
    """Maps a time to the largest value that was observed before it."""

    def __init__(self, observations):
        self.times, self.values = [-math.inf], [0]
        for time_ms, value in sorted(observations):
            if value > self.values[-1]:
                self.times.append(time_ms)
                self.values.append(value)

    def get_value(self, time_ms):
        return self.values[bisect.bisect_left(self.times, time_ms) - 1]


class Checker:
    def __init__(self, records):
        self.records = collections.defaultdict(list)
        for record in records:
            self.records[record["op"]].append(record)
        self.calls = [record for record in records if record["op"] not in ("entry", "status")]
        self.violations, self.check_counts = collections.defaultdict(list), collections.Counter()
        self.configuration = self.records["genesis"][0]["genesis"]["configuration"]
        self.parameters, self.liars = self.configuration["parameters"], self.records["genesis"][0]["liars"]
        self.log = [Entry(record) for record in sorted(self.records["entry"], key=lambda record: record["index"])]
        self.entries_by_id = {entry.id: entry for entry in reversed(self.log)}
        self.resolutions = {entry.resolved_index: entry for entry in reversed(self.log)}
        self.proposals = {record["id"]: record for record in self.records["proposal"]}
        for record in self.records["gateway_manifest"]:
            if record["index"] < len(self.log):
                entry, items = self.log[record["index"]], record.get("manifest", {}).get("items", [])
                resource = entry.proposal["change"]["resource"]
                self.proposals[entry.id] = {"id": entry.id, "client": entry.client, "key": entry.proposal["idempotency_key"], "resource": resource, "start": entry.time_ms,
                                            "kind": "unsupported" if resource.endswith("held") and any(item["kind"] == "hold-status" for item in items) else "valid",
                                            "items": [item["digest"] for item in items] or [""], "attestations": [item["attestation"] for item in items if "attestation" in item]}
        for entry in self.log:
            entry.domain = (entry if entry.resolved_index is None else self.log[entry.resolved_index]).decision.get("domain")
        observations = collections.defaultdict(list)
        for call in self.calls:
            for reference in self.list_references(call)[-1:]:
                observations["all"].append((call["end"], reference["index"] + 1))
                if "validator" not in call:
                    observations[call.get("session")].append((call["end"], reference["index"] + 1))
        self.known_sizes = collections.defaultdict(lambda: Timeline([]), {key: Timeline(values) for key, values in observations.items()})
        self.statuses = [record for record in self.records["status"] if "status" in record and record["validator"] not in self.liars]
        self.retained = Timeline((record["end"], int(record["status"].get("archive", {}).get("first_retained_index", 0))) for record in self.statuses)

    @staticmethod
    def list_references(call):
        return call.get("entries") or ([call["entry"]] if call.get("entry") else [])

    def require(self, condition, rule, call, detail=""):
        self.check_counts[rule] += 1
        if not condition:
            fields = call.content if isinstance(call, Entry) else {name: value for name, value in call.items() if len(str(value)) < 500}
            if "retention period has ended" in fields.get("text", ""):
                rule = "O24 retained entry does not depend on deleted data"
            self.violations[rule].append(f"{detail} {json.dumps(fields)[:900]}")

    def get_global_size(self, call):
        """Returns the log size that any client had observed when call began."""
        return self.known_sizes["all"].get_value(call["start"])

    def get_session_size(self, call):
        """Returns the log size that the caller had verified, or stated, when call began."""
        return call.get("known_log_size", 0) if "validator" in call else self.known_sizes[call["session"]].get_value(call["start"])

    def get_retained_index(self, call):
        """Returns an upper bound of the first retained index during call."""
        return self.retained.get_value(call["end"] + 15000)

    def is_tolerated(self, call):
        """Returns whether the error of call is retryable, or concerns a request whose entry retention has deleted."""
        entry = self.entries_by_id.get(call.get("id"))
        return (call["error"] in RETRYABLE_ERRORS or call["error"] == "not_found" and entry is not None and entry.index < self.get_retained_index(call)
                or "validator" in call and "or any known epoch" in call["text"]
                or "the client was revoked" in call["text"] and call["client"] == "load-0005" and self.may_lack_permission(call)
                or any(int(size) <= self.get_retained_index(call) for size in re.findall(r"older than the retention period.*continues its (\d+) entries", call["text"])))

    def check_log(self):
        roots, stack = {0: hashlib.sha256(b"").hexdigest()}, []
        for index, entry in enumerate(self.log):
            self.require(entry.index == index, "B3 gap-free log", entry)
            stack.append((1, entry.leaf_hash))
            while len(stack) > 1 and stack[-1][0] == stack[-2][0]:
                (size, right), (_, left) = stack.pop(), stack.pop()
                stack.append((2 * size, hashlib.sha256(b"\1" + left + right).digest()))
            root = stack[-1][1]
            for _, left in reversed(stack[:-1]):
                root = hashlib.sha256(b"\1" + left + root).digest()
            roots[index + 1] = root.hex()
        for call in self.calls:
            references = self.list_references(call)
            for reference in references:
                is_equal = reference["index"] < len(self.log) and self.log[reference["index"]].leaf_hash[:8].hex() == reference["leaf"]
                self.require(is_equal, "B1 B2 C3 observed entry is in the final log", call, reference)
            for checkpoint in references + [call.get("checkpoint", {})]:
                if checkpoint.get("size") and not (call.get("final") and checkpoint["size"] > len(self.log)):
                    self.require(roots.get(checkpoint["size"]) == checkpoint["root"], "C3 checkpoint is a prefix of the final log", call, checkpoint)
            if "validator" in call and references:
                self.require("invalid_certificate" not in call, "K8 K9 honest certificate verifies", call)
        for call in self.records["read_log"] + self.records["follow_log"] + self.records["final_log"]:
            indexes = [reference["index"] for reference in call["entries"]]
            end_index = call["first_index"] + len(indexes)
            self.require(indexes == list(range(call["first_index"], end_index)), "B3 K3 reads are consecutive", call)
            if "error" in call:
                is_deleted = call["error"] == "not_found" and end_index < self.get_retained_index(call)
                self.require(is_deleted or self.is_tolerated(call) and call["op"] == "read_log", "K3 O22 log is readable", call)
            elif call["op"] == "final_log":
                self.require(end_index >= self.known_sizes["all"].get_value(call["start"] - 1000), "B1 C22 honest validator has the whole log", call)
            elif call["op"] == "follow_log":
                self.require(end_index >= self.known_sizes["all"].get_value(call["end"] - 8000), "K3 follower keeps up", call)
            elif "validator" not in call and not call.get("truncated"):
                self.require(end_index >= self.get_session_size(call), "K3 read includes verified entries", call, self.get_session_size(call))

    def may_lack_permission(self, call, resource=None):
        """Returns whether a configuration that could be in force during call excludes its client or resource."""
        first_size, is_excluded = self.get_global_size(call), False
        for entry in self.configuration_entries:
            if entry.index >= first_size and (is_excluded or entry.time_ms > call["end"]):
                break
            client = entry.clients.get(call["client"])
            is_excluded = client is None or bool(resource) and not any(match_pattern(pattern, resource) for pattern in client.get("resources", ["*"]))
        return is_excluded

    def check_ledger(self):
        """Replays governance, the commit rule and claims over the log."""
        configuration, byzantine_count = self.configuration, self.configuration.get("byzantine_count", 0)
        clients = {client["name"]: client for client in self.configuration["clients"]}
        suspended, labels, keys, authorizations, holders, dissents, sequence = set(), {}, {}, {}, {}, collections.defaultdict(list), 0
        self.configuration_entries, self.redacted_items, self.redacted_entries, self.withdrawals, self.applied = [], {}, {}, {}, {}

        latest_indexes, self.closed, teams = {}, {}, {}
        self.restrictions, self.restriction_periods, self.writers, self.refusals, self.answer_counts = {}, {}, collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
        self.upgrade_ms = max((fault["start"] for fault in self.records["fault"] if fault["name"] == "upgrade"), default=0)
        self.upgrade_end_ms = max((fault["end"] for fault in self.records["fault"] if fault["name"] == "upgrade"), default=0)
        self.first_version4_height = max(int(record["status"].get("first_version4_height", 0)) for record in self.statuses)
        self.result_start_ms, self.gap_sums_ms = {}, [0]
        for earlier, later in zip(self.log, self.log[1:]):
            self.gap_sums_ms.append(self.gap_sums_ms[-1] + (later.time_ms - earlier.time_ms) * (later.time_ms - earlier.time_ms > 1000))
        for call in sorted(self.records["result"], key=lambda call: call["start"]):
            if call["applied"]:
                self.result_start_ms.setdefault((call["client"], call["claim_id"], tuple(call["indexes"])), int(call["start"]))

        def withdraw_matching(cause, predicate):
            for authorization in filter(predicate, authorizations.values()):
                self.withdrawals.setdefault(authorization.index, cause.index)

        for entry in self.log:
            entry.observed, entry.suspended, entry.teams = configuration.get("observed_domains", []), frozenset(suspended), teams  # The state before entry.
            entry.calibrated = [profile["domain"] for profile in configuration["profiles"]]
            if entry.outcome != "FAILED" and "outage" not in entry.action:
                earlier_index = latest_indexes.get(entry.id, -1)
                self.require(earlier_index < self.get_retained_index({"end": entry.time_ms}), "C19 O6 one entry per proposal, action or claim", entry, earlier_index)
                latest_indexes[entry.id] = entry.index
            if decision := entry.decision:
                submitted = self.proposals.get(entry.id)
                self.require(submitted, "S3 decided proposal was submitted", entry)
                earlier = keys.get(key := (entry.client, entry.proposal["idempotency_key"]))
                self.require(not earlier or entry.time_ms - earlier.time_ms > self.parameters["archive"]["idempotency_window_ms"], "K4 one proposal per key", entry)
                keys[key], validator_count = entry, len(configuration["validators"])
                quorum = (validator_count + (validator_count - 1) // 3) // 2 + 1
                self.require(len(decode_bitmap(decision.get("stored_by"))) >= quorum and len(decode_bitmap(decision.get("checked_by"))) > byzantine_count, "C1 quorum stored the evidence", entry)
                change_key = json.dumps(entry.proposal["change"], sort_keys=True)
                if entry.outcome in ("COMMITTED", "REFUSED"):
                    counted = [refusal.client for refusal in self.refusals[change_key] if entry.time_ms - refusal.time_ms < self.parameters["cooldown_ms"]]
                    self.require(len(counted) < self.parameters["max_attempts_per_change"], "C17 attempt limit", entry)
                if entry.outcome == "REFUSED":
                    dissents[change_key].append(entry.time_ms)
                    self.refusals[change_key].append(entry)
                if decision.get("escalation_reason") == "ESCALATION_REASON_RESTRICTED":
                    self.require(int(decision["restriction_index"]) in self.list_restrictions(entry), "R2 restricted escalation names a covering restriction", entry)
                if entry.outcome == "COMMITTED":
                    authorizations[entry.index] = self.describe_authorization(entry)
                    self.require(submitted and submitted["kind"] not in ("uncalibrated", "unsupported", "harmful"), "B4 C11 invalid change never commits", entry)
                    self.require(entry.domain not in suspended, "O7 no commit in a suspended domain", entry)
                    self.require(entry.client in clients, "C11 no commit of a revoked client", entry)
                if entry.outcome in ("COMMITTED", "REFUSED"):
                    for profile in configuration["profiles"]:
                        if profile["domain"] == entry.domain:
                            self.check_votes(entry, profile, configuration["validators"])
            elif "change" in entry.action:
                sequence, configuration = sequence + 1, entry.content["governance"]["installed"]["configuration"]
                self.require(int(entry.action["change"]["sequence"]) == sequence, "O6 configurations are consecutive", entry)
                previous, clients = clients, dict(clients)
                for operation in entry.action["change"]["operations"]:
                    suspended.discard(operation.get("resume", {}).get("domain"))
                    clients.pop(operation.get("revoke_client"), None)
                    if team := operation.get("register_team"):
                        teams = {**teams, team["name"]: team}
                    if revoked := operation.get("revoke_team"):
                        teams = {name: team for name, team in teams.items() if name != revoked}
                        withdraw_matching(entry, lambda authorization: authorization.action.get("resolution", {}).get("team") == revoked)
                    if registered := operation.get("register_client"):
                        clients[registered["name"]] = registered
                    if scope := operation.get("scope_client"):
                        clients[scope["client"]] = {**clients[scope["client"]], "resources": scope["resources"]}
                narrowed = {name for name, client in previous.items() if name not in clients or "resources" in clients[name] and "resources" not in client}
                withdraw_matching(entry, lambda authorization: authorization.client in narrowed)
                entry.clients = clients
                self.configuration_entries.append(entry)
            elif suspension := entry.action.get("suspension"):
                suspended.add(suspension["domain"])
                actions = next(policy["actions"] for policy in configuration["policies"] if policy["domain"] == suspension["domain"])
                withdraw_matching(entry, lambda authorization: authorization.domain == suspension["domain"] or not authorization.domain and authorization.proposal["change"]["action"] in actions)
            elif restriction := entry.action.get("restriction"):
                self.restrictions[entry.index] = restriction
                self.restriction_periods[entry.index] = [restriction, math.inf, math.inf]
            elif release := entry.action.get("restriction_release"):
                for record in release["restrictions"]:
                    self.require(self.restrictions.pop(index := int(record.get("entry_index", 0)), None), "R3 release ends a restriction in force", entry)
                    self.restriction_periods[index][1:] = entry.time_ms, entry.index
            elif "withdrawal" in entry.action:
                self.withdrawals.setdefault(int(entry.action["withdrawal"].get("entry_index", 0)), entry.index)
            elif label := entry.action.get("label"):
                index = int(label.get("entry_index", 0))
                self.require(index not in labels, "O14 one label per entry", entry)
                labels[index] = label.get("harmful")
                withdraw_matching(entry, lambda authorization: labels[index] and index in (authorization.index, authorization.resolved_index))
            elif redaction := entry.action.get("redaction"):
                for digest in redaction["item_digests"]:
                    self.redacted_items.setdefault(digest, entry.index)
                for bundle in redaction.get("bundles", []):
                    self.redacted_entries.setdefault(int(bundle.get("entry_index", 0)), entry.index)
            elif entry.resolved_index is not None:
                self.require(self.resolutions[entry.resolved_index] is entry and self.log[entry.resolved_index].outcome == "ESCALATED", "O19 one resolution per escalation", entry)
                if entry.outcome == "RESOLVED_APPROVED":
                    authorizations[entry.index] = self.describe_authorization(entry)
                    if labels.get(entry.resolved_index):
                        self.withdrawals[entry.index] = entry.index
            elif entry.claim.get("kind") == "CLAIM_KIND_ACQUIRE":
                self.check_claim_entry(entry, authorizations, holders, clients)
            elif entry.claim:
                is_open = holders.get(entry.claimed_indexes[0]) == entry.holder and entry.holder not in self.applied and entry.holder not in self.closed
                self.require(is_open == (not entry.denial), "K16 only the holder records a result", entry)
                for index in entry.claimed_indexes if entry.outcome == "FAILED" else ():
                    authorizations[index].failed_ms = min(authorizations[index].failed_ms, entry.time_ms)
                if entry.outcome == "FAILED" and entry.claim["kind"] == "CLAIM_KIND_ABORTED":
                    self.closed[entry.holder] = entry.index
                if entry.outcome == "APPLIED":
                    self.applied[entry.holder] = entry.index

    def check_votes(self, entry, profile, validators):
        """Checks the valid votes of a commit or a refusal."""
        votes, weights = entry.decision.get("votes", {}), compute_weights(validators, int(profile["max_lineage_share_ppb"]))
        voters = decode_bitmap(votes.get("endorsed_by" if entry.outcome == "COMMITTED" else "rejected_by"))
        for row in votes.get("citations", []):
            if len(decode_bitmap(row.get("cited_by")) | decode_bitmap(row.get("confirmed_by"))) <= self.configuration.get("byzantine_count", 0):
                voters -= decode_bitmap(row.get("cited_by"))
        if entry.outcome == "REFUSED":  # One confirmed citation makes a rejection valid.
            for row in votes.get("citations", []):
                if row["verdict"] == "VERDICT_REJECT" and len(decode_bitmap(row.get("cited_by")) | decode_bitmap(row.get("confirmed_by"))) > self.configuration.get("byzantine_count", 0):
                    voters |= decode_bitmap(row.get("cited_by")) & decode_bitmap(votes.get("rejected_by"))

        def sum_weights(indexes):
            return sum(weights[index] for index in indexes)

        if entry.outcome == "REFUSED":
            self.require(sum_weights(voters) > sum(weights) - int(profile["threshold"]), "C12 refusal has R > W - q", entry)
            return
        stages = [(set(range(len(validators))), int(profile["threshold"]))]
        if panel := entry.decision.get("panel"):
            for step in [profile["panels"]] + profile["panels"].get("steps", []):
                members = decode_bitmap(step["members"][panel - 1])
                stages.append((members, sum_weights(members) - int(step.get("slack", 0))))
        stages += [(decode_bitmap(stage["members"]), sum_weights(decode_bitmap(stage["members"])) - int(stage.get("slack", 0))) for stage in profile.get("zone_stages", {}).get("stages", [])]
        self.require(any(sum_weights(members & voters) >= threshold for members, threshold in stages), "B1 C9 commit reaches a threshold", entry)
        for lineage in profile["lineages"]:
            weight = sum_weights(index for index in voters if validators[index]["lineage"] == lineage["lineage"])
            self.require(weight >= int(lineage.get("minimum", 0)) or entry.decision.get("waived_lineage") == lineage["lineage"], "C9 commit has each minimum", entry)

    def list_restrictions(self, entry, restrictions=None):
        change = entry.proposal["change"]
        return [index for index, restriction in (self.restrictions if restrictions is None else restrictions).items()
                if match_pattern(restriction["resource"], change["resource"]) and change["action"] in restriction.get("actions", [change["action"]])]

    def get_attested_time(self, decided):
        return max((int(item["issued_at_ms"]) for item in self.proposals[decided.id]["attestations"] if item.get("resource") == decided.proposal["change"]["resource"]), default=0)

    def describe_authorization(self, entry):
        """Sets the reads and writes of entry from the attestations that its client sent, not from the validators' summary."""
        self.require(not self.list_restrictions(entry), "R1 no commit or approval under a restriction", entry)
        decided = entry if entry.resolved_index is None else self.log[entry.resolved_index]
        entry.change_key, entry.attested_ms, entry.failed_ms = json.dumps(entry.proposal["change"], sort_keys=True), self.get_attested_time(decided), math.inf
        entry.is_old = bool(self.upgrade_ms) and self.proposals[decided.id]["start"] < self.upgrade_ms + 500 and "evidence_summary" not in decided.decision
        entry.reads = [(key, min(int(item["issued_at_ms"]), decided.time_ms)) for item in self.proposals[decided.id]["attestations"]
                       for key in item.get("depends_on", []) + [entry.change_key] * item.get("single_use", False)]
        entry.writes = [entry.change_key] * any(key == entry.change_key for key, _ in entry.reads) + [entry.proposal["change"]["resource"]] * bool(entry.attested_ms or decided is not entry)
        return entry

    def has_later_hold(self, authorization):
        """Returns whether another change of the resource was refused on a newer hold status, which withdraws authorization."""
        resource = authorization.proposal["change"]["resource"]
        return resource.endswith("held") and any(refusal.proposal["change"]["resource"] == resource and self.get_attested_time(refusal) > authorization.attested_ms
                                                 for refusals in self.refusals.values() for refusal in refusals)

    def add_conflict_denials(self, entry, authorization, required, possible):
        window_ms = self.parameters["execution_window_ms"]
        if authorization.is_old and (entry.time_ms > self.upgrade_end_ms or int(entry.content["height"]) >= self.first_version4_height):  # An approval after the upgrade may concern an earlier escalation.
            (required if authorization.time_ms < self.upgrade_ms - 1000 else possible).add("PRECEDES_UPGRADE")
        if authorization.reads and self.upgrade_ms:
            old_grants = [grant for grants in self.writers.values() for grant, writer in grants if writer.is_old]
            if old_grants:
                last = max(old_grants, key=lambda grant: grant.index)
                if min(read_ms for _, read_ms in authorization.reads) <= max(last.time_ms, self.upgrade_ms) + window_ms + 5000 + self.gap_sums_ms[entry.index] - self.gap_sums_ms[last.index]:
                    possible.update({"MAY_CONFLICT_UNAPPLIED", "EVIDENCE_TOO_OLD"})
        if self.list_restrictions(authorization):
            required.add("RESTRICTED")
        for refusal in self.refusals[authorization.change_key]:
            if self.get_attested_time(refusal) > authorization.attested_ms and (authorization.resolved_index or 0) < refusal.index:
                is_certain = self.proposals[refusal.id]["kind"] == "unsupported" and not authorization.is_old and "evidence_summary" in refusal.decision
                (required if is_certain else possible).add("REFUSED")
        if self.has_later_hold(authorization):
            possible.add("REFUSED")
        for key, read_ms in authorization.reads:
            if any(key in self.log[index].writes for index in entry.claimed_indexes if index != authorization.index):
                possible.add("CONFLICT_IN_CLAIM")
            for grant, writer in self.writers[key]:
                if grant.holder == entry.holder:
                    continue
                first_ms, last_ms = grant.time_ms + window_ms, grant.time_ms + 2 * window_ms + 2000
                # The windows do not run during an outage, which is at most the gaps between entries.
                last_ms += self.gap_sums_ms[entry.index] - self.gap_sums_ms[grant.index]
                if grant.holder in self.applied:
                    applied_ms = max(self.log[self.applied[grant.holder]].time_ms, self.result_start_ms.get(grant.holder, 0))
                    first_ms, last_ms = min(first_ms, applied_ms), applied_ms + 2000
                if grant.holder in self.closed:
                    first_ms, last_ms = 0, self.log[self.closed[grant.holder]].time_ms + 2000
                if writer.index in self.withdrawals:
                    first_ms = min(first_ms, max(writer.failed_ms, self.log[self.withdrawals[writer.index]].time_ms))
                if read_ms <= last_ms:
                    (required if read_ms <= first_ms and not writer.is_old else possible).update({"CONFLICT", "CONFLICT_UNAPPLIED"})

    def check_claim_entry(self, entry, authorizations, holders, clients):
        required, possible = set(), set()
        for index in entry.claimed_indexes:
            if not (authorization := authorizations.get(index)):
                required.add("NOT_AUTHORIZED")
                continue
            if entry.time_ms >= authorization.time_ms + self.parameters["execution_window_ms"]:
                possible.add("EXPIRED")
            if index in self.withdrawals:
                required.update({"SUSPENDED", "CLIENT_REVOKED", "LABELLED", "WITHDRAWN", "REVIEWER_REVOKED"})
            self.add_conflict_denials(entry, authorization, required, possible)
            if authorization.client != entry.client and "ROLE_EXECUTOR" not in clients.get(entry.client, {}).get("roles", []):
                required.add("NOT_PERMITTED")
        if any(holders.get(index, entry.holder) != entry.holder for index in entry.claimed_indexes) or entry.holder in self.applied:
            possible.add("ALREADY_CLAIMED")  # Only an unapplied holder passes with this answer.
        self.answer_counts[entry.denial or "GRANTED"] += 1
        if not required and any(index in holders for index in entry.claimed_indexes):
            required.add("ALREADY_CLAIMED")
        self.require(entry.client in clients and entry.denial in (required or {""}) | possible, "K14 K15 claim gets the right answer", entry, required)
        if not entry.denial:
            holders.update(dict.fromkeys(entry.claimed_indexes, entry.holder))
            for index in entry.claimed_indexes:
                for key in self.log[index].writes:
                    self.writers[key].append((entry, self.log[index]))

    def check_submissions(self):
        proposals_by_key = collections.defaultdict(list)
        for proposal in self.proposals.values():
            proposals_by_key[proposal["client"], proposal["key"]].append(proposal)
        for call in self.records["submit"]:
            proposal, entry, error = self.proposals[call["id"]], self.entries_by_id.get(call["id"]), call.get("error")
            was_decided = entry is not None and self.get_retained_index(call) <= entry.index < self.get_global_size(call)
            redaction_index = min(self.redacted_items.get(item, math.inf) for item in proposal["items"])
            if call.get("entry"):
                self.require(entry and (call["entry"]["index"] == entry.index or entry.index < self.get_retained_index(call)), "K4 submission returns the first decision", call)
            elif not error:
                self.require(entry and call["detach"], "C20 K6 stored proposal is decided", call)
            elif error == "already_exists":
                rivals = [other for other in proposals_by_key[proposal["client"], proposal["key"]] if other is not proposal and other["start"] < call["end"]]
                self.require(rivals, "K4 key conflict has another proposal", call)
                self.require(not was_decided or any(other["id"] in self.entries_by_id for other in rivals), "K4 repeated submission is no key conflict", call, entry and entry.index)
            elif error == "permission_denied":
                self.require(self.may_lack_permission(call, proposal["resource"]), "K5 refusal is not outdated", call)
            elif error == "invalid_argument":
                self.require(redaction_index < math.inf, "K2 valid submission is not refused", call)
                self.require(not was_decided, "K4 repeated submission is not refused as invalid", call, entry and entry.index)
            else:
                self.require(self.is_tolerated(call) or error == "failed_precondition" and "validator" in call, "K7 documented error code", call)
        for call in self.records["submit"] + self.records["action"] + self.records["get_by_index"]:
            if call.get("final") and "validator" not in call:
                self.require(call.get("error") != "deadline_exceeded", f"K4 O19 repeated {call['op']} gets an answer from a healthy cluster", call)
        for proposal in self.proposals.values():
            if min(self.redacted_items.get(item, math.inf) for item in proposal["items"]) < self.get_global_size(proposal):
                self.require(proposal["id"] not in self.entries_by_id, "O21 new proposal with a redacted item is refused", proposal)
        drafts_by_id = {draft["id"]: draft for draft in self.records["draft"]}
        drafts = {draft["id"]: json.dumps(draft["action"]) for draft in self.records["draft"]}
        for call in self.records["action"]:
            entry, error = self.entries_by_id.get(call["id"]), call.get("error")
            if not error:
                self.require(entry and call["entry"]["index"] == entry.index, "O6 action returns its entry", call)
            elif blocked := re.search(r"escalation (\d+) cannot be approved while entry (\d+)", call["text"]):
                restriction, _, release_index = self.restriction_periods[int(blocked[2])]
                self.require(self.list_restrictions(self.log[int(blocked[1])], {0: restriction}) and release_index >= self.get_global_size(call), "R5 refused approval names a restriction in force", call)
                self.require(not entry or entry.index >= self.get_global_size(call), "O6 K4 applied action is not refused", call)
            elif error not in RETRYABLE_ERRORS and (released := re.search(r"entry (\d+) is not a restriction in force", call["text"])):
                self.require(self.restriction_periods[int(released[1])][1] <= call["end"] + CLOCK_SKEW_MS, "R6 release of a restriction in force is not refused", call)
                self.require(not entry or entry.index < self.get_retained_index(call), "O6 K4 applied action is not refused", call)
            elif "could lose rationales" in call["text"]:
                self.require(self.upgrade_ms and not call.get("final") and (not entry or entry.index >= self.get_global_size(call)), "U1 only an unapplied action waits for the conversion", call)
            elif "signers" in drafts_by_id[call["id"]] and entry and entry.index >= self.get_global_size(call) and not self.is_tolerated(call):
                self.require(self.may_refuse_review(call, drafts_by_id[call["id"]]), "K5 valid action is not refused", call)  # Its team was registered again later.
            elif not self.is_tolerated(call):
                self.require(not entry or entry.index < self.get_retained_index(call), "O6 K4 applied action is not refused", call, entry and (entry.index, entry.outcome, round(call["start"] - entry.time_ms)))
                is_second_hold = "place_hold" in drafts[call["id"]] and any("place_hold" in json.dumps(change.action) and change.time_ms <= call["end"] for change in self.configuration_entries)
                self.require(error == "already_exists" or is_second_hold or self.may_refuse_review(call, drafts_by_id[call["id"]]) or entry or self.get_retained_index(call), "K5 valid action is not refused", call)

    def check_lookups(self):
        stored_at_ms = {call["id"]: call["end"] for call in reversed(self.records["submit"]) if "error" not in call}
        for call in self.records["get_governance"]:
            known_sequence = sum(entry.index < self.get_session_size(call) for entry in self.configuration_entries)
            self.require(call.get("sequence", known_sequence) >= known_sequence, "K1 governance state includes verified changes", call, known_sequence)
        for call in self.records["get_by_id"] + self.records["get_by_index"] + self.records["get_resolution"]:
            entry, error = self.entries_by_id.get(call.get("id")), call.get("error")
            if call["op"] == "get_by_index":
                entry = self.log[call["index"]] if call["index"] < len(self.log) else None
            elif call["op"] == "get_resolution":
                entry = self.resolutions.get(call["index"])
            if call.get("entry"):
                self.require(entry and self.log[call["entry"]["index"]].id == entry.id, "K1 lookup returns the requested entry", call)
                revocation = next((change for change in reversed(self.configuration_entries) if change.index < call["entry"]["size"]), None)
                if revocation and call["client"] not in revocation.clients and call["entry"]["index"] > revocation.index:
                    is_restored = any(change.index > revocation.index and change.time_ms <= call["end"] and call["client"] in change.clients for change in self.configuration_entries)
                    self.require(is_restored, "S4 revoked client reads nothing later", call, revocation.index)
            elif error == "not_found":
                exists = entry and self.get_retained_index(call) <= call.get("index", entry.index) and (
                    entry.index < self.get_global_size(call) or stored_at_ms.get(call.get("id"), math.inf) < call["start"])
                if exists and call["op"] == "get_by_id" and "validator" in call and (bound := re.search(r"from index (\d+) on", call["text"])):
                    exists = entry.index >= int(bound[1])
                self.require(not exists, "K5 not_found is true", call, entry and entry.index)
            elif error == "pending" or not error:
                self.require(not entry or entry.index >= self.get_session_size(call), "K3 verified entry is not pending", call, entry and entry.index)
                self.require(entry or call.get("state") != "PROPOSAL_STATE_STORED", "C20 K6 stored proposal is decided", call)
            elif error == "permission_denied":
                self.require(self.may_lack_permission(call), "K5 refusal is not outdated", call)
            else:
                self.require(self.is_tolerated(call), "K7 documented error code", call)

    def check_searches(self):
        for call in self.records["search"]:
            error, found = call.get("error"), [reference["index"] for reference in call["entries"]]
            retained_index = self.get_retained_index(call)
            if error and error != "incomplete_search":
                self.require(self.is_tolerated(call), "K7 documented error code", call)
            end_index = max(found, default=-1) + 1
            if "validator" in call:
                end_index = call["next_index"]
            elif error in (None, "incomplete_search") and not call.get("truncated"):
                end_index = max(end_index, self.get_session_size(call))
            first_index = call["first_index"]
            if error or call.get("first_retained_index") or call.get("truncated"):
                first_index = max(first_index, retained_index)
            expected = [entry.index for entry in self.log[first_index:end_index] if entry.match_query(call["query"], "validator" in call or entry.index in found and (entry.resolved_index or 0) < retained_index)]
            found = [index for index in found if index >= first_index]
            self.require(found == expected, "O25 search is complete and exact", call, f"missing {sorted(set(expected) - set(found))[:9]} extra {sorted(set(found) - set(expected))[:9]}")
        for call in self.records["list_execution"]:
            if "error" not in call:
                found = [reference["index"] for reference in call["entries"]]
                expected = [entry.index for entry in self.log[call["index"]:max(self.get_session_size(call), max(found, default=-1) + 1)] if not entry.denial and call["index"] in entry.claimed_indexes]
                self.require(found == expected, "O25 execution list is complete", call, expected)
        escalated = [entry.index for entry in self.log if entry.outcome == "ESCALATED"]
        for call in self.records["list_escalations"]:
            if "error" in call:
                self.require(self.is_tolerated(call), "K7 documented error code", call)
                continue
            size, listed, first_index = self.get_global_size(call), set(call["indexes"]), max(call["first_index"], self.get_retained_index(call))
            missing = [index for index in escalated if first_index <= index < size and index not in listed and not (index in self.resolutions and self.resolutions[index].time_ms <= call["end"])]
            extra = [index for index in listed if index >= len(self.log) or self.log[index].outcome != "ESCALATED" or index in self.resolutions and self.resolutions[index].index < size]
            self.require(not missing, "O20 list has each open escalation", call, missing[:9])
            self.require(not extra, "O20 list has only open escalations", call, extra[:9])

    def check_leases(self):
        durable_ms = {}
        for call in sorted(self.records["get_evidence"] + self.records["read_rationale"], key=lambda call: call["end"]):
            size, error = self.known_sizes["all"].get_value(call["start"]), call.get("error")
            redaction_index = min(self.redacted_items.get(item, math.inf) for item in self.proposals[self.log[call["index"]].id]["items"])
            if redaction_index < size:
                self.require(error, f"L1 no {call['op']} after the receipt of a redaction", call, redaction_index)
            changes = [change for change in self.configuration_entries if change.index < size][-1:]
            if changes and all(call["client"] not in change.clients for change in self.configuration_entries if change.index >= changes[0].index and change.time_ms <= call["end"]):
                self.require(error, "L2 no evidence after the receipt of a revocation", call)
            if call["op"] == "read_rationale":
                key = call["index"], call["digest"]
                if not error and not call["awaits_dispersal"]:
                    durable_ms.setdefault((key, False), call["end"])
                    if call["start"] > self.upgrade_ms + 500:  # In release 0.3, only the author serves an unsealed text.
                        durable_ms.setdefault((key, True), call["end"])
                if durable_ms.get((key, "validator" in call), math.inf) < call["start"] and redaction_index == math.inf and call["index"] >= self.get_retained_index(call):
                    self.require(not error or self.is_tolerated(call) and not call.get("final"), "D1 durable rationale stays readable" + " at each validator" * ("validator" in call), call)
        for call in self.calls:
            if "session" in call and "validator" not in call:
                self.require(call.get("error") not in ("forked", "old_validator"), "P1 pin reports no fork of a single history", call)

    def check_evidence(self):
        for call in self.records["get_evidence"]:
            proposal, error = self.proposals[self.log[call["index"]].id], call.get("error")
            redaction_index = min(self.redacted_items.get(item, math.inf) for item in proposal["items"])
            if not error:
                if "evidence" in proposal:  # The recorder did not build the bundles of gateways.
                    self.require(call["evidence"] == proposal["evidence"], "O22 K1 evidence is unchanged", call)
                has_restarted = any(start["validator"] == call.get("validator") and call["start"] <= start["end"] <= call["end"] for start in self.records["process_start"])
                self.require(has_restarted or call.get("checkpoint", {}).get("size", 0) <= redaction_index, "O21 redacted evidence is not served", call, redaction_index)
            elif error in ("redacted", "failed_precondition"):
                self.require(redaction_index < math.inf, "K2 redaction error is true", call)
            elif error == "permission_denied":
                self.require(self.may_lack_permission(call), "K5 refusal is not outdated", call)
            elif call["index"] >= self.get_retained_index(call):
                self.require(self.is_tolerated(call), "K7 documented error code", call)
                self.require(not call.get("final"), "C2 K9 O22 evidence is readable at the end", call)
        for call in self.records["get_rationale"]:
            voter = int(call.get("voter", "-1").removeprefix("validator-"))
            has_lost_data = any(loss["validator"] == voter and "safety" not in loss.get("name", "") and loss["start"] < call["end"] for loss in self.records["disk_loss"]) or self.records["member_change"]
            if voter not in self.liars + [-1] and not has_lost_data and call["index"] >= self.get_retained_index(call):
                self.require(call.get("error") != "not_found", "B7 K5 rationale of an intact validator exists", call)

    def check_gates(self):
        passes = {}
        for call in self.records["claim"] + self.records["result"]:
            holder, error, size = (call["client"], call["claim_id"], tuple(call["indexes"])), call.get("error"), self.get_global_size(call)
            grant = next((entry for entry in self.log[call["indexes"][-1]:] if entry.outcome == "CLAIMED" and entry.holder == holder), None)
            if call["op"] == "claim" and any(self.log[index].outcome == "OBSERVED" for index in call["indexes"]):
                self.require(error, "V3 no gate passes an observation", call)
            elif call["op"] == "result":
                if not error:
                    entry = self.log[call["entry"]["index"]]
                    self.require(entry.holder == holder and entry.outcome == ("APPLIED" if call["applied"] else "FAILED"), "K16 recorded result is in the log", call)
                elif error == "not_claimed":
                    self.require(not grant or grant.index >= size or holder in self.applied and not call["applied"], "K16 holder can record a result", call, grant and grant.index)
            elif not error:
                self.require(grant and all(passes.setdefault(index, holder) == holder for index in call["indexes"]), "K14 one claimant passes", call)
                self.require(all(self.withdrawals.get(index, math.inf) >= size for index in call["indexes"]), "K15 no pass after a withdrawal", call)
                in_force = {index: restriction for index, (restriction, end_ms, _) in self.restriction_periods.items() if index < size and end_ms > call["end"]}
                self.require(not any(self.list_restrictions(self.log[index], in_force) for index in call["indexes"]), "R4 no pass under a restriction", call)
                self.require(self.applied.get(holder, math.inf) >= size, "K16 no pass after applied", call)
                self.require(all(call["start"] <= self.log[index].time_ms + self.parameters["execution_window_ms"] for index in call["indexes"]), "K13 no pass after the execute-by time", call)
            elif error == "claimed":
                self.require(not grant or holder in self.applied, "K14 holder passes again", call)
            elif error == "withdrawn":
                self.require(any(index in self.withdrawals or self.has_later_hold(self.log[index]) or self.log[index].is_old and call["end"] > self.upgrade_ms or self.refusals[self.log[index].change_key] for index in call["indexes"]), "K15 withdrawal error is true", call)

    def list_states(self, call, end_ms=None):
        """Returns the entries whose preceding state may have been in force during call."""
        first_index = min(self.get_global_size(call), len(self.log) - 1)
        return self.log[first_index:max(first_index, bisect.bisect_right(self.log, (end_ms or call["end"]) + CLOCK_SKEW_MS, key=lambda entry: entry.time_ms)) + 1]

    def check_observations(self):
        """A proposal is decided under the configuration that admitted it, so each rule considers the states from its first attempt on."""
        for entry in self.log:
            if entry.outcome in ("OBSERVED", "COMMITTED", "REFUSED"):
                first_index = bisect.bisect_left(self.log, int(entry.decision["first_height"]), key=lambda entry: int(entry.content["height"]))
                states = self.log[min(first_index, entry.index):entry.index + 1]
                if entry.outcome == "OBSERVED":
                    self.require(any(entry.domain in state.observed for state in states), "V2 only an observed domain has observations", entry)
                else:
                    self.require(any(entry.domain in state.calibrated and entry.domain not in state.observed for state in states), "V1 no commit or refusal without a profile", entry)

    def is_review_authorized(self, resolution, signers, teams):
        team, proposal = teams.get(resolution["team"]), resolution["proposal"]
        reviewers = [reviewer for reviewer in (team or {}).get("reviewers", []) if reviewer["name"] in signers]
        is_own = any({proposal["client"], proposal.get("caller")} & {reviewer["name"], *reviewer.get("identities", [])} for reviewer in reviewers)
        return (team and len(reviewers) >= team["threshold"] and any(match_pattern(pattern, proposal["change"]["resource"]) for pattern in team["resources"])
                and not (is_own and resolution.get("approved")) and self.log[int(resolution.get("escalation_index", 0))].outcome == "ESCALATED")

    def may_refuse_review(self, call, draft):
        resolution = draft["action"].get("resolution")
        return "signers" in draft and (any(not self.is_review_authorized(resolution, draft["signers"], state.teams) for state in self.list_states(call))
                                       or resolution.get("approved") and self.may_lack_permission({**call, "client": resolution["proposal"]["client"]}, resolution["proposal"]["change"]["resource"]))

    def check_reviews(self):
        for entry in self.log:
            if "team" in entry.action.get("resolution", {}):
                signers = [signature["operator"] for signature in entry.content["governance"]["signatures"]]
                self.require(self.is_review_authorized(entry.action["resolution"], signers, entry.teams), "T1 team resolves only with its threshold, in its scope, and not its own change", entry)
        for call in self.records["reviewer_read"]:
            entry = self.log[call["index"]]
            is_permitted = entry.outcome == "ESCALATED" and any(
                match_pattern(pattern, entry.proposal["change"]["resource"]) for state in self.list_states(call) for team in state.teams.values()
                if any(reviewer["name"] == call["reviewer"] for reviewer in team["reviewers"]) for pattern in team["resources"])
            # A validator that is cut off may serve entries, but no evidence, under an earlier configuration.
            is_leased = "is_empty" in call and entry.outcome == "ESCALATED" and entry.proposal["change"]["resource"].startswith(("bucket/", "tool/")) and any(
                fault["start"] < call["end"] and call["start"] < fault["end"] + 2000 for fault in self.records["fault"])
            if not is_permitted and not is_leased:
                self.require(call.get("error") or call.get("is_empty"), "T2 reviewer reads only escalations in scope", call)

    def check_gateways(self):
        requests, executions, grants, proposals = (collections.defaultdict(list) for _ in range(4))
        for call in self.records["gateway_request"]:
            requests[call["call"]].append(call)
        for entry in self.log:
            if entry.outcome == "CLAIMED" and entry.claim["claim_id"].startswith("gateway:"):
                grants[get_call_name(self.log[entry.claimed_indexes[0]])].append(entry)
            elif entry.decision and "caller" in entry.proposal:
                proposals[get_call_name(entry)].append(entry)
        used_grants = set()
        for execution in sorted(self.records["execution"], key=lambda record: record["start"]):
            name, time_ms = execution["call"], execution["start"]
            first = min(requests[name], key=lambda call: call["start"])
            # A request whose caller has disconnected may still be forwarded within wait_seconds.
            causes = [call for call in requests[name] if call["start"] <= time_ms and (time_ms <= call["start"] + 10000 if "error" in call else time_ms <= call["end"] and call["answer"] in ("forwarded", "unknown"))]
            self.require(causes, "G3 no execution by a request that is answered as not executed", execution)
            grant = next((grant for grant in grants[name] if grant.index not in used_grants and grant.time_ms <= time_ms + CLOCK_SKEW_MS
                          and not (grant.holder in self.closed and self.log[self.closed[grant.holder]].claim.get("note") == "not forwarded")), None)
            if grant:
                used_grants.add(grant.index)
                proposal = self.log[grant.claimed_indexes[0]].proposal
                self.require((proposal["caller"], proposal["change"]["resource"]) == (first["caller"], execution["resource"]), "G5 claim covers the caller and the resource", execution)
            else:
                call, domain = min(causes or [first], key=lambda call: call["start"]), "tool-call" if execution["resource"].startswith("tool/") else "deletion"

                def is_passing(state):
                    in_force = {index: restriction for index, (restriction, _, release_index) in self.restriction_periods.items() if index < state.index <= release_index}
                    return domain in state.observed and domain not in state.suspended and not self.list_restrictions(proposals[name][0], in_force)

                self.require(proposals[name] and any(map(is_passing, self.list_states(call, time_ms))), "G1 execution without a claim is logged, observed and unrestricted", execution)
            self.require(not executions[name] or time_ms - first["start"] > self.parameters["archive"]["idempotency_window_ms"], "G2 one execution per idempotency key", execution)
            executions[name].append(time_ms)
        for call in self.records["gateway_request"]:
            if call.get("answer") in ("forwarded", "completed"):
                self.require(any(time_ms <= call["end"] and (call["answer"] == "completed" or call["start"] <= time_ms) for time_ms in executions[call["call"]]), "G4 reported execution took place", call)
        for name, entries in grants.items():
            for grant in entries:
                if grant.holder in self.applied:
                    self.require(executions[name], "G4 reported execution took place", grant)

    def check_processes(self):
        for record in self.records["exit"]:
            self.require(record["validator"] in self.liars, "C24 validator does not exit", record)
        for record in self.records["settled"]:
            self.require(record["is_complete"], "C20 C22 all validators become complete and idle", record)
        for record in self.records["member_change"]:
            self.require("error" not in record, "O9 membership change completes", record)
        for record in self.records["recover"]:
            # The recorder kills the validators, which may interrupt the upload of a segment that none has reported as sealed.
            sealed_count = max(int(status["status"].get("archive", {}).get("sealed_segments", 0)) for status in self.statuses)
            partial = re.search(r"^declog: any entries from index \d+ on are not recovered: segment (\d+) was uploaded", record["output"], re.M)
            for index in map(int, re.findall(r"entry (\d+) lacks the text", record["output"])) if not self.liars else ():
                time_ms = self.log[min(index, len(self.log) - 1)].time_ms
                may_be_lost = any(loss["start"] > time_ms - 12000 for loss in self.records["disk_loss"]) and any(fault["start"] - 2000 < time_ms < fault["end"] + 5000 for fault in self.records["fault"])
                self.require(may_be_lost or time_ms > self.records["healed"][0]["start"], "D2 archive lacks a rationale only after a fault within 2 s and a disk loss", {"index": index, "time_ms": time_ms})
            self.require("error" not in record or partial and int(partial[1]) >= sealed_count and " lost" not in record["output"], "O28 archive is recoverable", record, record.get("output", "")[-500:])
            full_indexes = set(record["full_indexes"])
            for index, redaction_index in self.redacted_entries.items():
                if self.log[redaction_index].time_ms < self.records["healed"][0]["start"]:
                    self.require(full_indexes and index not in full_indexes, "A1 recover omits redacted evidence", {"index": index})
        for record in self.records["gateway_manifest"]:
            self.require("error" not in record, "C2 K9 O22 evidence is readable at the end", record)
        for record in self.statuses:
            archive = record["status"].get("archive", {})
            # The factor exceeds 9/8, because one snapshot interval writes a large part of so small a window.
            self.require(int(archive.get("hot_bytes", 0)) <= int(archive.get("hot_window_bytes", 0)) * 2.5, "C30 hot window bound", record, archive)
        commit_calls = [call for call in self.records["submit"] if call.get("entry") and call["entry"]["index"] < len(self.log) and self.log[call["entry"]["index"]].outcome == "COMMITTED"]
        self.resume_times_ms = []
        heal_ms, end_ms = min(call["start"] for call in self.records["submit"]), self.records["healed"][0]["start"] + 11000
        for fault in sorted(self.records["fault"], key=lambda fault: fault["start"]) + [{"start": end_ms, "end": end_ms}]:
            if fault["start"] > heal_ms + 10000 and "-idle" not in self.records["genesis"][0]["arguments"]:
                first_size = self.known_sizes["all"].get_value(heal_ms)
                resume_ms = min((call["end"] for call in commit_calls if call["entry"]["index"] >= first_size and self.log[call["entry"]["index"]].time_ms >= heal_ms), default=heal_ms + 10**6) - heal_ms
                self.resume_times_ms.append(round(resume_ms))
                self.require(resume_ms <= 10000, "B5 C5 commit within 10 s of a heal", {"heal_ms": heal_ms})
            heal_ms = max(heal_ms, fault["end"])

    def run_checks(self):
        self.check_log()
        if any(rule.startswith("B1 B2") for rule in self.violations):  # The other checks assume a single log.
            return self.violations
        for check in (self.check_ledger, self.check_submissions, self.check_lookups, self.check_searches, self.check_evidence, self.check_leases, self.check_gates, self.check_observations, self.check_reviews, self.check_gateways, self.check_processes):
            check()
        return self.violations


def read_history(run_directory):
    """Returns the records under run_directory. Each restart in a starts.jsonl adds a fault from that validator's last status."""
    directory = pathlib.Path(run_directory)
    path = next(directory.glob("history.jsonl*"), None) or next(directory.rglob("history.jsonl*"))
    with (gzip.open if path.suffix == ".gz" else open)(path) as history_file:
        records = [json.loads(line) for line in history_file]
    for starts_path in directory.rglob("starts.jsonl"):
        for start in map(json.loads, starts_path.read_text().splitlines()):
            answered_ms = [record["end"] for record in records if "status" in record and record["validator"] == start["validator"] and record["end"] < start["end"] - 200]
            records.append(start)
            if answered_ms:
                records.append({"op": "fault", "name": "restart", "validators": [start["validator"]], "start": max(answered_ms), "end": start["end"]})
            if answered_ms and start["is_first"]:
                records.append({**start, "op": "disk_loss", "name": "replaced-host"})
    for faults_path in directory.rglob("faults.txt"):
        for start_s, end_s in map(str.split, filter(None, faults_path.read_text().splitlines())):
            records.append({"op": "fault", "name": "external", "start": float(start_s) * 1000, "end": float(end_s) * 1000})
    return records


def main():
    checker = Checker(read_history(sys.argv[1]))
    for rule, details in checker.run_checks().items():
        print(f"VIOLATED {rule}: {len(details)} of {checker.check_counts[rule]}")
        for detail in details[:int(sys.argv[2]) if len(sys.argv) > 2 else 2]:
            print("   ", detail)
    print(dict(getattr(checker, "answer_counts", {})), {rule[:2]: count for rule, count in checker.check_counts.items() if re.match(r"[ADGLPRTV]\d ", rule)})
    print("outcomes", dict(collections.Counter(entry.outcome for entry in checker.log)))
    print("gateway answers", dict(collections.Counter(call.get("answer", "no answer") for call in checker.records["gateway_request"])), "membership", [(call.get("edit"), call.get("adopts")) for call in checker.records["member_change"]])
    print("faults", dict(collections.Counter(fault["name"] for fault in checker.records["fault"])))
    print("ms from each heal to the next commit", getattr(checker, "resume_times_ms", []))
    client_calls = [call for call in checker.calls if "session" in call or call["op"] in ("gateway_request", "reviewer_read")]
    print(f"{len(checker.log)} entries, {len(client_calls)} calls ({sum('error' not in call for call in client_calls)} succeeded), {len(checker.records['fault'])} faults, "
          f"{sum(checker.check_counts.values())} checks of {len(checker.check_counts)} rules, {len(checker.violations)} rules violated")
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
