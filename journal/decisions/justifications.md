# Checking justifications and judging within the CPU budget

## Problem

At peak, each of 64 validators judges and checks 2,000 to 4,000 bundles of 50 KB a second, on half a core. That leaves
about 20 us for judging and checking together. That rules out decoding whole bundles.
The check must also give the same result on every machine, because it decides which votes count.

## Design

- Only cited items are parsed. `jsontext` validates the item, and `gjson` then walks the pointer and skips the rest.
  `gjson` alone is not enough: it accepts malformed text and takes the first of two equal keys, where most parsers take the
  last. An attestor and a validator could then read different values from one signed file.
- CEL sees a lazy map over the JSON text, which iterates in key order.
- A `Case` memoizes each citation. The judge finds its citations by calling the check, so the validator's own check is a lookup.
- An approval repeats the change instead of naming its digest. People can write and read such a file, and CEL compares by value.
- Rules such as "no port 22 from the internet" are not obligations, on purpose. If the check caught every harm, no wrong
  endorsement could be grounded, and the simulated judges would not exercise the budgets.

## Speed

`BenchmarkDecideAndCheckVote`, microseconds, best / median / worst of 12 alternating runs of 3,000 cases, one vCPU of an
AMD EPYC under heavy outside load. Each row adds one change. The 256 cases do not fit in the L2 cache.

| Version | small | typical | incompressible | Parse and match |
|---|---|---|---|---|
| Scan for three letters, eight offsets per 64-bit word | 21 / 31 / 35 | 29 / 39 / 48 | 25 / 37 / 42 | 5.5 / 10.5 / 11.4 |
| Scan with `bytes.IndexByte` for the phrase's rarest letter | 19 / 29 / 34 | 26 / 36 / 49 | 27 / 35 / 44 | 5.9 / 9.2 / 11.4 |
| Count CEL cost only where the static worst case exceeds the limit | 16 / 24 / 28 | 23 / 30 / 36 | 24 / 33 / 39 | 4.9 / 7.2 / 9.9 |
| Reuse the parsed policy-hash item across cases | 12 / 21 / 26 | 20 / 28 / 33 | 23 / 31 / 36 | 4.6 / 8.0 / 9.0 |

- The word-parallel scan was a wrong guess. It was expected to take 3.5 us and took 14 us in a profile. `IndexByte` is
  no better within the noise (the small case, which has little to scan, moved as much), but it is standard library code.
  Its time grows with the frequency of the letter, so English prose will scan more slowly than these logs.
  The access phrase became "account locked" in that step, because "suspended" has no rare letter.
- The median misses the 20 us budget by 8 us. A profile before the last row had 35% in the scan, 25% in validating and
  counting the records of three items, and 22% in pointers and CEL. Not tried: a vector kernel that tests two letters at once,
  and recording element offsets during validation, which would save two more passes over each cited item.
- Parsing and matching a change was meant to take 2 us. Canonical-form validation is a quarter of it and CEL the rest.

## Error model

Requirement: 3% wrong endorsements and 1% unusable votes, with a threshold that is feasible for any seed. With variance shares
of 5% global, 40% lineage and 5% source, 64 validators, 8 lineages, 4 sources and 32,000 cases per label, 12 seeds gave:

| Measure | Range over seeds |
|---|---|
| Most endorsements of one harmful case | 20 to 28 |
| Unusable votes on the 23rd worst valid case | 7 to 8 |
| Unusable votes at the 90th percentile | 2 |

With 5 Byzantine validators the outage reserve (about 10) sets the threshold at 49, which is 16 or more above `F + e`.
Generating and judging those 64,000 cases for all validators took 1.5 to 1.9 s on 8 goroutines.

## Workload

The first `typical` text compressed 5.3 times, above the bound of 4. Longer digests in each line and fewer constant members
brought it to 3.9. Generating a case with two Ed25519 signatures took 153 to 170 us (`typical`), 137 to 163 us
(`incompressible`) and 61 to 63 us (`small`).
