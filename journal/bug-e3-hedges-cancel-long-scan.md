# E3: hedges canceled every long scan

- Found by a model that tested the scan at the ingress. A regression of the fix of P11.
- Symptom: a gzip item that expands to 60 MiB got no decision in 170 s.
- Cause: a scan ended with its request, and the client replaces a silent request after about 12 s.
- Fix: a long scan that has started continues until its timeout or the server's shutdown. Its result, also a refusal, is cached by proposal ID for the retry.
- Test: `TestRetryGetsTheResultOfACanceledRequestsLongScan`.
- Cost: an abandoned scan holds its slot and evidence for up to 2 minutes. Each validator that a hedge reaches still scans the item, and one that needs more than 2 minutes is never accepted.
