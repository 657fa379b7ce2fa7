package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Restore returns the ledger that produced the snapshot with the given parts, which it keeps. It verifies the other
// parts against the first. For a peer's snapshot, the caller must compare Snapshot.Digest with a certified checkpoint.
// The last snapshot of the previous epoch gives the first state of log's epoch; any other epoch gives an *EpochError.
func Restore(log *genesis.Log, parts [][]byte) (*Ledger, *Snapshot, error) {
	return restoreParts(log, parts, true)
}

// RestoreLedger is Restore for a snapshot that Execute or Restore has returned. It does not hash the parts again.
func (s *Snapshot) RestoreLedger(log *genesis.Log) (*Ledger, error) {
	l, _, err := restoreParts(log, s.Parts, false)
	return l, err
}

func restoreParts(log *genesis.Log, parts [][]byte, verifiesParts bool) (*Ledger, *Snapshot, error) {
	if isLegacySnapshot(parts) {
		return restoreLegacy(log, parts)
	}
	state, buckets, err := decodeSnapshot(log, parts, verifiesParts)
	if err != nil {
		return nil, nil, err
	}
	if err := adaptToEpoch(log, state); err != nil {
		return nil, nil, err
	}
	l := New(log)
	if err := l.restoreState(state, buckets, nil); err != nil {
		return nil, nil, fmt.Errorf("snapshot of block %d: %w", state.GetHeader().GetHeight(), err)
	}
	blocks := state.GetEarlierBlocks()
	if state.GetNextBlock() != nil {
		blocks = append(blocks, state.GetNextBlock())
	}
	for _, block := range blocks {
		l.applyUntracked()
		batch := DecodeBatchAt(block.GetHeader().GetVersion(), block.GetPayload())
		batch.VerifySignatures(l.log)
		l.applyBlock(block.GetHeader(), batch)
	}
	snapshot := l.wrapSnapshotParts(parts)
	l.updateCheckpoint(snapshot)
	return l, snapshot, nil
}

// decodeSnapshot returns the state, and the buckets without their times.
func decodeSnapshot(log *genesis.Log, parts [][]byte, verifiesParts bool) (*pb.SnapshotState, []bucket, error) {
	if len(parts) == 0 {
		return nil, nil, errors.New("snapshot has no parts")
	}
	index, digests, err := decodeSnapshotIndex(parts[0])
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(index.GetLogId(), log.ID[:]) {
		return nil, nil, fmt.Errorf("snapshot belongs to log %.32x, expected %s", index.GetLogId(), log.ID)
	}
	if len(parts)-1 != len(digests) {
		return nil, nil, fmt.Errorf("snapshot has %d parts, expected %d", len(parts), len(digests)+1)
	}
	var encodedState []byte
	var buckets []bucket
	for number, part := range parts[1:] {
		if verifiesParts && HashSnapshotPart(part) != digests[number] {
			return nil, nil, fmt.Errorf("snapshot part %d has digest %s, expected %s", number+1, HashSnapshotPart(part), digests[number])
		}
		if uint32(number) < index.GetStatePartCount() {
			encodedState = append(encodedState, part...)
		} else {
			buckets = append(buckets, bucket{data: slices.Clip(part), digest: digests[number], hashedLength: len(part)})
		}
	}
	state := &pb.SnapshotState{}
	if err := signing.Unmarshal(encodedState, state); err != nil {
		return nil, nil, fmt.Errorf("decode snapshot state: %w", err)
	}
	return state, buckets, nil
}

// restoreState keeps the address of each attempt that previous has, because callers hold it while it is pending.
func (l *Ledger) restoreState(state *pb.SnapshotState, buckets []bucket, previous map[signing.Digest]*Attempt) error {
	var err error
	l.header, l.snapshotLogSize, l.snapshotSteadyMs = state.GetHeader(), state.GetLogSize(), state.GetSteadyClockMs()
	l.drain, l.successor = state.GetDrain(), state.GetSuccessor()
	if l.frontier, err = rangeFactory.NewRange(0, state.GetLogSize(), state.GetFrontier()); err != nil {
		return fmt.Errorf("frontier: %w", err)
	}
	if err := l.restoreConfigurations(state); err != nil {
		return err
	}
	if err := errors.Join(l.restoreClocks(state), l.restoreArchiveState(state.GetArchive())); err != nil {
		return err
	}
	l.restoreAuthorizations(state.GetAuthorizations())
	l.redactedItems, l.redactedBundles = state.GetRedactedItems(), state.GetRedactedBundles()
	l.throttle = restoreThrottle(state.GetThrottle())
	if err := errors.Join(l.restoreBuckets(state, buckets), l.restoreMonitors(state.GetDriftMonitors()), l.restoreOutages(state.GetOutage())); err != nil {
		return err
	}
	if err := l.cooldown.interrupted.restoreDraws(state.GetInterruptedDraws()); err != nil {
		return err
	}
	if err := l.restoreRationaleBlocks(state.GetRationaleBlocks()); err != nil {
		return err
	}
	var attempts []*Attempt
	for number, message := range state.GetProposals() {
		restored, err := l.restoreProposal(message, previous)
		if err != nil {
			return fmt.Errorf("proposal %d: %w", number, err)
		}
		attempts = append(attempts, restored...)
	}
	l.restoreAttempts(attempts)
	return nil
}

func (l *Ledger) restoreConfigurations(state *pb.SnapshotState) error {
	if len(state.GetConfigurations()) == 0 {
		return errors.New("state has no configuration")
	}
	l.configurations, l.domains, l.suspensions, l.restrictions = nil, nil, state.GetSuspensions(), state.GetRestrictions()
	for _, message := range state.GetConfigurations() {
		log, err := l.log.OpenVersion(message.GetVersion())
		if err != nil {
			return err
		}
		if actual, expected := len(message.GetVoteClocksMs()), len(log.ListDomains()); actual != expected {
			return fmt.Errorf("configuration %d has %d vote clocks, expected %d", log.Sequence, actual, expected)
		}
		l.addConfiguration(log)
		for index, voteMs := range message.GetVoteClocksMs() {
			l.current.domains[index].voteMs = voteMs
		}
	}
	return nil
}

func (l *Ledger) restoreClocks(state *pb.SnapshotState) error {
	if len(state.GetValidators()) != len(l.validators) {
		return fmt.Errorf("state has %d validators, expected %d", len(state.GetValidators()), len(l.validators))
	}
	l.timeMs, l.steadyMs, l.evidenceMs = state.GetLedgerTimeMs(), state.GetSteadyClockMs(), state.GetEvidenceClockMs()
	l.history, l.countedTimestampMs = restoreTimeHistory(state.GetTimeHistory()), state.GetCountedTimestampMs()
	for index, validator := range state.GetValidators() {
		l.validators[index] = validatorClock{
			sequence: validator.GetSequence(), timestampMs: validator.GetTimestampMs(),
			orderedAtMs: validator.GetOrderedAtLedgerTimeMs(), orderedAtSteadyMs: validator.GetOrderedAtSteadyClockMs(),
			isBehind: validator.GetClockBehind(), actionPrefix: validator.GetActionPrefix(), maxVersion: validator.GetMaxVersion(),
			wideningState: wideningState{voteLatencySumMs: validator.GetVoteLatencySumMs(), wideningUsage: validator.GetWideningUsage()},
			rationales: rationaleAccount{
				sequence: validator.GetRationaleSequence(), usageBytes: validator.GetRationaleUsageBytes(),
				convertedBytes: validator.GetConvertedRationaleBytes(),
			},
		}
	}
	l.updateResponsive()
	return nil
}

func (l *Ledger) restoreBuckets(state *pb.SnapshotState, buckets []bucket) error {
	expected := len(state.GetKeyBuckets()) + len(state.GetCooldownBuckets()) + len(state.GetPositionBuckets()) +
		len(state.GetResolutionBuckets()) + len(state.GetCooldownSummaries()) + len(state.GetAuthorizationBuckets()) +
		len(state.GetFootprintBuckets()) + len(state.GetOpenWriteBuckets()) + len(state.GetWriteBuckets()) + len(state.GetCitedItemBuckets()) +
		len(state.GetUnreportedWriteBuckets()) + len(state.GetExecutionBuckets()) + len(state.GetRationaleBuckets())
	if len(buckets) != expected {
		return fmt.Errorf("index lists %d bucket parts, expected %d", len(buckets), expected)
	}
	for _, table := range []struct {
		messages      []*pb.SnapshotBucket
		restoreBucket func(bucket) error
	}{
		{state.GetKeyBuckets(), l.decidedKeys.restoreBucket},
		{state.GetCooldownBuckets(), l.cooldown.exact.restoreBucket},
		{state.GetCitedItemBuckets(), l.cooldown.citedItems.restoreBucket},
		{state.GetPositionBuckets(), l.positions.restoreBucket},
		{state.GetResolutionBuckets(), l.resolutions.restoreBucket},
		{state.GetCooldownSummaries(), l.cooldown.restoreSummary},
		{state.GetAuthorizationBuckets(), l.authorizations.pages.restoreBucket},
		{state.GetFootprintBuckets(), l.conflicts.footprints.restoreBucket},
		{state.GetUnreportedWriteBuckets(), l.conflicts.unreported.restoreBucket},
		{state.GetOpenWriteBuckets(), l.conflicts.openWrites.restoreBucket},
		{state.GetWriteBuckets(), l.conflicts.history.restoreBucket},
		{state.GetExecutionBuckets(), l.executions.restoreBucket},
		{state.GetRationaleBuckets(), l.archive.rationales.restoreBucket},
	} {
		for _, message := range table.messages {
			buckets[0].openedAtMs, buckets[0].usedAtMs, buckets[0].usedAtSteadyMs = message.GetOpenedAtMs(), message.GetUsedAtMs(), message.GetUsedAtSteadyClockMs()
			buckets[0].retainedUntilMs, buckets[0].hasLongFingerprints = message.GetRetainedUntilMs(), message.GetLongFingerprints()
			if err := table.restoreBucket(buckets[0]); err != nil {
				return err
			}
			buckets = buckets[1:]
		}
	}
	return nil
}

// restoreProposal registers a proposal as dormant, and returns its attempts for restoreAttempts.
func (l *Ledger) restoreProposal(message *pb.SnapshotProposal,
	previous map[signing.Digest]*Attempt) ([]*Attempt, error) {
	bitmaps := &bitmapDecoder{validatorCount: len(l.validators)}
	attempts, err := decodeAttempts(message.GetAttempts(), bitmaps)
	if err != nil {
		return nil, err
	}
	signed, pinned := message.GetSignedProposal(), l.findConfiguration(message.GetConfigurationSequence())
	if signed == nil && len(attempts) > 0 {
		signed = attempts[0].Header.GetSignedProposal()
	}
	if pinned == nil {
		return nil, fmt.Errorf("state lacks configuration %d", message.GetConfigurationSequence())
	}
	source, matched := signed.GetProposal(), pinned.FindDomainByPolicy(message.GetPolicyDigest())
	p := &proposal{
		identity: identifyProposal(source, signing.Marshal(source), signing.Marshal(source.GetChange())),
		signed:   signed, encodedSigned: signing.Marshal(signed), configuration: pinned,
		domain: pinned.findDomain(matched), abortReason: message.GetAbortReason(),
		firstPosition: ballot.Position{Height: message.GetFirstHeight(), Offset: message.GetFirstOffset()},
		bypassReason:  message.GetBypassReason(), availableAtMs: message.GetAvailableAtMs(),
		confirmationDeadlineMs: message.GetConfirmationDeadlineMs(), extraWaitMs: message.GetExtraWaitMs(),
		stage: stage{panel: matched.FindPanel(message.GetPanel()), stageIndex: int(message.GetStageIndex()), widenedAtMs: message.GetWidenedAtMs()},
	}
	if p.panel != nil && p.stageIndex >= len(p.panel.Stages) {
		return nil, fmt.Errorf("stage_index is %d, but panel %d has %d stages", p.stageIndex, p.panel.Number, len(p.panel.Stages))
	}
	p.isBeyondAttemptLimit, p.isCanary = message.GetBeyondAttemptLimit(), isCanary(pinned.Log, source)
	if p.recordsVotes() && (p.domain == nil || p.domain.Rule == nil && !p.domain.IsObserved) {
		return nil, fmt.Errorf("policy %.32x has no profile, but the proposal takes votes", message.GetPolicyDigest())
	}
	if p.domain != nil {
		p.variantKeys = p.domain.listPendingVariantKeys(source)
	}
	l.addProposal(p)
	p.votes.restoreMessage(message.GetVotes(), bitmaps)
	p.votes.excluded, p.failureNotices = bitmaps.decodeSet(message.GetExcluded()), bitmaps.decodeSet(message.GetFailureNotices())
	p.retryNotices, p.graceEndMs = bitmaps.decodeSet(message.GetRetryNotices()), message.GetGraceEndMs()
	if err := l.restoreDeferredVotes(p, message, bitmaps); err != nil {
		return nil, err
	}
	for _, source := range message.GetRefutations() {
		if int(source.GetRejecter()) >= len(l.validators) {
			return nil, fmt.Errorf("refutation names validator %d, but there are %d validators", source.GetRejecter(), len(l.validators))
		}
		p.refutations = append(p.refutations, refutation{rejecter: int(source.GetRejecter()), refutedBy: bitmaps.decodeSet(source.GetRefutedBy())})
	}
	for index, attempt := range attempts {
		if reused := previous[attempt.ID]; reused != nil {
			*reused, attempt, attempts[index] = *attempt, reused, reused
		}
		attempt.proposal, attempt.ProposalID = p, p.id
		if uint32(index+1) == message.GetAvailableAttempt() {
			p.available = attempt
		}
	}
	if bitmaps.err != nil {
		return nil, bitmaps.err
	}
	if len(attempts) == 0 {
		l.markDormant(p)
	}
	l.setConfirmationTimer(p, message.GetConfirmAtMs())
	l.setWideningTimer(p, message.GetWidenAtMs())
	return attempts, nil
}

func decodeAttempts(messages []*pb.SnapshotAttempt, bitmaps *bitmapDecoder) (attempts []*Attempt, err error) {
	for index, source := range messages {
		header, parts, err := ballot.DecodeAttempt(source.GetEncoded())
		if err != nil {
			return nil, fmt.Errorf("attempt %d: %w", index, err)
		}
		attempts = append(attempts, &Attempt{
			ID: signing.HashEncodedAttempt(parts.Attempt), Header: header, Encoded: parts.Attempt, encodedSigned: parts.SignedProposal, isVerified: source.GetVerified(),
			Position: ballot.Position{Height: source.GetHeight(), Offset: source.GetOffset()}, admittedAtMs: source.GetAdmittedAtMs(),
			hasStandingApproval: mayHaveStandingApproval(header), skipped: DecodeSkippedMembers(header),
			ingresses: bitmaps.decodeSet(source.GetIngresses()), StoredBy: bitmaps.decodeSet(source.GetStoredBy()), CheckedBy: bitmaps.decodeSet(source.GetCheckedBy()),
		})
	}
	return attempts, nil
}

// restoreAttempts registers the attempts and rebuilds the timer lists, each in its own order.
func (l *Ledger) restoreAttempts(attempts []*Attempt) {
	slices.SortFunc(attempts, compareAttempts)
	var voting []*proposal
	for _, attempt := range attempts {
		l.addAttempt(attempt)
		attempt.isAvailable = l.hasDurableEvidence(&attempt.StoredBy, &attempt.CheckedBy)
		for ingress := range attempt.ingresses.All() {
			l.attemptsByIngress[ingress]++
		}
		if p := attempt.proposal; p.available == attempt && p.recordsVotes() {
			voting = append(voting, p)
		}
	}
	slices.SortFunc(attempts, func(a, b *Attempt) int { return cmp.Compare(a.admittedAtMs, b.admittedAtMs) })
	for _, attempt := range attempts {
		if !attempt.isAvailable {
			attempt.evidenceTimer.moveTo(&l.evidenceTimers, attempt)
		}
	}
	slices.SortFunc(voting, func(a, b *proposal) int { return cmp.Compare(a.availableAtMs, b.availableAtMs) })
	for _, p := range voting {
		if l.isPastJudgeTimeout(p) {
			p.voteTimer.moveTo(&p.domain.deadlineTimers, p)
		} else {
			p.voteTimer.moveTo(&p.domain.judgeTimers, p)
		}
	}
}
