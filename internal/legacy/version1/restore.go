package version1

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Restore returns the ledger with a snapshot's state, which must be of log's epoch, and the content of its buckets.
func Restore(log *genesis.Log, state *pb.SnapshotState, buckets [][]byte) (*Ledger, error) {
	l := New(log)
	l.drain, l.successor = state.GetDrain(), state.GetSuccessor()
	return l, l.restoreState(state, buckets)
}

func (l *Ledger) restoreState(state *pb.SnapshotState, buckets [][]byte) (err error) {
	l.header = state.GetHeader()
	if l.frontier, err = rangeFactory.NewRange(0, state.GetLogSize(), state.GetFrontier()); err != nil {
		return fmt.Errorf("frontier: %w", err)
	}
	if err := l.restoreConfigurations(state); err != nil {
		return err
	}
	if err := errors.Join(l.restoreClocks(state), l.restoreArchiveState(state.GetArchive())); err != nil {
		return err
	}
	l.throttle = restoreThrottle(state.GetThrottle())
	if err := errors.Join(l.restoreBuckets(state, buckets), l.restoreMonitors(state.GetDriftMonitors())); err != nil {
		return err
	}
	var attempts []*pendingAttempt
	for number, message := range state.GetProposals() {
		restored, err := l.restoreProposal(message)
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
	l.configurations, l.domains, l.suspensions = nil, nil, state.GetSuspensions()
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
			renewedAtSteadyMs: validator.GetRenewedAtSteadyClockMs(), isBehind: validator.GetClockBehind(),
		}
	}
	l.updateResponsive()
	return nil
}

func (l *Ledger) restoreBuckets(state *pb.SnapshotState, buckets [][]byte) error {
	expected := len(state.GetKeyBuckets()) + len(state.GetCooldownBuckets()) + len(state.GetPositionBuckets()) +
		len(state.GetResolutionBuckets()) + len(state.GetCooldownSummaries())
	if len(buckets) != expected {
		return fmt.Errorf("index lists %d bucket parts, expected %d", len(buckets), expected)
	}
	for _, table := range []struct {
		messages      []*pb.SnapshotBucket
		restoreBucket func(bucket) error
	}{
		{state.GetKeyBuckets(), l.decidedKeys.restoreBucket},
		{state.GetCooldownBuckets(), l.cooldown.exact.restoreBucket},
		{state.GetPositionBuckets(), l.positions.restoreBucket},
		{state.GetResolutionBuckets(), l.resolutions.restoreBucket},
		{state.GetCooldownSummaries(), l.cooldown.restoreSummary},
	} {
		for _, message := range table.messages {
			if err := table.restoreBucket(bucket{data: slices.Clip(buckets[0]), openedAtMs: message.GetOpenedAtMs(), usedAtMs: message.GetUsedAtMs()}); err != nil {
				return err
			}
			buckets = buckets[1:]
		}
	}
	return nil
}

// restoreProposal registers a proposal as dormant, and returns its attempts for restoreAttempts.
func (l *Ledger) restoreProposal(message *pb.SnapshotProposal) ([]*pendingAttempt, error) {
	signed, pinned := message.GetSignedProposal(), l.findConfiguration(message.GetConfigurationSequence())
	if pinned == nil {
		return nil, fmt.Errorf("state lacks configuration %d", message.GetConfigurationSequence())
	}
	p := &proposal{
		identity: identifyProposal(signed.GetProposal()),
		signed:   signed, configuration: pinned,
		domain: pinned.findDomain(pinned.FindDomainByPolicy(message.GetPolicyDigest())), abortReason: message.GetAbortReason(),
		firstPosition: ballot.Position{Height: message.GetFirstHeight(), Offset: message.GetFirstOffset()},
		bypassReason:  message.GetBypassReason(), availableAtMs: message.GetAvailableAtMs(), confirmAtMs: message.GetConfirmAtMs(),
		stage: stage{isWidened: message.GetWidened(), widenAtMs: message.GetWidenAtMs()},
	}
	if p.needsVotes() && (p.domain == nil || p.domain.Rule == nil) {
		return nil, fmt.Errorf("policy %.32x has no profile, but the proposal takes votes", message.GetPolicyDigest())
	}
	l.addProposal(p)
	bitmaps := &bitmapDecoder{validatorCount: len(l.validators)}
	p.votes.restoreMessage(message.GetVotes(), bitmaps)
	p.votes.excluded = bitmaps.decodeSet(message.GetExcluded())
	var attempts []*pendingAttempt
	for index, source := range message.GetAttempts() {
		header := &pb.Attempt{
			SignedProposal: &pb.SignedProposal{Proposal: signed.GetProposal(), ExpiresAtMs: source.GetExpiresAtMs(), Signature: source.GetSignature()},
			Encoding:       source.GetEncoding(), PolicyDigest: p.getPolicyDigest(), ConfigurationSequence: pinned.Sequence,
		}
		attempts = append(attempts, &pendingAttempt{
			ID: signing.HashAttempt(header), Header: header, proposal: p, isVerified: source.GetVerified(),
			Position: ballot.Position{Height: source.GetHeight(), Offset: source.GetOffset()}, admittedAtMs: source.GetAdmittedAtMs(),
			ingresses: bitmaps.decodeSet(source.GetIngresses()), StoredBy: bitmaps.decodeSet(source.GetStoredBy()), CheckedBy: bitmaps.decodeSet(source.GetCheckedBy()),
		})
		if uint32(index+1) == message.GetAvailableAttempt() {
			p.available = attempts[index]
		}
	}
	if bitmaps.err != nil {
		return nil, bitmaps.err
	}
	l.dormant[p] = struct{}{}
	if p.confirmAtMs != 0 {
		p.confirmTimer.moveTo(&l.blocked, p)
	}
	if p.widenAtMs != 0 {
		p.widenTimer.moveTo(&l.awaitingPanel, p)
	}
	return attempts, nil
}

// restoreAttempts registers the attempts and rebuilds the timer lists, each in its own order.
func (l *Ledger) restoreAttempts(attempts []*pendingAttempt) {
	slices.SortFunc(attempts, compareAttempts)
	var voting []*proposal
	for _, attempt := range attempts {
		l.addAttempt(attempt)
		attempt.isAvailable = l.hasDurableEvidence(attempt)
		for ingress := range attempt.ingresses.All() {
			l.attemptsByIngress[ingress]++
		}
		if p := attempt.proposal; p.available == attempt && p.needsVotes() {
			voting = append(voting, p)
		}
	}
	slices.SortFunc(attempts, func(a, b *pendingAttempt) int { return cmp.Compare(a.admittedAtMs, b.admittedAtMs) })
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
