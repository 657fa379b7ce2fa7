# A fast path for policies

## Problem

Each of about 32 readers parses a change, selects its domain and evaluates four to six predicates, before it can vote. In a profile of 64 validators with their calibration, CEL took 5.6% of the CPU time.
Warm, it took about 30 us per proposal. The roofline is one pass over about 1.5 KB of JSON and some 150 comparisons, which we estimate at 3 us.

## Options

| Option | Result |
|---|---|
| Index the domains by action, as a review proposed | Nothing to gain: `Matches` already compares the action first, and only one match is evaluated |
| Hand-written Go for the shipped policies | Not built. An edited policy would lose it, and two texts would define one rule |
| Turn off cel-go's cost tracking | Not built. The cost limit decides which votes are valid |
| **Closures that call cel-go's functions, and return either the interpreter's result or none** | Chosen. They add up an upper bound of the cost. Errors, `map`, `filter` and comparisons of lists go to the interpreter |
| **A lazy DFA for `matches` and `covers`** | Chosen. Go's regexp has none, and took a fifth of the evaluation |
| **One pass that recognizes plain canonical content and splits it** | Chosen. Other content takes the general check |

Random expressions, patterns and objects compare each with the code that it precedes, also the bound with CEL's actual cost.

## Gains

The two versions of a row ran at the same time on a busy machine, once, so only ratios within a row count. Times are us per proposal.

| Change | `BenchmarkParseChangeAndMatch` | `BenchmarkDecideAndCheckVote/small` |
|---|---|---|
| Closures and the DFA, which were not measured apart | 12.3 to 5.4 | 46 to 30; 117 to 53 allocations |
| With the one-pass check, flat `&&` and `\|\|`, and shared bindings | 18.0 to 4.5 | 72 to 41 |

On an idle machine of 32 cores, `declog bench --validators 64 --rate 600 --duration 12s --timeout 8s` ran alternately. "After" also has the [ledger's changes](ledger-state-and-rollback.md).

| Version | CPU-ms per decision | Commit p99, ms |
|---|---|---|
| Before | 66.3, 40.4, 41.0 | Over 8,000; 935; 944 |
| After | 38.9, 39.4, 38.7 | 686; 778; 797 |

The host took 18 CPU-seconds from the first run, which overloaded it. The other runs show a gain of 4 to 5% of the CPU time.

## Wrong guesses

- The first version passed all tests, but left five of the shipped expressions to the interpreter, because it missed one form of cel-go's bindings and the empty list. Only the profile showed that.
- Warm benchmarks mislead. In a cluster of 8 on 3 cores, the closures of a match took 22 us instead of 3, spread evenly over their code. We attribute that to cold caches, and so the second row shrinks code and not work.
  Running this stage for a whole batch of proposals should gain more than any further tuning.

The fast path adds about 600 lines and removes none. It changes no result and no round.
