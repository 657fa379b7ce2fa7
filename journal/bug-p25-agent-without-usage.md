# P25: the example agent voted on a prompt that may have been truncated

**Found** by a model that reviewed the example agent.

**How it showed.** Without `usage.prompt_tokens`, the agent made no check.

**Cause.** It took a missing count as no evidence of a truncation.

**Fix.** It abstains without the count. A small truncation stays undetected: the API offers no other signal, and the agent does not know the model's tokenizer.

**Test.** The case `no usage` of `TestResponseForms`. `TestSmallTruncationIsDetected` is expected to fail.

**Cost.** The example agent needs a server that reports usage.
