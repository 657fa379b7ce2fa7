# V5-412: a backlog of the judges made votes omit their rationales

Found by a model that tested the fix of [V5-370](v5-370-unbounded-wait-for-rationale.md), which caused it.

**Symptom.** On a healthy cluster whose judges had a backlog, the later proposals committed without any rationale, and no validator logged a warning.

**Cause.** `isDecisionDue` held from 1.5 s before the deadline on, also while the ledger extended that deadline. `storeRationale` then dropped the text without a message, as it did at each limit.

**Fix.** The voter asks `Ledger.IsVoteDue`, which shares the rule for backlogs and changes no result of the ledger. A vote waits for its text while the ledger would extend the deadline, until 1.5 s before the last extension ends.
Every omission is counted in `declog_omitted_rationales_total`, and logged with its cause.

| Test | Fails without |
|---|---|
| `TestVotesAfterAnExtendedDeadlineHaveRationales` | The fix |
| `TestStalledDispersalEndsBeforeTheLastExtensionOfTheDeadline` | The bound at ten deadlines |
| `TestStalledDispersalOfANeededValidatorEscalatesNoProposalInABacklog` | The exception for a needed vote |

`TestOmissionOfATooLongRationaleIsReported` and `TestOmissionsDuringAStalledDispersalAreReported` cover the counter and the warning.
With 16 validators on separate processes, a burst of 40 proposals, a deadline of 4 s and two calls of 1 s at a time, 30 of 38 commits had no rationale before the fix, and 0 of 37 after it.

**Cost.** In a backlog, a decision again takes the [time of the dispersal](p1-vote-precedes-its-rationale.md#cost). A vote without which no commit is possible still loses its text, as do those that are cast after the extension has ended.
With `f` above 1, two to `f` waiting validators can be needed together. If the others' votes end the backlog meanwhile, the proposal escalates, as it does if their judges are that much slower.
In the simulator, 900 proposals past their deadlines all committed, before and after the fix, on five committees with `f` from 1 to 5 and verdicts spread over up to 1 s. The omissions fell from 9,955 to 104.

## Failed attempts and other options

| Option | Result |
|---|---|
| Wait whenever the ledger extends the deadline | Tried. With one stopped validator and a stalled bundle of the other member of its lineage, the remaining votes ended the backlog, and the proposal escalated |
| Wait only if any `f` validators are spare | Reasoned. In lineages of two, that never holds with `f` above 1, so the bug would stay |
| The ledger waits a further margin after a backlog ends | Reasoned. It would remove both exceptions, but changes the ledger's results and needs a further time in each pending proposal |
