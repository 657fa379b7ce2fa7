# Omitted evidence, and outcomes that tell the truth

## Problem

A deletion was refused for a legal hold, and committed 0.2 s later without the note. The same trial found three wrong signals. SSH from `0.0.0.0/0` escalated as
"deadline passed" when agents endorsed it. 64 correct refusals made a domain `failing`. After 128, the client's valid changes were throttled.

## Omission

The ledger sees only item numbers, so something must tell it which item a number is. The alternatives were estimated, not built.

| Option | Cost | Result |
|---|---|---|
| Every return within the cooldown escalates | None | A corrected backup would not commit |
| Each validator remembers its own rejections | None | Another panel, or a restart, forgets them |
| Rejecters state the item's digest, and voters compare at the return | None for valid changes | Needs a new statement, an abstention reason, and state for each pending proposal |
| The entry's evidence summary lists all items | About 200 bytes per entry, for three years | Keeps hashes of redacted items |
| **The attempt carries fingerprints, which checkers verify** | 8 bytes per item and 8 per attestation in a block, about 210 for a typical bundle | Chosen. No further round, and no new state of a proposal |

- The rule replaces only a commit. Escalating at the admission was the first idea, but then dropping a failed backup would turn a refusal into something that operators can approve.
- The first idea also recorded only cited items. A judge that finds a corrupt backup cites no item, so an older verified backup would have committed. Such a rejection now counts for the newest item of the obligation's kind.
- "A newer item exists" is too weak, because the endorsement could cite an older one beside it. All other attested items of the kind must be newer.
- An omission uses no attempt, because two of them would block the corrected change. It counts toward the client's 1,024 escalations instead.
- A full table keeps only the keys of its oldest records. A flood can therefore escalate a corrected change, but cannot commit an omission. The table has at most 131,072 records of 36 bytes.

The rule takes 334 lines. It cannot find an item that the log never saw, or follow a reworded change. Obligations such as `no_hold` cover those.

## Outcomes

- **Broken obligations.** An endorsement that failed the check became an abstention, and enough abstentions escalate at once. The validator now searches for an unmet obligation, and rejects if it finds one.
  The search runs only after a failed check or an abstention, and stops after 64 locations per obligation. Searching before each judge call would save calls, but would add work to every valid change.
  Calibration still records the judge's own answer.
- **Throttling.** Nothing tells a valid change from an invalid one before it is judged, so any throttle on refusals stops valid changes. Version 4 has none.
  The attempt limit still bounds the draws of one change, and each new change needs its own approval. The cooldown grows by 8 bytes per refusal, and 8 per evicted item: about 115 MB if all 2,000 proposals per second are refused for an hour.
- **`failing`.** Ignoring all refusals would hide an expired `policy-hash` item, which refuses every client. The count leaves out the refusals of the one client that has the most.
