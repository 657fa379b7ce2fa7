# G8: the JavaScript client never finished a slow upload

Found by a model that tested the connectors. 10 MiB at 5 Mbit/s were aborted after the fixed 15 s of a request, and begun again until the caller's timeout.
A request now also gets the time of its evidence at 64 KB/s, up to 60 s.

**Test.** `verifier-js/check-client.js`. **Cost.** A validator that goes silent after the handshake delays a large bundle by up to 75 s.
