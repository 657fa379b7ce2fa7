# MB4: censoring leaders stopped commits for 12 to 17 s after a heal

Found by a model that tested consensus. After a partition, `f` leaders in a row omitted one lineage's ballots.

**Cause.** Such a leader certifies blocks, so only the leader monitor replaces it. That granted twice the backoff, up to `3L` for each liar, while the 10 s assume `1.5L`.

**Fix.** Until a term has committed a proposal, the monitor grants only the backoff that fits the term's start timeout: `L/4`, or up to `L` in every seventh term.
In the simulator, five liars now take 7.7 s instead of 12.5 s, and 8.9 s instead of 17 s with the largest timeout.

**Rejected.** The same limit for the whole term. An overloaded honest leader needs the backoff, and it commits.

**Test.** `TestCommitsResumeDespiteCensoringLeadersAndTheLargestBackoff`.

**Cost.** A very slow honest leader can be replaced before its first commit, up to six times in a row. The allowances for a validator's own slow disk and CPU still add to each liar's time.
