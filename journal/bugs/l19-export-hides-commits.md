# L19: a damaged, foreign or edited export hid commits

Found by models that tested retention.

**Symptom.** After one flipped bit, `recount --export` counted 135 of 187 commits and exited with 0. `export` accepted tables of another log. Whoever could write the directory could change an outcome with DuckDB.

**Cause.** The checksums of Parquet cover neither page headers nor footers, and nothing bound a file to the process that had verified its entries.

**Fix.** Each part has `manifest.json`, with its name and the SHA-256 of its three tables, signed with the exporting client's key. A table is compared with it before it is parsed. `recount` and `redact` trust only a part that their own key has signed. They read the entries of any other part from the log, so a missing or forged manifest costs time and never changes a result. The separate checksum of the Bloom filters is gone.

A review held that the edited export has no fix, because a lying writer can sign. That is true only of a writer who has the reader's own key. Trusting each registered client's key was rejected for that reason.

**Tests.** `TestNoFlippedBitHidesAnEntry`, `TestEditedPartIsNotTrusted` and `export.txtar`.

**Cost.** A format change. The commands read each table that they use whole, so the Bloom filters save only parsing, and `export` reads its range at each start. A part of release 0.4, or of another key, stays readable for queries but no longer speeds up either command.
