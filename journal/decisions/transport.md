# Peer transport

## Problem

At 2,000 proposals/s, 64 validators exchange 126,000 evidence messages a second, and 64 processes share 32 cores. Each of the
4,032 directed pairs carries only 31 messages a second, so there is nothing to batch within a connection. Meanwhile consensus
must not wait behind evidence, a slow peer must not delay the others, and a healed partition must carry traffic at once.

## Design

- Two TLS connections for each pair, one for each lane. Priorities within one connection cannot overtake bytes that are already
  in the kernel's buffers.
- A send queue belongs to its connection and ends with it, and closing discards the kernel's unsent bytes. Nothing is replayed after an outage.
- `Send` queues the message, and [its writer](shared-flushers.md) encodes it. Messages above 128 KiB are streamed field by field.
  Encoding at `Send` would turn one 16 MiB bundle with 63 different shards into 1 GiB of queued frames.
- Buffers come from a pool and are held only while data moves. A reader takes one after the socket is readable.
- A protobuf field of two bytes can decode into a struct, so a limit on bytes does not bound memory. Large frames are scanned and
  refused above 262,144 fields.
- Dial attempts overlap. The kernel repeats a lost SYN after a second or more, and a short dial timeout would exclude distant peers.

## CPU per message

The test was 64 processes with only the transport and the run loop, on loopback with `GOMAXPROCS=2`. Each sent 15 KB to all others
31 times a second, at Poisson times. The figure is user plus system time of sender and receiver, in microseconds per message, over 2 s.
The machine was a 32-core VM with other, varying load, which moved the baseline between 84 and 173 us. It was *higher* when the machine
was idle. Compare only within a column: those runs were consecutive.

| Variant | A | B | C | D | E | F | G |
|---|---|---|---|---|---|---|---|
| Baseline: buffer beneath TLS, the runtime's poller | 170 | 144 | 104 | 84 | 123 | 84 | 158 |
| No buffer beneath TLS | 169 | 162 | 132 | | | | |
| `RawSyscall` for reads and writes | 141 | 129 | 134 | | | 75 | |
| `SCHED_BATCH` | 125 | 123 | 112 | | | 74 | |
| Reno instead of BBR | | | | | | 88 | |
| `GOMAXPROCS=1` | | | | | | 66 | 98 |
| Own poller, every 2 ms | | | | 64 | 115 | | |
| Own poller, every 4 ms (chosen) | | | | 81 | 106 | | |
| Own poller, every 8 ms | | | | 63 | 100 | | |

The wrong guess was that system calls and copies would dominate. In a kernel profile of the baseline, AES-GCM was 8% and `memmove` 3%,
while waking and switching threads (`_raw_spin_unlock_irqrestore`, `finish_task_switch`) was 30%. A 50 KB message cost 195 us when
a 15 KB one cost 169 us. One saturated connection in `BenchmarkTransfer` moved 15 KB in 28 us.

So bulk connections left the runtime's poller, which wakes the process for each message, for an epoll set that is read at most every
4 ms. The first message after an idle period is not delayed. The ordering lane stays with the runtime. In the whole system
(`declog bench --validators 64 --rate 1000 --duration 5s`, overloaded, alternating runs) CPU per decision went from 43.8 and 44.4 ms to
34.9 and 40.0 ms. The direction was the same in every comparison, but its size is within the noise, and so is the choice of 4 ms.

[batching.md](batching.md) later replaced this poller by batching at the sender, and adopted `RawSyscall`.

Not adopted at that time:

- `RawSyscall` needs `unsafe` and won three of four comparisons.
- `SCHED_BATCH` won three of four. It would also delay the ordering lane, and it matters only when validators share cores.
- `GOMAXPROCS=1` had the largest gain, but the loop would then wait behind each evidence job. `declog node --cores 1` selects it.
- Decoding without the copy of the bundle: all of `memmove` is 3%.

The buffer beneath TLS saves little at 15 KB, which is one record. It stays because crypto/tls otherwise makes a system call for each 16 KiB.

## Silent connections

The first rule closed a connection after 1.5 s without a received byte. It counted ticks instead of time, so that a starved process would
not blame its peers. The peers still blamed the starved process: two overloaded runs of the test above reported 421 and 551 disconnects
with nothing wrong on the network. Each one drops queued messages and hints at a leader failure.

A starved process's kernel still acknowledges keepalives, and a partitioned one's does not. The 1.5 s limit now applies only while
`TCP_INFO` shows retransmissions or unanswered probes, which is when TCP's backoff would outlast the outage. Otherwise the limit is 5 s.
The 20 later runs reported no disconnect. `TCP_USER_TIMEOUT` was not tried, because it also ends a connection whose receiver applies
backpressure.

## Garbage collector

Received bundles are most of a validator's garbage. With 64 validators at 600 proposals/s for 14 s, one run each, `GOGC=100` used 45 ms of
CPU per decision and at most 137 MB a process, with a commit p99 of 945 ms. `GOGC=400` used 44 ms and 257 MB, with 497 ms. A second pair,
overloaded by other work on the machine, used 61 ms and 203 MB against 50 ms and 421 MB. The default is 400, with a memory limit of 400 MiB.

## The wire format

Each pair of validators has two TCP connections with mutual TLS 1.3, pinned to the keys of the epoch. The lower index dials.
The ALPN protocol is `declog/2/LOG_ID/EPOCH/LANE`. A frame is a 32-bit big-endian length and a `PeerMessage`; an empty frame is a keepalive.

A message is dropped if its peer is disconnected, its queue is full, or it has waited for 10 s. A connection without an answer is closed within 5 s and dialed again.
