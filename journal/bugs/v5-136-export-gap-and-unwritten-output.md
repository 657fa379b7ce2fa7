# V5-136: a resumed export left a gap, and `audit` ignored a full output

Each was seen once, by models that tested retention and the manual.

**Symptom.** An export that resumed after retention had passed its end exited with 0 and left a gap. `audit` exited with 0 although its standard output could not be written.

**Cause.** Without `--from`, an export begins at the first retained entry, and nothing compared that with the directory. `PrintText` discarded the errors of its writes.

**Fix.** Without `--from`, `export` fails before it writes anything if the directory ends before the first retained entry, and names the `--from` that accepts the gap. `PrintText` remembers its first error, and a command that would have succeeded then exits with 1. Wrapping standard output would have covered every write, but terminals and child processes need the file itself.

**Tests.** `TestResumedExportRefusesToSkipDeletedEntries` and `TestUnwritableOutputIsAFailure`. The export's case was not repeated on processes.

**Cost.** None.
