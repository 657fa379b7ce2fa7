# The load generator ran out of file descriptors

Found in [fault runs](promise-runs.md), after admission had been closed for a minute.

**Cause.** Each of 1,000 clients keeps an idle connection for 45 s to each validator that it tried. With 64 validators that can be 64,000, and the limit was 20,000.

**Fix.** When three quarters of the descriptors are in use, the generator closes its clients' idle connections. Connections with requests in flight are not limited.

**Test.** `TestClientsMayOutnumberTheFileDescriptors`.

**Cost.** One `open` per proposal, and new handshakes near the limit.

## Two related reports, not reproduced

- **A checkpoint of 240 entries and a final log of 238.** The recorder reads the final log without the client's `ReadLog`, so that function's early end is not the cause.
  The audit's later answers carry newer checkpoints if a proposal is ordered late. That gives the same report, and the recorder's [last read](promise-runs.md#entries-after-the-final-read) covers it.
- **A cluster of 64 that never started.** Its logs were not kept; [occupied ports](fault-table.md) remain the suspected cause.
  Eight first starts of 64 processes in random order committed within 5.4 s of the last process. With 22 peer ports occupied, those validators exited with `address already in use` and no other became ready, which matches the report.
