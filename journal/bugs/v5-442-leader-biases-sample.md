# V5-442: A lying leader could choose among the samples of a draw

**Found by** a model that read the code, as a lead. Another model reproduced it in a test of the sampling, but not on real processes.

**Symptom.** The leader that ordered a draw could keep the judges' errors out of the sample more often than the confidence allows, so the profile could be too weak. It had to know which observations the judges got wrong.

**Cause.** The seed was the hash of the draw's entry. The leader chooses that entry's height, and by its choice of ballots the ledger time, and could compute each resulting sample first.

**Fix, in version 6.** The draw carries the hash of a random secret, and the seed is the hash of the secret and the entry. The profile publishes the secrets.

| Option | Result |
|---|---|
| A seed from a random field of the signed action | The operator who drafts the action could try any number of seeds, which [the design](../decisions/observation.md) excludes |
| Mixing in later entries | It only passes the choice to a later leader |
| A second kind of action that reveals the secret | Sound, but a second round of signatures for each draw. Only operators need the sample before the profile exists |
| A secret derived from an operator's key | `draft` and `sample export` take no key, and the key's holder could not hand over a draw |
| A required flag for the secret's file | Every documented command of release 0.5 would fail. A directory beside the client's configuration needs no flag |
| Skipping a draw whose secret is missing | Operators could withhold the draws with errors, and choose among `2^k` samples where the confidence covers `k`. A missing secret is therefore an error |

**Draws of earlier releases.** Using them would keep the bug, and refusing the observation would discard up to 30 days of it. They now count toward `draw_count` and select nothing, so one further draw suffices, and labels are kept.
No choice is involved, because the log alone says which draws those are.

**What stays.** An operator who gives the secret to the leader can still choose. A stored profile from an earlier draw commits until it expires: nothing shows a bias, and stopping it would cost every such log a new labelled sample.

**Test.** `TestLeaderCannotChooseASampleWithoutErrors` lets a leader delay each of 100 draws until its prediction has no error. With the secret it succeeds in all of them, and without it at most 15 may, where chance gives 5.
The expected failure had searched with the real sample, which now needs the secret. See also `TestSampleNeedsTheSecretOfEveryDraw` and `TestDrawWithoutASecretCountsButSelectsNothing`.

**Cost.** Operators keep and share one file for each draw, and a lost one restarts the observation. A profile, and so a receipt, grows by 35 bytes for each draw.
