# V5-8: `format --from-data` accepted data of a second history

Found by a model that tested the operator's tools.

## How it showed

Machines that were restored from images had another entry at the receipt's index. `format --from-data --receipt` exited with 0 on all of them.

## Cause

It compared only the two log sizes.

## Fix

If the stored snapshot covers the receipt's checkpoint, the command compares the root with the stored tree. Otherwise it follows the parent IDs from the highest certificate, and needs a block with the same size and root, or the parent of the receipt's block.
The parent is needed because a later term can orphan the receipt's block, and then no header of the chain has that size. Data that has not regained a trusted checkpoint is refused too.

## Tests

The end of `TestBackupAndRestore` refuses a receipt of the first history and accepts each of the second, before and after a snapshot. `operations/format-accepts-data-of-second-history` passes, with and without its trigger.

## Cost

A receipt whose hashes have left the hot window is refused, and the message asks for a later one.
