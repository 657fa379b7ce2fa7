# What calibration accepts as ground truth

**Expired labels (CJ8).** Judges see a past case at the present time, so that they cannot recognize it. A judge without errors then endorsed harmful cases whose legal holds had ended.

| Option | Result |
|---|---|
| Show the original time | Agents recognize every calibration case (N118) |
| Rewrite the dates in the evidence | Evidence has no schema, and attestations cover its bytes |
| Only look for dates that have passed | Misses "for 30 days", and any other format |
| Require `label_valid_until` on each past case | Sound, but a directory of cases has no place for it |
| That, or one flag for all cases, which covers no case with a date that has passed | Chosen. The operator always confirms, and the known failure needs a confirmation of its own |

Two exemptions were wrong, and are deleted. A case without a time never expired; it now counts as arbitrarily old.
A timestamp within an hour after the case's time counted as the assembly of its evidence, but the end of a short hold has the same form. Such a case now needs a later `time` or its own expiry.
A date without a time of day still counts only from the day after the case, because most evidence names its own day.
A third exemption, for cases under 24 hours old, was wrong too: a hold "until noon" ends within them, and no pattern finds it. Every label now needs a confirmation. A false one is a wrong label, which calibration cannot detect.

**`--min-distance`.** 1,980 cases from templates counted as six, and with `--min-distance 0` gave a profile that claimed a risk of 1%. The votes file now has the setting, and the profile's provenance names it.
A new field of the profile would have changed both verifiers for a text that only people read.

**Group resolutions.** One signature could turn 500 escalations into valid cases. A resolution with a group proof now exports its case as unlabelled, also if it is a denial.

## Cost

No validator runs this code, so latency and availability are unchanged. Without tests, its first version added 155 lines and removed 26.
