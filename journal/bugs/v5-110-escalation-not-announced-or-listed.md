# V5-110: An open escalation was never announced, or not listed

**Found by** a model that tested calibration and escalations.

**Symptom.** Operators moved a resource to another team while the first team's sender was down, and neither sender posted its open escalation. With 2,061 escalations of different plans, `escalations list` omitted the oldest.

**Cause.** A sender tested each entry once, against the latest configuration. A validator cut its response at 2,048 groups, and the client had no way to ask for the rest.

**Fix.** When its cursor reaches an entry that registers its team, a sender posts all earlier open escalations in the team's scope, and only then passes that entry.
`ListEscalations` has pages. The client joins those of each validator before it compares the validators' lists, and takes at most 32, so that a liar cannot keep it busy.

**Tests.** `TestEscalationThatEntersATeamsScopeIsAnnounced`, `TestPagesListEveryGroup`, `TestListJoinsThePagesOfEachValidator`.

**Cost.** Each change of a team repeats its open escalations, with their earlier `Webhook-Id` and after later ones. Two fields of the API.

**Not chosen.** Posting only the escalations that the change adds to the scope is wrong, because the sender may have skipped one under a still later configuration.
