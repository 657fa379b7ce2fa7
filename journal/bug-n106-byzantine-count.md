# N106: `--byzantine` could not change `f` of a calibrated log

**Found** by a model that tested membership and governance.

**How it showed.** The command failed with an infeasible threshold, although its votes supported one.

**Cause.** Before it calibrated, it derived the old profiles under the new `f`.

**Fix.** That preview drops the profiles if `f` changes. The ledger's rule is unchanged, so the change must bring a profile for every calibrated domain.

**Test.** `replacement_votes.txtar`.

**Cost.** None.
