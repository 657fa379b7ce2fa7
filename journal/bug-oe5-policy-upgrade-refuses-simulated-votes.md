# OE5: the policy upgrade of a `dev` directory refused its own `votes.csv`

Found by a model that tested the operator's tools. After `member simulate` had grown 4 validators to 5, the documented command ended with "no feasible threshold".

**Cause.** The manual omitted a flag. The calibration of simulated judges lowers the outage reserve of a committee that cannot meet the measured one, whereas `--votes` measures it again.
The refusal is correct, because only operators may lower the reserve for new votes.

**Fix.** The manual names `--outage-reserve 0`.

**Test.** None, because no code changed. On a cluster that d22e779 had created, the command exits with 1 without the flag and with 0 with it.

**Cost.** None.
