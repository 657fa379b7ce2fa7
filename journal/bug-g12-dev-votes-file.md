# G12: an upgraded development cluster refused its own votes file

**Found** by a model that tested the clients and connectors.

**How it showed.** After `dev` upgraded a directory, `--retained-votes D/votes.csv` failed with another digest.

**Cause.** The upgrade, like `member simulate`, calibrated again and discarded the votes.

**Fix.** Both write them, and keep the previous file as `votes-SEQUENCE.csv`.

**Test.** `TestUpgrade` and `replacement_votes.txtar`.

**Cost.** One more file per calibration.
