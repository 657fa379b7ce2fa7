# The example agent makes one request per case

**Problem.** Some servers silently truncate a long prompt. The agent measured the context with padded requests, or sent a prompt again in halves.
A case then took up to four times the provider's latency plus 60 s: with 35 s per request and 120 KB it missed the judge timeout of 90 s (CJ2, CM2). An earlier attempt to overlap those requests had to be undone.

| Option | Result |
|---|---|
| Keep measuring | 215 lines, five timers and limits, and the bugs above |
| A default context length | A shorter server would again endorse what it has not read. Rejected |
| A required `-context-tokens`, and an estimate of the tokens | Any estimate is wrong for some tokenizer. Rejected |
| A required `-context-tokens`, and one token per byte | Chosen. One request, so 35 s and 62 s in the two cases above |

**Cost.** A context of 128,000 tokens takes prompts of 122,880 bytes, although about three times that would fit. A server whose context shrinks slightly is noticed only by `-check-context`.
That check is in the agent and not in `declog judge check`, which does not know the configured length.

**Sampling.** Providers disagree on `max_tokens`, `temperature` and `response_format`, so one JSON flag replaces a flag for each. Its digest is part of the judge version, and a change of sampling thus needs a calibration.

**Connections (CJ11).** HTTP/2 pings find a dead connection only after their timeout. With HTTP/1.1, a cancelled request closes its own connection, so the agent uses that.

**A case that always fails (CJ10, CM4).** We first meant to turn prose without a `finish_reason` into an abstention. An interrupted generation looks the same, and would then count as a caught harmful case.
It stays an error. The collector now sends another case after two failures of a valid one, and records an unusable vote if that is answered. A harmful case that always fails still stops the run.
