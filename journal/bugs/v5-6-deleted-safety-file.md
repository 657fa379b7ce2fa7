# V5-6: a deleted safety file was never written again

Found by a model that tested the core on real processes.

## How it showed

The safety files of four running validators were deleted one after another. All kept voting and reported ready. After a restart none had a usable file, and nothing committed.

## Cause

`Save` opened the path with `O_CREAT` and wrote one slot. The new file never had a valid size, and nothing read it before the next start.

## Fix

After its sync, `Save` reads the file by its path and decodes it. Unless that gives the record just written, it replaces the whole file, before the vote leaves.

The review's trial compared only the size. That misses a restored backup: sequence numbers restart with each process, so the backup's other slot can win over the new record.

## Tests

`TestSaveRestoresADamagedFile` (delete, truncate, replace, read error, deleted directory, restored backup) fails without the fix. `TestSaveKeepsAnIntactFile` is the twin.
`core/deleted-safety-file-is-never-rewritten` passes, with and without its trigger.

## Cost

Each vote reads the file from the page cache: 16 KB with 4 validators, 80 KB with 64. The latency was not measured.
