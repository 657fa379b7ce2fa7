# V5-230: a validator with late input pulled shards from the late holders

**Found** by `TestStragglersCauseNeitherLatencyNorMuchWork`, when a revision of the deletion policy gave the simulator other errors of the judges. It counted 1.1 pulls per proposal, and the limit is 1.

**Cause.** One proposal widened to validators whose input was 1.5 s late. Their pulls of shards needed a second round of about twelve requests each. We take the cause to be the order of the sources: such a validator finds every peer overdue, and by then the late ones count as holders too.

**Fix.** While all of its input is at least 1 s late, a validator first asks those that held their shards when its round began. The test then counts no pulls.

**Wrong guesses.** A longer timeout of the pull of shards changed nothing. Extending that of the bundle gave 14 pulls per proposal.

**Cost.** In that state, a silent holder is not asked last.
