# The versions of clients

## Problem

A client of release 0.4 submitted to 0.5. The change committed, and the client reported that the entry "is not included in the checkpoint" (V6-6). Clients discard unknown fields, encode the entry again, and so compute another hash.
Version 6 would repeat that for clients of 0.5, but only sometimes: `repeated_by` and one escalation reason appear after a fault, and the new fields of a profile after a calibration.

The Go client also had five paths that only served validators before 0.4.

## Options for clients of 0.5

| Option | Result |
|---|---|
| Refuse all | Built first. It is one comparison, and always precedes the admission. But a real client of 0.5 verified the receipts of a healthy cluster, and would have been refused for nothing |
| Serve all | After a failed leader, some commits would look forged |
| Keep unknown fields in the client | Cannot change released clients, and a digest would cover data that nobody has checked |
| **Refuse each answer that has signed data of version 6** | Chosen. A submission is refused before its admission if the configuration has such data |

So a submission of 0.5 can still commit and then fail, because no validator knows at the admission whether a vote will be repeated. The error then says that the request is decided, and that an upgraded client gets the receipt.

`version5.json` lists what release 0.5 knows, not what version 6 adds, so a field that someone adds later is refused without any edit. It was generated from that release's descriptors, for all types below `Certificate`, `Ballot` and the configuration.
It does not cover a change of a rule that adds no field or value.

## Recognizing a client

Released clients send no version, and programs with plain HTTP must keep working, so a missing header cannot be an error. The Go clients are the only users of connect-go that accept no compression, unless a program removes gzip too. It can then send the header.
Those of 0.5 also send `Declog-Log-Id`, as does the JavaScript client, which has no `User-Agent`. Earlier JavaScript clients look like any program, and are not recognized.

My first guess was that the Go clients send no `Accept-Encoding`. A run of the real binary showed that they send `identity`.

## Old validators

The Go client refuses every answer of a validator before 0.4, except its status and epochs. That replaced the selection of unproven answers, the retry without compression, the search without `includes_unmatched`, the result of a claim without a search, and the checkpoints without a pin.
Such a validator may have decided the request, because it checks no version.

Checked with the binaries of 0.4 and 0.5: the new client commits at validators of 0.4. After their upgrade, `submit` and `get` of 0.4 are refused, and `submit`, `log` and `get` of 0.5 work.
