# V6-6: validators of two releases looked like a network failure

Found by a model that tried an upgrade as an operator, and by one that recreated [a report about near/mpc](https://github.com/near/mpc/issues/1424). This file covers the validators and `status`; [the API's reference](../../docs/reference/api.md#versions) covers old clients.

## How it showed

Two of four processes were upgraded from release 0.5, and the log stopped, as documented. `status` advised restoring the network, `/readyz` said "catching up", and the log had only `tls: no application protocol`.
With the fix, `status` names the validators of each version. The upgraded ones log both versions 2 s after their start, and give them in `/readyz`.

## Fix

`status` takes each version from the header `Declog-Protocol-Version`, which releases since 0.3 send. A validator offers each unconnected peer the ALPN protocols of the other versions, every 10 s.

| Option | Result |
|---|---|
| Read the version from the peer's ClientHello | Rejected. It is unauthenticated, and nobody dials the validator with index 0 |
| Offer the other versions in the ordinary handshake | Rejected. The old validator would take the peer as connected |
| A probe without a client certificate | Chosen. In TLS 1.3 the server proves its key and its choice before it refuses the client. Any validator can probe any other |
| A new field in the status | Not needed, and old validators would lack it |

## What failed

The first version corrected only the cluster's problem. The line of each domain still advised restoring the network, which only the run on processes showed.

## What it does not cover

Validators of release 0.5 still log nothing about it. The probe recognizes 8 later versions, and a peer that is at most one epoch away.

## Tests

`TestVersionMonitorNamesOnlyAnAuthenticatedPeerOfAnotherVersion` and `TestDifferentProtocolVersionsAreNamedInsteadOfTheNetwork`.
