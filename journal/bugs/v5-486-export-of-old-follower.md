# V5-486: an export that release 0.4 continued after the upgrade looked like a fork

Found by a model that tested the operators' tools.

**Symptom.** `export --follow` of release 0.4 kept running while the validators were upgraded, against the upgrade steps. Each later `export` failed with "it has another entry there", which suggests a second history and names no remedy.

**Cause.** The old program drops fields of version 5 before it hashes an entry, so its part has another digest.

**Fix.** The refusal stays, because that part was written without those fields. For a part of release 0.4, the error now names this cause and the remedy: audit the log, delete the part and export again.

**Test.** `cmd/declog/testdata/governance/export.txtar`.
