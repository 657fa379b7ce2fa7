# The secret scan's work is linear

**Problem.** A few hundred kilobytes of gzip could expand to 256 MiB of keywords, whose scan took minutes. A header of 13 bytes could demand a dictionary of 64 MiB.
To contain that, the ingress had three queues, two timeouts, a result cache and a semaphore for large memory, and two clients could still delay every long scan for 2 minutes (SB4).

Decompression was not the only cause. These are the bytes that the scan read for each byte of the item, on one core:

| Item | Size | Work per byte | Time before | Time now |
|---|---|---|---|---|
| Go source | 539 KB | 4 | 28 ms | |
| Audit records | 1 MB | 5 | 9 ms | |
| Records full of keywords | 489 KB | 38 | 57 ms | |
| Random bytes | 1 MB | 69 | 25 ms | |
| Those records, escaped twice | 762 KB | 73 | 224 ms | |
| Audit records in gzip | 82 KB | 88 | 89 ms | |
| `token` repeated | 1 MB | 1,774 | 2.7 s | refused in 0.57 s |
| Nested objects of kind `Secret` | 220 KB | 5,292 | 1.5 s | refused in 62 ms |
| 200 MiB of `token` in gzip | 307 KB | | not timed | refused in 21 ms |

| Option | Result |
|---|---|
| Accept only UTF-8, and let the CLI unpack archives | Not built. It misses the two plain texts above. An attestation covers the packed bytes, so unpacking voids it. Screenshots and PDFs would be refused |
| Limit only the expansion | Not built. Its factor multiplies with that of the keywords |
| One budget of 1 MiB plus 256 per byte, and only DEFLATE | Chosen. The scan already counted its work. An item beyond the budget is refused, so nothing that was stopped can pass |

xz, LZMA, zstd and bzip2 are recognized by their headers and refused. Segments, memory accounting, the third queue, the timeouts and the result cache are gone.
The worst item that we found, 16 MiB of `token`, is refused after 8.7 s. Two queues remain, so that it delays no small proposal.

**Wrong guess.** The constant was first 256 KiB. That refused small and very repetitive gzip files that the tests expect to pass.

**No override (Z3).** A logged override for an item would let through what the scan stops today. The refused word has the same bytes as a weak password, so the refusal stays, and names its line and rule.
The converse holds for a passphrase of ordinary words (P11): the same bytes are a secret for one user and a message for another.

**Quoted passwords with spaces (P11).** That argument covers a value that reads like a message, but the scan also accepted `"password": "k7Zq 2Lm9"`.
A quoted value under a password's key is now refused unless it has the words of a message, label or note. A wrong refusal names its line and can be repaired; a leak cannot.
The first allowlist accepted any value with "password" or "secret" in it. Many passphrases in public source code have these words, so they now count only in a short label or before a verb or preposition.
A message with none of the listed words is refused. That rate was not measured: the source code at hand had only four such lines. The older rule stays, because it allows less under its two names.

**Encoded streams after a prefix (V4-2).** Decoded data was dropped unless it had text or started with a magic number. It is now searched for streams.

| Option | Result |
|---|---|
| Scan it whole if it contains a magic number | Not built. Every 16 KB of random data has that of zlib, and four alignments at 69 units per decoded byte approach the budget |
| Search only the first 20 bytes | Not built. It misses a longer binary prefix |
| Search it all for streams, without the text rules | Chosen. 16 MiB of random base64 take 727 to 805 ms instead of 615 to 661 ms (three alternating runs, two busy CPUs) |

By estimate, the weak header of zstd would refuse one in some thousand items of 16 MiB of random base64, so at first only 256 bytes were searched for it.
Beyond them a header now counts if its first block decodes, if a valid block header follows an uncompressed block, or if it is the third. That bounds the work at two blocks.
The rare formats, such as LZ4 and 7z, had a list of their own that applied only to the start of an item. One list now applies anywhere, and each entry fixes about 48 bits or more.

## A pool of readers hid secrets

The pool of zlib readers recognized them by `zlib.Resetter`, which the raw DEFLATE reader of a zip member implements too. After one zip archive without a directory, the process decoded zlib streams with that reader, and found no secret in them.
No test had that order. A comparison with the scan before the speed changes found it: 98 of 102,686 generated inputs differed (the tests' secrets, in up to two encodings, with padding and a changed byte).
The pool now has its own type, and 0 of 100,324 differ.
