# Costly and large evidence delays only its sender

## Catalogs

One client sent 80 deletions per second, each with an attested catalog of 400 records. Another client's p50 rose from 0.35 s to over 13 s.
Above 200 records, the bound on their total cost no longer held without counting. So each record went through CEL's interpreter for its cost, and again for the search, for `latest_by` and for the objections. Each pass parsed the lines anew.

`go test ./judge/simulated -run '^$' -bench Catalog` measures all that one validator computes on such a case. The machine was shared, and later runs took up to five times as long. These are the quietest runs, in ms:

| Records | Before | Lines parsed once, groups, and the fast path's bound |
|---|---|---|
| Differ only in a member that the predicate ignores | 17.5 | 2.1 |
| Each has another `snapshot_at` | 18.0 | 5.3 |
| The first kind, without a required member | 86 | 2.9, and 1.4 with a cheaper index |
| The second kind, without a required member | 62 | 21 |

The second row is the gain without groups. The last one remains slow, because the fast path leaves every error to the interpreter.

| Option | Why not |
|---|---|
| Bound the cost by CEL's static estimate | It omits the size of operands, so validators would accept bundles that they refuse today. The fast path's bound changes no result |
| Errors in the fast path | It would need CEL's rules for errors in a second place, which decides what validators sign |

Checks whose estimate exceeds 0.5 ms now have a queue of their own, which is fair by client and by measured time. A purely measured rule would move ordinary clients there whenever a host loses its CPU, so measurement counts only from 20 ms.
Its gain was not measured apart from the cheaper evaluation.

## A large bundle

Four validators shared 100 Mbit/s, and one client sent bundles of 10 MB. A small push waited on its connection behind a frame of 15 MB, and its pull then waited on the same one.

| | Small proposals over 3 s, of 126 | Slowest, s | Pushes; pulls, MiB |
|---|---|---|---|
| Before | 26 | 20 | 344; 76 |
| Small evidence takes the ordering connection | 0 | 2.3 | 258; 124 |

The detour is limited to 256 KiB/s for each peer, and to the 10 s after a large message. A third connection would add half as many handshakes, and chunks with acknowledgements would limit the rate between regions.
The large bundles are still sent about three times as often as necessary, by retries and by pulls of pushes in transit.

## The script with stated stores

Deletions now need `source_store` and `backup_store`. The script of the catalogs lacked them, so its deletions were refused and it passed without measuring this case.
With [that setup](../measurements/costly-evidence.patch), all 801 deletions commit, and the other client's p50 rose from 131, 127 and 131 ms to 133, 159 and 151 ms in three runs. Its p99 went from 176, 262 and 476 ms to 247, 1,543 and 386 ms.
