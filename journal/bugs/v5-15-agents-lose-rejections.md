# V5-15: The shipped agents turned a rejection into an abstention or an endorsement

**Found by** models that tested the manual and the connectors' failure reports.

**Symptom.** Three of five models wrote `"item": "1"`. The Go agent abstained, and the change committed without their veto. The Python agent endorsed `{"verdict": "reject", ..., "verdict": "endorse"}`.

**Cause.** The Go agent decoded every answer into one typed struct, although JSON mode constrains no type. The Python agent passed on the result of `json.loads`, which keeps a key's last value.

**Fix.** Both agents read the verdict first. A rejection stands whatever the types of its other members; its item may be `2`, `2.0`, `"2"`, `"item #2"` or the first of a list.
The Python agent refuses a duplicate key in any letter case. It also reported its own timeout as status 503, after which a validator repeats the call; it is now an error that the probe attributes.

**Tests.** `TestGoAgentKeepsRejections` and `TestPythonAgentKeepsRejections`. Both fail without the fix. The timeout of 120 s has no test.

**Cost.** None. Endorsements are parsed as strictly as before, so no more of them count, and the judge versions stay.

**Wrong guesses, and what remains.**
- Lenient parsing of all verdicts would make more endorsements count, and so need new calibrations.
- The first pattern took the first integer anywhere, which turns the name `1.json` into item 1. A guessed item can withdraw another client's commit.
- For that reason a rejection that names no existing item stays an abstention, as do an incomplete answer and one with a duplicate key, which the Go agent documents. None of them counts toward a lineage's minimum.

**The remainder.** Those three now count. A rejection may cite an obligation without an item, and from version 5 on such a citation withdraws nothing, so no item needs to be guessed. The validator gives that citation to a delegated rejection without an existing item.
Both agents take `"verdict": "reject"` in an answer that does not parse as a rejection without an item. The two tests above cover it.

This departs from the manual of release 0.4, by which the Go agent abstains on every duplicate key and incomplete answer. It still abstains if the server has truncated the prompt, because `judge check` detects a short context by that, and a test requires it.
`explain` shows such a rejection under the first obligation, and `judge check` still fails an agent that names no item.
