# The attestor states the stores of a resource and its backup

## Problem

The deletion policy must refuse a backup that the deletion would remove. Five designs decided that from the text of two names.
The last, `mayContain`, missed 2,436 of 24,380 generated backups inside their resources ([V5-200](../bugs/v5-200-backup-with-extra-slash.md)), and refused 109 of 1,281 valid pairs ([V5-444](../bugs/v5-444-valid-backup-is-refused.md)).
No sixth can work: `dataset/shop.orders.backup` is a part of `dataset/shop.orders` in one system, and another bucket in S3.

## Who states the fact

| Option | Result |
|---|---|
| More notations in `mayContain` | Rejected. Each model that tested it found further ones |
| The record has `"is_outside": true` | Rejected. It moves the same guess into each source's script, and a constant passes |
| Each source returns the two IDs | Rejected for the shipped server. A script can again derive them from the names, and two sources can name one store differently |
| **The attestor's file lists the stores** | Chosen. One reviewed table serves all sources, and a name outside it gives an error instead of a guess |

## Rules of the table

- A plain name includes everything under `NAME/`. With the exact names of the other lists in that file, `bucket/orders` in one store and `bucket/orders/copy/*` in another would not overlap, and that backup would commit.
  `TestNoConfigurationSeparatesAResourceFromALocationBelowIt` checks the invariant on random tables.
- Overlapping stores are an error at the start, and not at a query. The longest match was rejected, because it permits exactly that nested store.
- Names are compared by their bytes. Another spelling is in no store, so it fails instead of passing.
- A record without a location gets only `source_store`, and is signed. It reports a missing backup, and must still withdraw an earlier commit.
- A record that states other IDs than the table is an error. Overwriting them would hide that the two disagree.

## An upgraded log

| Option | Result |
|---|---|
| `status` exits with 1 until the new revision is installed, as in release 0.5 | Rejected as the only measure. The wrong commit stays possible for as long as nobody acts |
| Make `mayContain` true in version 6 | Rejected. Every deletion would be refused, a refusal cannot be approved, and a full certificate would need the block's version to evaluate a predicate |
| **The domain commits nothing from version 6 on** | Chosen. Its changes escalate as uncalibrated, so operators can still approve one. It reuses the path of a defective profile, and changes no vote or certificate |

The ledger recognizes a call of `mayContain` in the checked expression, so an edited copy is covered and a string with that word is not. It recognizes the three earlier shipped revisions by their digests.
An edited copy of those is not recognized. A rule such as "each obligation of the kind `backup` must read both members" would cover it, but would also stop policies that delete nothing.

Only the deletion policy got revision 6, because each new revision needs a calibration. The digests of all policies of release 0.5 are listed, so a further change in this release needs only its edit and that number.

## What failed

- The first predicate compared `normalizeName` of the IDs. It made a receipt 84 bytes larger than its limit, and took `a` with a no-break space for another store than `a`. The predicate now requires one syntax.
- Listing the unchanged policies of release 0.5 hid the revisions of older ones, because `ListRevisedPolicies` skipped any shipped policy that was released. It now compares the two digests.
- The first table appended `/` to a name before it compared prefixes. The test on random tables found that `a//*` then covered `a/`, while another store could have `a/b`. Final slashes are now removed first.

## Cost

Each attestor of backups needs the table, and the deletion domain a new calibration. A backup in the store of its source is refused, even beside the deleted path.
One store under two IDs remains an error of its operators that no validator can see. `mayContain` stays as 408 frozen lines.

## Before the validators are upgraded

A model that tested the fix got no backup past it, but found two wrong answers of the new command against validators of release 0.5.
`status` said that the deletion domain could not commit while it still did. It now applies the defects of version 6 only if no ready validator has an earlier version, and otherwise says that the domain still commits.
And a new profile was refused with "signature is invalid", because those validators discard `derivation_version`. The error now names both versions.
