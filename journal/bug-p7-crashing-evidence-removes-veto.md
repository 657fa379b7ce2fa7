# P7: evidence that crashed a lineage's agents removed its veto

**Found** by a model that reviewed the design of outages.

**How it showed.** An agent that a proposal's evidence crashes also fails its probes. The log then waived the lineage, and the same proposal could commit without it.

**Cause.** A crashed agent looks the same whatever crashed it, and the shipped policies took automatic waivers.

**Fix.** The shipped policies wait; see [the partition](bug-n22-partition-removes-lineage-veto.md). For operators who set `continue_in_outage` the risk remains. Excluding the proposals that were pending at the outage does not help, because one proposal can crash the agents and the next use the waiver.

**Test.** The case `models down` of `TestShippedPoliciesWaitForALineage`.

**Cost.** That of the waiting policies.

**No fix with `continue_in_outage`.** Take one run in which a proposal crashes the agents, and one in which their provider fails just as it arrives. Every validator sees the same calls fail, and the setting promises commits in the second run.
Only the agent can separate them, by surviving the case.
`TestProposalThatCrashesTheAgentsOfALineageDoesNotCommit` shows what remains, as an expected failure.
