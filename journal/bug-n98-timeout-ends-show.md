# The gate's timeout ended `show -json`

Found by a model that tested the connectors.

**Symptom.** A plan that took 21 s to read failed with `signal: killed`.

**Cause.** The plan was read within the timeout for the cluster.

**Fix.** `gate`, `submit` and `record` read it first.

**Test.** `TestOpenTofuScripts/saved_plan`.

**Cost.** `show` has no timeout, as in `declog plan`.
