# E4: one client's short scans delayed all others

- Found by a model that tested the scan at the ingress. A regression of the fix of P11.
- Symptom: while one client submitted 200 KB items that match slowly, another's proposal took 17 to 20 s.
- Cause: short scans waited in one FIFO queue, without a share per client.
- Fix: a client holds or waits for at most half of the slots.
- Test: `TestScanDoesNotWaitForLongerScansOrAnotherClientsBacklog`.
- Cost: one client's short scans use at most half of a validator's cores.
