# N48, N102: `recount` excluded the wrong validators, or aborted

Found by models that tested the archive and membership. After a membership change, `recount` passed commits that depended on the named validator, and refused the name of a removed one (N48). It aborted at a redacted commit (N102).

**Cause.** Names were resolved once, to indexes of the current committee. Any error in reading a manifest was fatal.

**Fix.** Names of every epoch are accepted, and resolved in each entry's own configuration. Without a manifest no endorsement is known to count, so the entry is `undetermined` unless it fails for another reason.

**Tests.** `TestRecountResolvesNamesInTheCommitteeOfTheEntry` and `TestRecountOfRedactedEvidenceIsUndetermined`.

**Cost.** One pass over the committee per entry.
