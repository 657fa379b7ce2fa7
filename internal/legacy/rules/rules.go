// Package rules is the frozen table of the legacy ledger's rules in protocol versions 2 to 5.
package rules

// LastVersion is the latest protocol version that the legacy ledger executes.
const LastVersion = 5

// Rules has one field for each rule that differs between the versions from 2 on.
type Rules struct {
	// HasActionParts lets a governance action span several ballots.
	HasActionParts bool
	// HasStrictActions selects State.Apply, which rejects actions that State.ApplyInVersion2 accepts.
	HasStrictActions bool
	// TracksCorrections records which keys and periods a correction of ledger time affects, and keeps a correction from moving deadlines.
	TracksCorrections bool
	// SealsAnyLossTolerance accepts a seal whose holders tolerate fewer than t losses.
	SealsAnyLossTolerance bool
	// HoldsBySteadyClock applies the margin of a legal hold by the steady clock too.
	HoldsBySteadyClock bool
	// TracksApprovedDomains attributes an approval to the domains whose suspension withdraws it.
	TracksApprovedDomains bool
	// RetainsWindows keeps the expiry of an authorization or cooldown when a later configuration shortens its window.
	RetainsWindows bool
	// ExtendsBacklogs postpones the deadline of a proposal that unconfirmed, absent or failed judges could still commit.
	ExtendsBacklogs bool
	// AdvancesCanaries lets a canary's wait elapse whenever its domain can commit.
	AdvancesCanaries bool
	// AwaitsConfirmations delays a decision that the confirmation or refutation of a citation would change.
	AwaitsConfirmations bool
	// HasWideFingerprints keeps 64 bits of each old cooldown count.
	HasWideFingerprints bool
	// CountsJudgeErrors starts a cooldown for a proposal on which judges failed.
	CountsJudgeErrors bool
	// ObservesAbsentJudges counts absent judges and harmful cases in the drift tests.
	ObservesAbsentJudges bool
	// AnticipatesExclusions selects the exclusion test that also observes undecided canaries.
	AnticipatesExclusions bool
	// ValidatesWaivers ends a waiver by the steady clock, and ignores that of a lineage which does not vote.
	ValidatesWaivers bool
	// TracksStaleReports distinguishes stale outage reports from fresh ones.
	TracksStaleReports bool

	// HasOnlySignedWaivers ignores continue_in_outage, so that only operators waive a lineage.
	HasOnlySignedWaivers bool
	// ProvesWaivers puts the signed waiver into each commit that names it, and applies none that the commit's operators have not signed.
	ProvesWaivers bool

	// RequiresRecoveryReports keeps a validator unusable, also in the next epoch, until the reports that omit it rule out a quorum.
	RequiresRecoveryReports bool
	// RequiresFailureNotices takes a judge's error or timeout as an answer only after its validator has attributed it to the case.
	RequiresFailureNotices bool
	// DropsProposalsAtEpochEnd keeps admission open while an epoch ends, and drops those of the further proposals that are undecided at its end.
	DropsProposalsAtEpochEnd bool
	// ExcludesIdleTime keeps the idle interval before an attempt out of its age.
	ExcludesIdleTime bool

	// IgnoresOrphanReports admits no orphaned attempt, because no verdict is released before its attempt is finalized.
	IgnoresOrphanReports bool
	// CountsInterruptedDraws starts a cooldown for a proposal that governance or the end of an epoch ends, whatever its ordered votes.
	CountsInterruptedDraws bool
	// CountsIncompleteDraws starts a cooldown for a proposal that escalates with more than f endorsements but too few for a commit.
	CountsIncompleteDraws bool

	// IgnoresPostdatedAttempts admits no attempt whose undecided_at_ms is over half of the idempotency window after ledger time.
	IgnoresPostdatedAttempts bool

	// EnforcesLineageBudgets selects policy.Rule.EnforceBudgets, under which a commit leaves no room to exceed a rejection budget.
	EnforcesLineageBudgets bool
	// RequiresCurrentProfile commits a proposal only while the configuration in force also has a profile for it.
	RequiresCurrentProfile bool
	// RequiresEligibleApprovals lets a team approve only an escalation whose entry proves its obligations met and its signer current.
	RequiresEligibleApprovals bool
	// ConfirmsTeamApprovals requires more than f ingresses for a team's approval while resolutions of an earlier version are in their window.
	ConfirmsTeamApprovals bool

	// HasObservedDomains takes votes in an observed domain, and accepts the operations on observations.
	HasObservedDomains bool

	// HasRationaleBundles tracks the storage of the bundles in which validators disperse their rationales.
	HasRationaleBundles bool
	// HasFrequentRationaleBundles raises the limit of unsealed bundles, because each vote waits for one.
	HasFrequentRationaleBundles bool

	// BindsActionsToEntries lets resolutions and labels refer to an entry that is dated in the future.
	BindsActionsToEntries bool
	// HasReviewers lets operators register teams, which resolve the escalations of their resources.
	HasReviewers bool

	// ValidatesClaims denies a claim whose evidence a conflicting change has outdated, and enables restrictions and single withdrawals.
	ValidatesClaims bool
	// HasAbortedClaims accepts the result CLAIM_KIND_ABORTED.
	HasAbortedClaims bool
	// HasFurtherObjections counts a rejection that has several citations.
	HasFurtherObjections bool

	// DetectsOmissions escalates a refused change that returns without the cited item.
	DetectsOmissions bool
	// ThrottlesRefusals admits no proposal of a client of which most recent ones were refused.
	ThrottlesRefusals bool
	// LimitsVariants bounds a client's failed draws on the changes that it can reword without an attestor.
	LimitsVariants bool
	// SharesAttemptsOfVariants gives those changes of one client max_attempts_per_change draws together, pending ones included.
	SharesAttemptsOfVariants bool

	// ExcludesOnlyByCanaries keeps labels out of the exclusion test, because their entries lack the votes that came after the decision.
	ExcludesOnlyByCanaries bool
	// TestsEveryLineage lets each lineage fail the deviation test, and names a lineage in a suspension whenever one has exceeded a tail.
	TestsEveryLineage bool

	// TracksEveryPass keeps a claim's writes open for an execution window after each pass, and dates them by every accepted result.
	TracksEveryPass bool
	// GuardsClaimReplays keeps a decided key when a later configuration shortens the lifetime of signatures,
	// and closes no claim by a failure whose key a correction of ledger time may have made the ledger forget.
	GuardsClaimReplays bool
	// HasExecutionKeys accepts exclusive claims, whose claim ID the ledger grants once.
	HasExecutionKeys bool
	// KeepsLatestDates does not take ledger time as an upper bound of the date of a write, an objection or a cited item.
	KeepsLatestDates bool
	// NormalizesNames lets restrictions and conflicts cover every spelling of a resource, and lets no resource write a reserved key.
	NormalizesNames bool
	// RequiresCitedObjections infers no objection from an unsupported obligation, and takes none from an item about another change.
	// A single-use item is about the whole resource if its obligation reads only that and has no single_use.
	RequiresCitedObjections bool
	// KeepsObjectionOrder keeps the time of each objection with the index of its own refusal.
	KeepsObjectionOrder bool
	// PinsApprovals takes the domain and the attestors of an approval from the configuration of its entry, not from that at the end of its block.
	PinsApprovals bool
	// RefusesBeyondAttemptLimit takes votes on a proposal beyond the attempt limit while its refusal could withdraw an authorization.
	// The evidence of one without votes outdates older evidence instead.
	RefusesBeyondAttemptLimit bool

	// MarksRepeatedCanaries logs a canary that the drift test does not count as ESCALATION_REASON_ATTEMPT_LIMIT.
	MarksRepeatedCanaries bool
	// NamesUpgradeInDenial denies an inherited approval without a known domain for the upgrade, and not for any domain's suspension.
	NamesUpgradeInDenial bool
	// BoundsHistory evicts as many writes as the history has above its limit.
	BoundsHistory bool
}

func buildRules(version int) Rules {
	return Rules{
		HasActionParts:        version >= 3,
		HasStrictActions:      version >= 3,
		TracksCorrections:     version >= 3,
		SealsAnyLossTolerance: version >= 3,
		TracksApprovedDomains: version >= 3,
		RetainsWindows:        version >= 3,
		ExtendsBacklogs:       version >= 3,
		AdvancesCanaries:      version >= 3,
		AwaitsConfirmations:   version >= 3,
		HasWideFingerprints:   version >= 3,
		CountsJudgeErrors:     version >= 3,
		ObservesAbsentJudges:  version >= 3,
		AnticipatesExclusions: version >= 3,
		ValidatesWaivers:      version >= 3,
		TracksStaleReports:    version >= 3,

		HoldsBySteadyClock: version >= 5,

		HasOnlySignedWaivers: version >= 4,
		ProvesWaivers:        version >= 5,

		RequiresRecoveryReports:  version >= 4,
		RequiresFailureNotices:   version >= 4,
		DropsProposalsAtEpochEnd: version >= 4,
		ExcludesIdleTime:         version >= 4,

		IgnoresOrphanReports:   version >= 4,
		CountsInterruptedDraws: version >= 4,
		CountsIncompleteDraws:  version >= 4,

		IgnoresPostdatedAttempts: version >= 4,

		EnforcesLineageBudgets:    version >= 5,
		RequiresCurrentProfile:    version >= 5,
		RequiresEligibleApprovals: version >= 5,
		ConfirmsTeamApprovals:     version >= 5,

		HasObservedDomains: version >= 4,

		HasRationaleBundles:         version >= 4,
		HasFrequentRationaleBundles: version >= 5,

		BindsActionsToEntries: version >= 4,
		HasReviewers:          version >= 4,

		ValidatesClaims:      version >= 4,
		HasAbortedClaims:     version >= 4,
		HasFurtherObjections: version >= 4,

		DetectsOmissions:  version >= 4,
		ThrottlesRefusals: version < 4,
		LimitsVariants:    version >= 4,

		SharesAttemptsOfVariants: version >= 5,

		ExcludesOnlyByCanaries: version >= 5,
		TestsEveryLineage:      version >= 5,

		GuardsClaimReplays: version >= 5,

		TracksEveryPass:  version >= 5,
		HasExecutionKeys: version >= 5,
		KeepsLatestDates: version >= 5,
		NormalizesNames:  version >= 5,

		RequiresCitedObjections:   version >= 5,
		KeepsObjectionOrder:       version >= 5,
		PinsApprovals:             version >= 5,
		RefusesBeyondAttemptLimit: version >= 5,

		MarksRepeatedCanaries: version >= 5,
		NamesUpgradeInDenial:  version >= 5,
		BoundsHistory:         version >= 5,
	}
}

var rulesByVersion = func() (table [LastVersion + 1]Rules) {
	for version := range table {
		table[version] = buildRules(version)
	}
	return table
}()

// GetRules returns those of LastVersion for any later version. The caller must not modify the result.
func GetRules(version uint32) *Rules { return &rulesByVersion[min(version, LastVersion)] }
