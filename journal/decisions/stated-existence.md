# Attestors state that their dependencies exist

## Problem

A creation cannot write the name of its object, because the plan does not know it. So it did not outdate evidence that the object is absent ([V5-300](../bugs/v5-300-creation-lacks-its-arn.md)).
A wildcard had been built, and blocked harmless changes, because every dependency reads it. Only the attestor knows whether an item rests on an absence.

The options below were argued, and only the chosen ones were built. Nothing was timed.

## Who writes the key

| Option | Result |
|---|---|
| A further name in `terraform.affects`, for each creation without a derivable name | That name is outside the scope of every team of reviewers, and every disclosure file would need a line for it |
| One key for each account | The ledger sees only fingerprints, so the evidence summary would change. A dependency outside AWS has no account, and a plan can lack its own |
| **One key, which the ledger derives from `terraform.operations` of an approved change** | Chosen. Plans and summaries stay as they are, and no table of types decides what is safe |

The cost is that any approved creation outdates evidence without the statement, also in another account, and also if its name is derivable. Such evidence must be collected again.

## How an attestor states it

| Option | Result |
|---|---|
| A statement of absence | An attestor that knows nothing of it keeps the wrong pass |
| A field of each obligation | Six shipped policies would need a new calibration, where this release revises one |
| A field of the attestation, for each dependency | It changes the signed message, the manifest's codec and both verifiers. With one key, one absent dependency decides for the whole item anyway |
| **The reserved dependency `#exists`** | Chosen. It is signed and summarized like `#standing`, and earlier validators take it as a name that nothing writes |

The shipped tools add it when every dependency is one that a shipped policy requires, because each of those records describes the role, backup, snapshot or rules that it depends on. One further dependency drops the statement.

The ledger keeps one bit for each dependency, in the shared shape of a footprint, and derives the read at the claim. So a commit of version 5 reads the key too, and evidence without the statement needs no further byte.

## Inputs that were tried against it

Each is a test: an ID outside AWS, a subtree, a part, a replacement, a statement in another item, the same name with and without the statement, two creations in one claim, and a resource that is named `#exists`.

## Remainder

A creation that was approved before the upgrade writes no key, for one execution window. A commit without any attestation for its resource writes no key at all, whatever its kind. An attested one [writes this key too](../bugs/v5-300-creation-lacks-its-arn.md).
