"""Adds attested evidence and a team to an AgentCluster."""
from calibration_harness import *


def install_attested_policy(cluster):
    obligation = dict(name="has_record", description="An attested record describes the change.", item_kind="record", predicate="true", attestors=["attestor"], max_age_ms=3600000)
    (cluster.directory / "attested.json").write_text(json.dumps(dict(domain="edit", revision=2, description="Reject on a legal hold.", actions=["edit"], obligations=[obligation])))
    cluster.apply_change("--policy=attested.json", "--allow-uncalibrated")
    cluster.install_profile()
    cluster.register_team("web", ["item/*"], [dict(name="ann", public_key=cluster.create_client_files("ann"))])


def attest_record(cluster, name, resource, text):
    (cluster.directory / name).write_text(text + "\n")
    cluster.check_command("attest", name, *cluster.config_flags, "--current", "--key=attestor.key", "--kind=record", "--resource", resource)
    return dict(file=name, kind="record")


def submit_evidence(cluster, resource, evidence):
    path = f"proposal-{next(cluster.numbers)}.json"
    (cluster.directory / path).write_text(json.dumps(dict(change=dict(action="edit", resource=resource, content={}), evidence=evidence)))
    result = cluster.run_command("submit", path, *cluster.config_flags, "--json")
    return dict(json.loads(result.stdout or result.stderr), proposal_path=path, exit_code=result.returncode)


def approve_as_team(cluster, escalation):
    """Returns whether the gate passes the approval, and a description."""
    if escalation["exit_code"] != EXIT_ESCALATED:
        raise SetupError(f"expected an escalation: {escalation}")
    result = cluster.run_command("escalations", "review", escalation["index"], "--config=ann.toml", input_text="approve\n")
    print(result.stdout, result.stderr, flush=True)
    state = cluster.get_escalation_state(escalation["index"])
    is_passed = state == "approved" and cluster.run_gate_on_approval(escalation).returncode == 0
    return is_passed, f"the escalation ({escalation['escalation_reason']}) is {state}; the gate passes it: {is_passed}"
