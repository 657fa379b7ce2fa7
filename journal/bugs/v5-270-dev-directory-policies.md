# V5-270: an upgraded development directory could not install the shipped policies

**Found** by a model that tested the operators' tools. It is a regression of the fix of [V5-130](v5-130-old-votes-and-split-lineages.md), and was never released.

**How it showed.** The documented `apply --shipped-policies --votes votes.csv` failed with `the votes have no policy_digest`, and `status` went on demanding that command.

**Cause.** A new policy needs votes that name it. The votes file of a simulation names no policy.

**Fix.** That check is left out if the log is a simulation and every judge is the simulated one, whose error rates depend on no policy. A simulation with real agents keeps it.

**What the first fix missed.** The script then failed with `no feasible threshold`: the old file's abstentions have no reason, and so counted as endorsements. They are now answers if their validator has the simulated judge and the row names no judge version. The files of `judge collect` and `sample votes` always name one.

**Tests.** `TestVotesOfSimulatedJudgesSupportANewPolicy` and `TestAbstentionWithoutAReasonIsAnAnswerOnlyOfASimulatedJudge`.

**Cost.** None.
