# V5-195: A hold record without its resource was taken for a header

Found by a model that tested the fix of V5-159, which caused it.

## How it showed

A newer hold-status item had the earlier record, and a later one with a hold that did not repeat `resource`. The deletion was refused on it. The earlier commit still passed the gate, and the change committed again without the item.

## Cause

Every record without a subject counted as a header if another record of its item had one, whatever else it said. `checkLatest` let the same record supersede, so it caused a refusal but no objection. A denial without a subject beside an approval of another change was lost in the same way.

## Fix

A record can be a header only if its obligation has no `latest_by`, and the predicate reads none of its members except those that it compares with the change. Any other record that lacks a member is contrary again. The header of V5-159 remains one.

## Test

`TestRecordWithoutSubjectBesideOthersIsAnObjection`, with an older hold and a header as the harmless cases.

## Cost

A header in an item of an obligation with `latest_by` is an objection if it supersedes the supporting record. It caused a refusal already. The ledger's computation is unchanged.
