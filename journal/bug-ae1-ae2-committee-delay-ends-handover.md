# AE1, AE2: a slow committee counted as the silence of a departed validator

Found by a model that tested the fix of FA2, which caused it. `member handover` ended before a running validator's rationales were copied: once because the members first had to read 300 redacted entries from the archive, and once because two of four were down.

**Cause.** The departed validator answered only after the committee had named the withheld heights, and its successor took that for silence.

**Fix.** It ends such a query after 4 s and answers that it is waiting, as it does while its index is rebuilt. That restarts the successor's timeout.

**Test.** `TestHandoverWaitsWhileTheDepartedValidatorAwaitsTheCommittee`.

**Cost.** None: a lying departed validator could already use up the hour.
