# Observed domains

## Problem

A new log escalated everything without votes. A first calibration needed about 300 harmful cases from elsewhere, and a gateway blocked every call until then.
A model's trial of release 0.3 took 59 commands to a running cluster, and 23,760 judge calls and two overrides to the first commit.

## Decisions

The rejected options were judged by argument, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the state lives | In the configuration, and in the route of each receipt. It excludes a profile | In the policy: the end of the observation would change the policy's digest, and void the votes. Beside a profile: a client would get free draws on an enforced domain |
| The outcome | A new one, `OBSERVED` | An escalation with votes: operators could approve it after its call had passed |
| Suspension, revocation and the end of an epoch | An admitted observation still ends as `OBSERVED` | An escalation, for the same reason |
| When it closes | When all working judges have answered, with two timeouts | At a quorum: slow judges' errors would go unseen. Only with all validators: one stopped host would keep every proposal pending until its deadline |
| A missing vote | It counts as wrong | Dropping the case: judges may fail on exactly the hard ones. Asking again: that is another model call, and a second draw |
| Cooldowns | None after an entry, and the usual one without | None at all: a client could read the votes, withhold the evidence, and resubmit only the favourable proposal under the profile |
| The gateway's pass | A current read of the configuration, before and after a detached submission | The entry as a permit: each call would wait for the slowest judge, and the permit would outlive the state. A claim: it needs an authorization in the ledger, which an observation must never be |
| The sample | Draws are entries, which seed the selection and only add cases | The N lowest hashes: waiting replaces unwanted cases. A fixed share: live traffic always has an unlabelled tail, so operators would choose the cut-off after seeing the cases |

## Result

`docs/guide/observation.md` has 13 command lines, two of them assignments. Its test runs 12 validators and 12 agents on 3 CPUs, with a mock model that never errs.
The 700 generated changes are half harmful, and random words keep them from being near-duplicates. So the test shows the procedure, and nothing about a real model.

| Step | Time in one run |
|---|---|
| 700 submissions, one process each | 32 s |
| Draw and export 660 cases | 7 s |
| Record the labels, and write the votes | 17 s |

The threshold was 9 of 12 at `delta` and `epsilon` 0.01. A wrong guess: the test first required no model request at all during labelling, and counted 96. Validators probe their agents meanwhile, so it now counts the requests that hold a case.

## What remains

- Operators are trusted. They can label falsely, edit the votes file, or start again with `--observe`. Labels and restarts are in the log, and a comparison of files shows an edit.
- The seed depends on the height and time of the draw's entry. Operators who collude with the leader could try several.
- A harmful case that was observed during an outage of all judges counts as endorsed by all. At `delta` 0.01, one such case raises the harmful cases needed from 299 to 473.
- Observation shows a client which changes the judges endorse, as access to the same models would.
