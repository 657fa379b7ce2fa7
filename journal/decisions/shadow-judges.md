# Shadow judges run after the decision

## Problem

In a trial of release 0.3, a candidate model got no call during 137 live commits. It passed calibration, and after the switch 22 of 22 valid changes escalated.
Nothing reported what the models cost.

## Where the candidate is called

Only the third option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| In the voter, beside the live call | This was the first plan. It needs no second read of the evidence. But the voter recycles a bundle's memory and cancels calls at the decision, so a slow candidate needs a copy made on the commit path. It sees only its panel's proposals. Its verdict would be one more result to hold until the ledger has counted the attempt |
| In `declog report`, through `JudgeCase` | No new state in validators. But each report pays for all calls again and takes as long as they do, and the evidence passes through the operator's machine. `JudgeCase` also shifts the attestations' times |
| From finalized entries, through the readers' retrieval | The voter is unchanged. A decided proposal can be neither delayed nor drawn again, and the readers' redaction checks apply. It costs one retrieval and one read barrier per sampled entry and member, limited to 50 per second |

## Which entries a slow candidate drops

A prediction needs several members' verdicts on one entry. Members that each take the next entry when a slot is free would, at 50 times their capacity, share about one entry in 50.
So an entry has a rank, a hash that all validators compute alike, and the queue yields the lowest rank first.
In `TestOverloadedValidatorsJudgeTheSameEntries`, with independent random latencies at that load, two validators shared 585 of 597 entries in one run.

## Prediction

A commit often has exactly the threshold, because the ledger decides at once. Replacing votes in such an entry would turn each single rejection into an escalation.
So the votes that the decision did not wait for are filled in first. An escalation that the filled-in votes would remove had another cause, such as silent validators, and stays.

Comparing verdicts alone would be simpler than applying the rule. It would flag a candidate for stray rejections that the budgets absorb, and would let one liar flag any candidate.

An observed domain has no threshold. Calibrating on the majority's verdicts as labels would predict a rate below epsilon by construction, so the report shows both ends of the admissible range.
It shows refusals too: at the highest threshold a lineage's dissent refuses a change, so fewer changes can escalate there than at the lowest.

## Usage

Tokens and latency can reveal a verdict, so a call becomes visible only with its proposal's finalized entry. Counters since the start, as in a metric, would have shown calls that the ledger never counted.
The counters are not saved, because the report states how many decisions they cover and new traffic replaces them for free. Shadow verdicts cost model calls, so they are saved.
