# Simulated evidence was refused by a cluster with the earlier policies

**Found** by a model that fixed the secret scan.

**How it showed.** A plan with `--simulate-evidence` was refused on a development cluster of d22e779. No release had this.

**Cause.** The `policy-hash` item named only [revision 3](bug-n22-partition-removes-lineage-veto.md).

**Fix.** It also names the policies of the log's genesis.

**Test.** `TestEvidenceNamesTheInstalledPolicies`.

**Cost.** None.
