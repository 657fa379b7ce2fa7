# V5-92: a search by ID returned only the first of several entries

A model that tested the API found it.

## How it showed

Three equal failures of one claim had one ID. `search --proposal ID` listed the first, and with `--from` the last one's index it listed nothing.

## Cause

A hit in the store's index ended the search, and also skipped the read barrier. That index keeps one entry for an ID, but equal claims share theirs.

## Fix

A hit is final only if its entry is no claim. Otherwise the validator passes the barrier and searches the whole range. It does so too if the hit lies after `end_index`, because a repair can index a later entry first.
Continuing after the hit would omit the earlier entries that are already evicted.

## Test

`TestEachLookupEqualsAScanOfTheLog` compares each kind of lookup with a scan: at a validator that has all keys, one that has evicted some, and one that is repairing an empty disk. The script is `api/search-by-id-omits-later-entries`.

## Cost

A search for a claim's ID scans the unsealed entries.
