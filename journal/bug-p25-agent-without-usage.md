# P25: the example agent voted on a prompt that may have been truncated

**Found** by a model that reviewed the example agent.

**How it showed.** Without `usage.prompt_tokens`, the agent made no check.

**Cause.** It took a missing count as no evidence of a truncation.

**Fix.** It abstains without the count. For a small truncation, it uses the server as the tokenizer: the counts of the prompt's halves must not exceed that of the whole by more than 4 tokens.
A token has at least one byte, so it skips that for a prompt with fewer bytes than a count that the server has reported. One padded request raises that count.
Markers that the model repeats would have changed the prompt, and so the calibration, and would miss a dropped middle.

**Tests.** The case `no usage` of `TestResponseForms`, and `truncation_test.go`. No real model was used.

**Cost.** The server must report usage. A few padded requests in 10 minutes, and three more requests with as many input tokens again for a prompt above 100 KB or the measured context.
