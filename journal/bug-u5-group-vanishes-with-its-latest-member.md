# A group of escalations vanishes with its latest member

- Found by a model that tested the page: after the newest of seven was resolved, the group's page and `escalations list --group` were empty.
- Cause: the group was found only through its open members.
- Fix: `selectGroup` takes the group from the escalation's entry. It still selects no later member. An index that is no escalation is an error.
- Tests: `TestViewsAfterAnApproval`, in Chromium, and `governance/explain.txtar`. Cost: one more read in that case.
