# V5-7: a corrupt inode or a bad sector stopped a validator for good

Found by a model that tested the core on real processes, with a damaged ext4 image and with injected `EIO`.

## How it showed

With a corrupt inode of one old segment, the replica stopped every second with `structure needs cleaning`. With a read error in the safety file, it never started.

## Cause

Only `EIO` counted as damage, and only in some reads. The scrub treated any other error as a failed write. A start read the safety file and each segment in one call, so one bad sector failed all of it.

## Fix

- `EIO`, `EUCLEAN` and `EBADMSG` are read faults everywhere. Other errors of the scrub, such as `EMFILE`, end nothing and only clear `history_complete`.
- A start reads a faulty safety file or segment page by page, and takes an unreadable page as zeros, which no checksum accepts. The number of such a segment is not reused, because the fault may be transient.
- The same mistake was in four more places. An unreadable index is now deleted and rebuilt. A slot file is replaced by a copy of its readable pages, because repairs write into it in place. An unreadable watermark counts as corrupt. A file that cannot be unlinked no longer fails each eviction.

## A failed attempt

The first version replaced a slot file only when the scrub's probe hit the fault. After a read had registered a gap there, the probe skipped those slots, so they were fetched again and again into the same unreadable file. Now any read of a slot marks its file.

## The first fix was incomplete

A model that tested it corrupted the ext4 inode of an index table, an identity file, the safety file and a watermark. Each still restarted the validator forever.
The tests had injected only read errors, but such a name can be neither deleted nor replaced by a rename. Its directory can be renamed, so the store now does that, and moves the intact files back.
It skips an identity file or a fence with a corrupt inode. `TestCorruptInodeDoesNotPreventAStart` and `TestCorruptInodeDoesNotPreventTheNextSave` model that fault for each file.

## Tests

`TestUnreadableFileDoesNotPreventAStart` (each file with each of the three errors), `TestStartSkipsOnlyTheUnreadablePageOfASegment` and `TestEachKindOfFileSurvivesEachFault` fail without the fix.
`TestUnreadableSectorCountsAsDamaged` covers the safety file, and `TestExhaustedDescriptorsAreNoLoss` is the twin.
`core/corrupt-inode-restarts-validator-forever` and `core/unreadable-safety-file-stops-validator` pass, with and without their triggers.

## Names in the data directory itself

That directory cannot be renamed, so a corrupt inode of `LOCK`, `epochs`, `redactions` or a subdirectory still stopped the validator. A start now uses `NAME.replacement-1` for such a name, and treats the old one as deleted.
It takes the highest suffix that exists. Taking the first usable name would return to an empty `NAME` after `fsck`. `TestCorruptInodeDoesNotPreventAStart` now covers the lock and each subdirectory, and `TestFileWithACorruptInodeIsReplacedAlsoAfterFsck` the other files.

The first version used `NAME.1`. A model that tested it left a copy `log.20270110` in the data directory, which then silently replaced the intact log. `TestOperatorsCopyReplacesNoDirectory` covers that.

## Cost and limit

A transient `EIO` during a start now costs a repair from the peers instead of a retry. `EIO` on the inode of one of those names replaces nothing, because a transient error would drop the whole log. The start is repeated instead.
