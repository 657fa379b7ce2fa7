# Deployment, shutdown, monitoring and the web page

Measurements are from one 32-core AMD EPYC VM with a load average near 80 from other work.

## Shutdown

SIGTERM used to end the process at once, which to the others is a crash. The Go client already failed over, so the question was
what a drain adds. Eight validators were restarted in turn, each once all were ready again, under 300 proposals/s for 13 s.
The signals alternated on one cluster. In nearly every restart, the stopped validator was the leader.

| Signal | Longest gap between commits | Commit p99 | Undecided |
|---|---|---|---|
| SIGKILL | 264, 262, 259 ms | 354, 362, 341 ms | 0 |
| SIGTERM, with the drain | 72, 101, 111 ms | 189, 334, 660 ms | 0 |

The drain shortens the gap, because the others do not wait for the disconnection timer. Most drains took 76 to 160 ms and none
interrupted a submission. It shows no gain in p99: the worst run was one with SIGTERM, and we did not find its cause. Resignation
and the wait for submissions were not measured separately.

The resignation is the leader's own complaint, which followers already obey, so the protocol has no new message. The flag stays set,
so a draining validator also resigns a term that reaches it later. The wait for a successor is limited to 1 s, because when a whole
cluster stops there is no quorum to elect one.

A first version of the experiment restarted a killed validator before its port was free. That validator stayed down, and the next
round restarted the others regardless. Drains then ran into their 3 s limit and one gap reached 14 s; in the round after it, four
validators stayed down and the log stopped. So the documented loop stops at the first validator that does not become ready,
and the unit has `Restart=always` without a start limit.

Not built: a ballot that announces the departure. It would end the ledger's wait for the validator's votes at once, where it now takes
up to 3 s, but it changes a signed format and the rule that makes a slow lineage heard.

## Genesis from public keys

A new command per host would have repeated `keygen` and `member prepare`. The latter proves the key for a log ID, which a founding
validator cannot know, since the ID covers its key. Founders therefore prove it for the zero ID. Such a proof is useless for joining
any existing log, and the reverse.

Before the first start no peer runs, so a plain connection test cannot tell an open firewall from a rejecting one, and there is no
clock to compare. `preflight --wait` therefore listens on the validator's ports itself. The time comes from the HTTP `Date` header,
which a running validator sends too; its resolution of 1 s suffices for a limit of 2 s. At first the ports opened before the disk and
judge checks, so that a host with a slow agent could have been probed, and left alone, before it asked anyone.

The path was run in four network namespaces on a bridge, with agents on Unix sockets: keys, genesis, preflight with a link down and
up, calibration from labelled cases, a rolling restart and a commit. The unit passes `systemd-analyze verify`; it has not run under systemd.

## Metrics

Gauges come from one status call per scrape, so the loop does nothing for them in between. Only decisions and votes are counted on
the loop: 0.55 us for 64 validators, without allocation, against a budget of about 150 us per decision.

Every validator exports the state of the whole log. Alerts on those gauges take the median over instances. With `min` or `max`, one lagging or lying
validator could raise an alert or suppress it.

## The web page

| Choice | Rejected | Why |
|---|---|---|
| Token in the URL's fragment, sent as a header | A cookie | Browsers send a host's cookies to all of its ports, so any local server could collect it |
| Verification in the Go client | In the browser | The API needs a client key for mutual TLS, and there would be a second implementation of failover |
| Follow the log from a recent index | `Search` for escalations | No proof shows that a search omitted nothing. The price is a bounded range, which the page states |
| DOM calls under Trusted Types, no framework | HTML templates | No string can be parsed as HTML even by mistake, and the binary needs no JavaScript build |

A screenshot of 64 validators showed a mistake that four could not: after the ledger had widened a proposal to all validators, a late
voter was labelled as outside the panel.
