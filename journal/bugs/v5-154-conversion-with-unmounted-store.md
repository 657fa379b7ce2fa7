# V5-154: the conversion skipped the rationales of an unmounted object store

Found by a model that tested the operator's procedures.

**Symptom.** At one validator's first start after an upgrade from 0.2, its archive directory was an empty mount point. The conversion finished at once, and was not repeated when the store returned. The validator's removal then lost all its earlier texts.

**Cause.** An absent part meant "no texts", and the progress was saved without any link to the store that it described.

**Fix.** A conversion writes a random marker to the object store, and saves it with its progress. The marker is read with the parts of each segment, and every 10 s afterwards. If it is absent or differs, the conversion begins again, and the validator reports itself as unconverted. A departed validator claims a finished conversion only while its store has the marker, and does not deny a text while its store is empty although it has evicted entries.

Two simpler ideas fail. The presence of the validator's own shard proves nothing, because the repair fills the empty mount point with shards. The counter of the store's losses rises on its return only if a segment was sealed in between.

**Test.** `TestConversionIsRepeatedWhenTheObjectStoreReturns`, with and without a restart; a further restart repeats nothing.

**Cost.** On a log from before release 0.4, one read every 10 s. A conversion of release 0.4 has no marker, so it runs once more after the upgrade, which stores those texts a second time, and blocks removals and redactions until it ends. That also repairs a validator that this bug has hit, if it is still a member.

## A store that stays unmounted until after the removal

The marker repeats the conversion only if the store returns in time. Until then the validator reported a finished conversion, so its removal was accepted.

**Fix.** The saved progress of a release before 0.4 shows that it has uploaded objects. If a conversion then lacks a text and has found no part at all, the validator does not report it as finished, and logs the cause. The ledger refuses its removal and each redaction.
One conversion that has read the store ends this for good, so a later loss of the store blocks nothing. Refusing after any missing text was rejected, because earlier releases lost texts with each replaced disk.

**Test.** `TestConversionIsNotReportedUntilTheObjectStoreOfTheEarlierReleaseIsMounted`.

**Cost.** If the store was really lost at the upgrade, those actions need `--abandon-rationales` until the validator is replaced.

## Release 0.4 made the first start, or the spool has a part

The check relied on the progress of a release before 0.4, which release 0.4 overwrites. And it took a part in the spool for one in the object store.

**Fix.** Every validator that was a member at the last earlier entry expects parts, until one conversion has finished without lacking them. Only the object store's parts count.
A text that a durable bundle has is not lacking. So a store that was lost after a complete conversion by release 0.4 blocks nothing.

**Tests.** Two further cases of the test above, and the twin `TestConversionNeedsNoObjectStoreIfRelease4HasMadeTheTextsDurable`.

**Cost.** A validator whose store has no part searches the bundles once for each text. If an earlier release had lost one of them for good, its removal and each redaction need `--abandon-rationales` until it is replaced. That also applies after the loss of both its disk and its store.
