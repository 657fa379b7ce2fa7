# V4-50: `apply --votes` accepted a file that differed from the logged sample

A known issue of release 0.4, which a model that tested calibration reproduced.

**Symptom.** The file of a sample of three draws was saved without `draw_count`. 66 cases then supported a risk that needs 125.

**Cause.** `apply` read only the file.

**Fix.** If the domain is observed and has a sample, or the file has sampled cases, `apply` and `draft` build the sample from the log, and compare every case, verdict, date and the number of draws. The digest of the votes would not do, because it omits the dates and the reasons of abstentions.

**Test.** `TestEditedVotesDifferFromTheSample`.

**Cost.** The command fetches the sample again, and needs the reader role. The votes of other cases need `--end-observation` while a sample exists.
