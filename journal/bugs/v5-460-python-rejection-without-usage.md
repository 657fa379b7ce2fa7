# V5-460: the Python agent lost a rejection that came without `usage`

**Found** as a lead by a model that read the example agents, and reproduced with the agent's process and a mock API.

**Symptom.** If the provider's response had no `usage`, or one without two valid counts, the agent's call failed although the model had rejected the change. The validator then abstained. The Go agent keeps a rejection without `usage`.

**Cause.** The agent read the counts after the verdict, and passed them on unchecked.

**Fix.** For a rejection, an absent or malformed count is 0. Any other verdict without `usage` remains an error.

**Test.** `TestPythonAgentKeepsARejectionWithoutValidUsage`, whose eight forms all fail without the fix.

**Cost.** The tokens of such a call are not counted.
