# The narrowed promises

A model listed 32 promises of release 0.4 that were weaker than in release 0.2 or 0.3, as X1 to X32. Another, which wrote none of the code, compared each with the manual, the journal and the tests of release 0.5.
That was by reading, except for X23. Each verdict is one of four:

- **Restored.**
- **Necessary:** no design keeps the old promise, or it was unsafe.
- **Trade:** a corrected description, or a deliberate choice that another design would avoid.
- **Open:** weakened because a test failed. Each has a row in the [known issues](../../README.md#known-issues) and a test that is expected to fail.

| ID | What was narrowed | Verdict | Reason |
|---|---|---|---|
| X1 | Recovery in 10 s needs a round trip of at most 130 ms | Open: [L23](../bugs/l23-long-round-trip.md) | Some bound is necessary, because a commit takes a round trip. This one is not the largest that the design can reach |
| X2 | No second history, only with at most `f` or `t` faults | Necessary; the bound `f` is a trade | A cluster whose files are all rolled back is in a state from which it once had to continue. Always awaiting a quorum of witnesses would keep `t`, but stop the log for good once over `t` safety files are lost |
| X3 | No second draw assumes few lost disks; other clients can use up attempts | Restored ([L26](../bugs/l26-uncounted-draw.md)); the rest is necessary | Verdicts wait for finality. Attempts per client would multiply the draws by the number of keys |
| X4 | Judges can see uncounted attempts, and calls can be repeated | Trade | Early calls need `independent_calls` or a simulated judge, and no verdict leaves before its attempt counts. A call whose result was lost must be repeated, or its vote omitted |
| X5 | The simulator and `chaos` check only the five promises | Trade | A corrected description. They never checked the whole page |
| X6 | A proposal can be dropped in an epoch change, and uses an attempt | Closed in release 0.6: [L30](../bugs/l30-dropped-proposal-uses-attempt.md) | `STORED` still promises a decision. The lost attempt is new, and carrying proposals into the next epoch would avoid it |
| X7 | No automatic waiver in a lineage's outage | Necessary | A partition or crashing evidence [could remove a veto](signed-waivers.md) |
| X8 | Escalation waits for responsive members, and for two call timeouts | Trade; necessary | The wait lets a lineage's remaining votes enter the entry. One timeout [may be a lost request](provider-failures.md), which would escalate a valid proposal |
| X9 | A restore needs `t+1` distinct shards, not any `t+1` stores | Trade | Coding all history again before each change of size would keep it, in [28 days at the peak](stable-shards.md). Any `t` losses are still tolerated |
| X10 | An idle cluster's backup does not continue once it has run again | Necessary | It [signed views twice](safety-file.md), and forked |
| X11 | A validator without its history waits instead of exiting | Trade | Neither signs a block, and `status` names the cause |
| X12 | A validator without its safety file waits while `t` others are silent | Necessary | With liars among those that answer, the silent ones may be the only honest signers of its forgotten vote's block |
| X13 | Without a quorum, no evidence is served, and entries for 5 minutes | Necessary | A cut-off validator cannot know of a redaction or revocation. `--read-only` serves all, and the 5 minutes are P12 |
| X14 | Authorizations from before 0.4 pass no gate | Necessary | The earlier ledger did not record the conflicts that a claim now checks, so passing them is unsafe. Proposing them again restores them |
| X15 | A conflict or a full record can deny a valid commit | Necessary; the record's size is a trade | Passing outdated evidence was unsafe. A full record denies only evidence that is older than what it covers, and a record on disk would avoid that |
| X16 | `memory_bytes` is a soft limit | [SB3](../bugs/sb3-concurrent-large-bundles.md) is fixed | Refusing a bundle that cannot fit beside concurrent ones is necessary |
| X17 | Work can wait 5 s, and longer from 512 KiB; stalled uploads; goodput in a flood | Trade; restored ([L22](../bugs/l22-stalled-uploads-exclude-clients.md)); open: [V5-114](../bugs/v5-114-overload-of-links.md) | The queue absorbs bursts, and large bundles are paced to the links, whose speed has no bound. A flood can still fill them. The lower goodput is the known delay P14 |
| X18 | A full hot window stops a validator, and admission pauses earlier | Necessary; open: [V4-1](../bugs/v4-1-small-window-pauses-admission.md) | A bounded disk must stop or delete unarchived data. The permanent stall is [fixed](../bugs/l48-small-hot-window-stops-commits.md) |
| X19 | Liars can store invented rationales | Necessary | If rationales are durable, a liar's text has the form of a verbose judge's. Only the budget is a choice |
| X20 | Limits on attested records and search cost; xz and other formats are refused | Trade | Each bounds the work that one client can cause, and its refusal names the cause |
| X21 | The secret scan misses some passphrases, and can refuse harmless text | Necessary | The same bytes are a secret for one user and a message for another |
| X22 | Refusals throttle nothing under the shipped policies | Trade | Each draw that could commit needs its own approval, and [rewording is bounded](../bugs/v4-17-rewording.md) elsewhere. The old throttle stopped approved changes too. Probing without an approval is not limited |
| X23 | The Terraform mapping can refuse a narrowing | Open: [V5-351](../bugs/v5-351-narrowing-refused.md) | It proves only listed implications between conditions |
| X24 | Unknown or sensitive values are errors, and JSON alone can be refused | Necessary | Operators approved values that nobody could see, and secrets entered the log. `declog apply` decides once they are known. The excess is V4-36 |
| X25 | Peers get the encrypted rationales of a redacted entry | Closed for new entries: [V4-21](../bugs/v4-21-guessed-evidence.md) | A guess of the evidence could decrypt them |
| X26 | Unhealthy validators count toward the removal limit; 1 of 4 needs `f` = 0 | Necessary; open: N107 | Otherwise fewer than `t+1` honest holders could remain. Four validators with `f` = 1 still need two steps for a replacement |
| X27 | Dates in evidence can reveal a test | Necessary | The log cannot tell which bytes of evidence are dates, and altering them would alter the labeled case |
| X28 | Probes and replacements of overdue calls exceed `max_concurrency` | Trade | A queued probe would wait behind hung calls, and canceling a slow call would be a second draw. An agent needs twice that many slots, plus its probes |
| X29 | Exclusion can need three quarters of the canaries | Trade | [The bound on false exclusions](../bugs/calibration.md) needs a margin above the calibrated rate, and 35 endorsements in a row must still exclude |
| X30 | A restart adds up to one judge time | Necessary | A lost call must be repeated, unless the agent resumes it. The old figure assumed instant judges |
| X31 | A receipt does not prove its waiver | Restored: [L31](../bugs/l31-receipt-does-not-prove-waiver.md) | In a log from before 0.5, `verify` exits with 11 for it, and no gate accepts it |
| X32 | Bugs against old promises | [P24](../bugs/p24-long-block-interval.md) and [MB2](../bugs/mb2-withheld-votes-stop-slow-quorum.md) restored; open: V5-320, P20, HA6 | P15 is a known delay, and also has an expected failure |

## Departures of release 0.5

A model that wrote none of the code compared [the changed promises](../../CHANGELOG.md#promises-that-have-changed) with the list of promises of release 0.4, whose IDs the table uses.
It read the manual, the journal and parts of the code, and ran only the tests of V5-490 and V5-491. The verdicts are those above.

| ID | Departure | Verdict | Reason |
|---|---|---|---|
| C7 | Liars can delay commits after a second heal | Open: [V5-320](../bugs/v5-320-extended-term-after-second-heal.md) | Relayed proposals would avoid it. The changelog had listed it as an exception to the promise, which is unchanged |
| C10 | Minimums of 3 of 8, and 1 of 2 | Necessary | With the old ones, a change [committed beyond a rejection budget](../bugs/l24-minimum-and-budget.md). Awaiting every member instead would let one liar stop commits |
| C18 | A proposal beyond the attempt limit can take votes | Necessary; the search limit is a trade | Otherwise used attempts [hide a hold](../bugs/v5-131-further-wrong-passes.md), against G4. An index would avoid the votes beyond a search of 16 MiB |
| C21 | A proposal that is older than the retained entries is refused | Necessary | It has the bytes of a retry whose decision is deleted |
| C21 | An undated proposal that cannot commit is decided again | Open: [V5-490](../bugs/v5-490-undated-proposal-decided-twice.md) | A refusal would avoid it. It had been described as intended |
| C24 | A vote can have no rationale | Necessary in a stall; a trade before a deadline | A digest before its text is durable [loses the text](../bugs/p1-vote-precedes-its-rationale.md), and an unbounded wait [breaks C7](../bugs/v5-370-unbounded-wait-for-rationale.md). The ledger could [wait longer](../bugs/v5-412-backlog-omits-rationales.md) at a deadline |
| C2, C6 | A validator that was absent beyond retention needs empty directories | Necessary | It cannot tell its own history from [a second one](../bugs/l2-expired-validator-installs-second-history.md) |
| C34, S9 | A bundle may have a 32nd of `memory_bytes`, not an eighth | Trade | The refusal [keeps the budget](../bugs/sb3-concurrent-large-bundles.md). Admission that is coordinated across ingresses could keep the old size |
| G4 | Only an objection about the same change or resource withdraws | Necessary | The old rule let [favorable evidence](../bugs/v5-45-favorable-evidence-withdraws.md) withdraw another client's commit |
| G4 | Items beyond the attempt limit outdate older evidence | Necessary; open: [V5-362](../bugs/v5-362-favorable-items-outdate-evidence.md) | Otherwise a hold is ignored. Favorable items can count too |
| G18 | Only reads of listed services commit | Necessary | A verb does not show whether a read [returns a credential](../bugs/v5-39-reads-that-return-credentials.md) |
| G21 | Variants share three attempts | Necessary; open: [V5-361](../bugs/v5-361-variants-judged-three-at-a-time.md) | 128 draws [committed a rewording](../bugs/v4-17-rewording.md). The limit of 128 remains, and both also cover a policy that attests only the content or only the resource |
| G23 | The predicates on attested records have a total cost | Trade | It [bounds one client's work](../bugs/v4-56-summed-predicate-cost.md), and fails closed. The value of the limit is a choice |
| K14 | The JavaScript client needs the executable | Trade | A scan before the request is necessary. [WebAssembly](../bugs/l18-liar-stores-secret-of-javascript-client.md) would need no executable |
| K16, K18 | A malformed rejection counts | Necessary | As an abstention it [removed a veto](../bugs/v5-15-agents-lose-rejections.md) |
| O11 | One more validator can be removed | Trade | [Only the manual changed](../bugs/v5-107-removal-limit.md). A refusal would keep the old sentence, but adds no safety and forbids a replacement among four |
| T2, T8 | More deletions and rules escalate, and fewer changes are exempt | Necessary | The plan does not show [newer data](../bugs/l13-data-written-after-plan.md), or [what a tag means](../bugs/l14-exempt-tag.md) |
| T4 | More listed arguments are errors | Necessary; open: V4-36, [V5-424](../bugs/v5-424-harmless-selectors-refused.md) | Terraform drops the marks of selectors. Some harmless plans are refused too |
| T15 | The pipeline of release 0.4 escalates | Necessary | A plan does not show whether it has read the current tags |
| V3, V5 | A sample counts near-duplicates, and a missing valid vote only for `epsilon` | Necessary | Both old rules [weakened](../bugs/v5-11-sample-drops-errors.md) the [profile](../bugs/v5-12-missing-votes-weaken-profile.md) |
| V13 | A team approves fewer changes | Necessary; the reach of a denial is a trade | V13 only limits teams, so nothing contradicts it. The ledger cannot tell [a rewording](../bugs/v5-129-team-overrides-denial.md) from another change of the resource |
| W3 | An equal write without a key is a retry, or invalid | Necessary | A [lost response](../bugs/l10-retry-without-a-key.md) gives the gateway the same bytes |
| W3 | An executed call is `unknown` after a JSON-RPC error | Necessary | The error [proves nothing](../bugs/v5-480-executed-mcp-call-recorded-as-failed.md) |
| W3 | An executed HTTP write is `failed` if its server answers with 400 to 429 | Trade | This is an assumption about the server. An open claim would avoid it, but then every rejected write needs an operator |
| W3 | No other executor may apply a gateway's commits | Open: [V5-491](../bugs/v5-491-retry-leaves-second-commit.md) | It had been described as a rule for users |
| W11 | A second item repeats the denials | No departure | The first item [still has all records](../bugs/v5-319-collected-denial-withdraws-nothing.md) |

The new limit on secrets in plain HTTP requests holds: a liar has the bytes before anything can refuse them.
The limit on unmarked Terraform values named the case of [L17](../bugs/l17-old-name-from-secret.md), which a refusal avoids. That example is deleted, and L17 stays open.

## The manual

Two sentences of [Promises](../../docs/reference/promises.md) claimed more than the code does, and were corrected. "Most canaries" omitted the three quarters of X29. A faulty server costs a call 1 s, but [a reader of `FollowLog` 5 s](../bugs/v4-40-follower-lag.md).
Of its "limits that no protocol avoids", only those that belong to a row above were checked.
