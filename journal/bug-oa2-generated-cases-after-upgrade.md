# OA2: `judge collect --generate` failed on an upgraded log

Found by a model that tested the operator's tools. The obligation `policy_current` failed in every case.

**Cause.** The evidence named only the shipped policies.

**Fix.** It also names the installed ones.

**Test.** `TestGeneratedCasesNameTheInstalledPolicy`. **Cost.** None.
