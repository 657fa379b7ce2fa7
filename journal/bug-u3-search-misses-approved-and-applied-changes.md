# A search seems to show that an approved, applied change never happened

- Found by a model that tested the page: a resource with the outcome `committed` or `applied` gave "No entry matches".
- Causes: only the command searched for approvals too. An entry with the outcome `applied` names indexes and no resource, so that query can never match.
- Fix: both use `FindFirstApproval`. A resource, action or domain with an outcome that has none is an error that names the cause.
- Tests: `TestViewsAfterAnApproval`, in Chromium, and `governance/explain.txtar`.
- Cost: a second search for the outcome `committed`. The impossible query now exits with 2.
