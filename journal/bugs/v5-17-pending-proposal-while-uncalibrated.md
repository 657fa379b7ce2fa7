# V5-17: a pending proposal committed after its domain had become uncalibrated

Found by a model that tested decisions.

**Symptom.** Operators installed a policy that forbade a pending change, and left the domain without a profile. The change then committed. The same happened after `--observe`.

**Cause.** A commit checked only the configuration that the proposal had pinned.

**Fix.** From version 5 on, a commit also needs the configuration in force to assign the change to the same domain, with a profile in force. Otherwise the proposal escalates as `UNCALIBRATED`, and counts as a draw. The entry has no votes, because both verifiers refuse that reason with votes under a valid pinned profile. A change that brings its own profile still lets pending proposals finish.

**Test.** `TestPendingProposalCommitsOnlyWhileItsDomainIsCalibrated` covers a policy, a judge version, a quarantine, an observation and a policy for other actions, in versions 4 and 5. `TestJavaScriptVerifiesEscalationsUnderAStoredProfile` verifies such an entry.

**Cost.** Those proposals escalate and use an attempt. One existing test committed after a quarantine without a profile, and now installs one.
