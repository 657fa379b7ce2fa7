# V5-115: a returning validator never got the unsealed entries

Found by a model that tested the core under random partitions.

## How it showed

A validator returned after its peers had evicted entries that it lacked, while another was down. Its `build_error` stayed `entry 956 awaits repair`. Nothing was sealed, all windows filled, and admission stopped.

## Cause

It always asked for the last 2,048 entries of its gap. Peers refuse a range whose first entry they have evicted. The archive has that entry, but proves it only with hashes of the unsealed entries, which were in the same gap.

## Fix

A request begins no lower than the sealed size while the gap has unsealed entries. The sealed rest follows, from peers or from the archive.

## Tests

`TestReturningValidatorGetsTheUnsealedEntriesWithoutTheSealedOnes` stops the object stores, so it does not depend on where a subtree ends. The script, `core/returning-validator-never-gets-unsealed-entries`, does, and had once passed by chance. It passes, with and without its trigger.

## Cost

One more request per gap.
