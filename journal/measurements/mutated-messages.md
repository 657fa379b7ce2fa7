# Mutated messages and random parameters

One validator could halt the log at a key rotation, although 100,000 seeds had passed. A certificate was accepted without verification if its block ID equalled that of the highest
certified block, and at the start of an epoch that is the origin, which has no certificate. The same shortcut let a timeout put a view of the old epoch into a timeout certificate.

The fuzz test could not find this. It changed single fields within one epoch and sent the result to everyone, while the fault needs a whole, real header from the previous epoch.
The behavior `mutated-messages` therefore also replaces any submessage with a recorded one of the same type, keeps its records across epochs, and gives all its victims the same mutation of a proposal.
The fuzz test now uses the same code.

With the fix removed, 400 membership seeds still passed: the bad timeout certificate only cost a term, and no check saw it. `TestMutationSeeds` finds it in 2 of 100 seeds,
after two changes: each victim gets its own mutation of a timeout, and a run fails if one honest validator reports an invalid message of another.

In the first 300 seeds with random parameters, 6 had no commit within 10 s of the heal. All had a `max_proposal_lifetime_ms` of 2 s: ledger time lags on an idle log,
so no expiry was admissible. Each had a lifetime below the responsive window plus four leader timeouts.

Of 400 further seeds with longer lifetimes, 4 failed. In two, an `evidence_timeout_ms` of 500 ended each attempt before it was ordered or stored. In the other two,
a decision deadline of 90 s passed only 147 and 194 s into the run, because its clock is slower on an idle log. The simulator's fixed wait of 100 s now grows with the deadline.
