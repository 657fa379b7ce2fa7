#!/usr/bin/env python3
"""O28: recount reports that a commit fails without an attestor that signed none of its evidence.

The shipped access policy needs the identity provider only for a grant. The commit is a revocation, with one approval of approval-service.
No fault is injected. CONTROL=1 excludes backup-service, which likewise signed nothing, but which no conditional obligation of the domain names.
"""
from retention_harness import *


def test_recount(directory):
    cluster = Cluster(directory + "/cluster", scenario_text="[judge]\nwrong_rejection_rate = 0.0\nabstention_rate = 0.0\nungrounded_rate = 0.0")
    cluster.start_all()
    change = {"action": "access.revoke", "resource": "dataset/orders", "content": {"principal": "user/bob", "actions": ["s3:GetObject"], "resources": ["dataset/orders"], "reason": "Bob has left"}}
    approval_path = cluster.write_item("approval.json", json.dumps({"approver": "user/alice", "role": "owner", "decision": "approved", **change}).encode())
    require_success(cluster.run_client("attest", approval_path, "--kind", "approval", "--resource", change["resource"]))
    proposal_path = cluster.write_item("revoke.json", json.dumps({"change": change, "evidence": [{"file": approval_path, "kind": "approval"}]}).encode())
    decision = cluster.submit_file(proposal_path)
    if decision["outcome"] != "committed":
        raise SetupError(f"the revocation is {decision['outcome']}, expected committed: {decision.get('reason')}")
    print_step(require_success(cluster.run_client("evidence", decision["index"])).stdout)
    attestor = "backup-service" if IS_CONTROL else "identity-provider"
    print_step(require_success(cluster.run_client("recount", "--without", attestor)).stdout)
    totals = parse_json_lines(require_success(cluster.run_client("recount", "--without", attestor, "--json")).stdout)[-1]
    return totals["fails"] > 0, f"{attestor} signed no evidence of the only commit; without it, {totals['fails']} commits fail and {totals['passes']} pass"


run_test(test_recount)
