# Checks after the last fix

The programs are those of commit 09f4500, on one machine of 32 cores. The seeds were drawn beforehand, and each check ran once.

| Check | Result |
|---|---|
| `declog chaos --validators 64`, seeds 427919016, 2134506825, 877882749, 1147260216, 659394060, 82365853, 702264774, 1341395642, 594639598 and 2122766811 | No violation |
| The same with `--rate 500 --duration 60s --seed 1058363236`, beside simulations on all cores | No violation. [P14](../bugs/overload.md#p14-overload-collapses-goodput) stays open |
| Clients' histories under faults: 4 validators (seeds 1902328, 1056105), 7 (938235, 454224), 16 (620500) and 64 (809527) | 73,267 calls and 119 faults, without a violation. The checker, by a model that wrote none of the code, lacks rules for many promises about clients and operators |
| The 152 scripts that showed the bugs of d22e779 | 148 pass. That of N107 fails. Those of N13 and N108 pass only with the adjustments in their files, as does that of N12, whose original was not run |

[Performance](../measurements/earlier-performance.md#one-machine) has the cost of the fixes, and the [table of bugs](../bugs/README.md) their states.
