# L2: a validator older than the retention period installed another history

It was a documented limit. A model that tested the operator's tools showed it on real processes.

## How it showed

The only validator with the first history returned after retention had deleted the start of the second. It logged `a peer has another history`, and then installed that history's snapshot.

## Cause

No peer can supply a consistency proof for deleted hashes, so the validator waived the proof if its own entries were as old. The argument for the limit, that its inputs equal those of a validator that was only absent, showed that it cannot decide. It did not show that it must install.

## Fix

The waiver is deleted, with the timestamps that it collected from stored ballots. The validator keeps its data and reports the missing proof. An operator runs `audit --receipt`, and then empties its data directory and removes its safety file.

Waiving the proof for a checkpoint that only the safety file shows would have spared that file. It was rejected as a second rule for a case that takes three years of absence by default.

## Tests

`TestValidatorOlderThanRetentionJoinsOnlyWithEmptyDirectories`. `operations/expired-validator-installs-second-history` passes, with and without its trigger.

## Cost

A validator that was absent for longer than the retention period no longer rejoins by itself.
