# MJ5: one crash stopped the log after a growth without first-start markers

Found by a model that tested the watermarks. A log grew from 4 to 6 validators whose new members had no marker, and a founder crashed before they had recovered. The log waited for it; d22e779 continued.

- **Cause.** A new member without a marker is no witness, and three witnesses are one too few.
- **Failed.** Counting a validator without a record as a witness. In `TestNoSignerRecoversWithoutItsCheckpoint`, signers then recovered without their checkpoint.
- **No fix exists for `f` = 1.** Let both new members have signed an entry with the absent founder and a liar, and then be reinstalled. They have the same files and receive the same replies, and their votes would fork the log.
- **Rejected for `f` = 0.** Accepting three witnesses while a validator is absent. A later committee may tolerate a liar among them ([C1x](bug-c1x-silent-validator-vetoes-reinstalled-hosts.md)).
- **Open.** The documented commands create the marker. The manual and CHANGELOG.md now ask for it for other keys too.
- **Test.** `TestNewMembersWithoutMarkersRecoverWhileAFounderIsAbsent`, as an expected failure.
- **Cost.** None.
