# V5-134: A later record hid another source's hold, and `If-Match` was dropped

**Found by** models that tested the gateway.

**Symptom.** With two sources of `hold-status`, the one with the later `checked_at` and no hold met `no_hold` beside the other's hold. A write with `If-Match` was forwarded without that condition.

**Cause.** The attestor joins all sources into one item, and validators take an item's latest record, as if one system had written all. The gateway forwards no header, and did not check whether one mattered.

**Fix.** With records from several sources, the attestor evaluates the policy on each source alone. The query fails if one contradicts an obligation with `latest_by` that the joined item meets. A write with a conditional header is invalid.

**Tests.** `TestLaterRecordHidesOnlyAHoldOfItsOwnSource` and `TestConditionalWriteIsRefused`. Both fail without the fix.

**Cost.** Such a hold gives the proposer an error, and no refusal in the log. Callers that send conditional headers must drop them.

**Not chosen.** Removing the times from the records would revive holds that their own source has lifted.

The canceled MCP call has [its own file](v5-134-canceled-mcp-call.md).

**`nonResourceURLs` is fixed.** `role_permissions` looked only at `resources`. A ClusterRoleBinding may now grant only the paths of a list, which has discovery, health checks and metrics; refusing only `*` would still pass `/logs/*`. A RoleBinding cannot grant such paths, so it is not affected.
The test is `TestClusterRoleBindingGrantsOnlyListedNonResourceURLs`. A running log needs the new policy.
