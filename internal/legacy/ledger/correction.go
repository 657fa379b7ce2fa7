package ledger

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// minJumpMs is the smallest error of ledger time that a correction undoes. After a smaller one, ledger time
	// stands still until the clocks reach it.
	minJumpMs = 10_000
	// maxSteadyErrorMs is how much of the steady clock's progress corrections can undo in all. Many clocks that run fast move it too.
	maxSteadyErrorMs = 24 * 60 * 60 * 1000
)

// timeHistory lets ledger time return from an error. The ledger cannot tell an outage from more than t clocks that
// are ahead, so it follows them, and returns if a quorum of clocks is later far behind.
type timeHistory struct {
	// jumpedMs is the progress of ledger time that the steady clock has not followed, minus the corrections.
	jumpedMs int64
	// startErrorMs is the distance by which corrections have gone below the limit that the log's first ledger time implies.
	startErrorMs int64
	// forgottenUntilMs bounds the signature expiries of the keys that the duplicate window has forgotten since the last correction.
	forgottenUntilMs int64
	// firstAdmissionMs is the ledger time of the first admission since the last jump or correction, or 0.
	firstAdmissionMs int64
	// expiryRanges has an element for each earlier period with an admission to which ledger time can return.
	expiryRanges []expiryRange
	// correctionIndexes holds the log size at each correction.
	correctionIndexes []uint64
	// forgottenOffsetMs is the largest difference between ledger time and the steady clock at the decision of a forgotten key that misdated does not cover.
	forgottenOffsetMs int64
	misdated          *pb.MisdatedKeys
}

// expiryRange holds the signature expiries that were admissible between two jumps or corrections.
type expiryRange struct {
	firstMs, lastMs int64
	// isRevoked is set by a correction. The duplicate window may have forgotten the keys that these signatures decided.
	isRevoked bool
}

// getMonotonicTimeMs returns ledger time without its jumps and corrections. It advances with the steady clock.
func (l *Ledger) getMonotonicTimeMs() int64 { return l.timeMs - l.history.jumpedMs }

// getMinTimeMs returns the ledger time below which no correction goes, unless the log's first ledger time was ahead.
func (l *Ledger) getMinTimeMs() int64 {
	return l.getMonotonicTimeMs() - min(l.steadyMs, maxSteadyErrorMs) - l.history.startErrorMs
}

// getMinCorrectionTargetMs allows for a first ledger time that was ahead, by counting from a day before the creation of genesis.
// That ends once getMinTimeMs may have made the ledger forget a resolution.
func (l *Ledger) getMinCorrectionTargetMs() int64 {
	if !l.getRules().TracksCorrections || l.steadyMs >= governance.ResolutionWindowMs {
		return l.getMinTimeMs()
	}
	return min(l.getMinTimeMs(), max(l.log.Genesis.GetCreatedAtMs()+l.steadyMs-maxSteadyErrorMs, 1))
}

// recordDecidedKey adds a decided proposal to the duplicate window, until all its signatures have expired.
// After a correction, that can take longer than their maximum lifetime.
func (l *Ledger) recordDecidedKey(p *proposal) {
	keys, timeMs := &l.decidedKeys, l.timeMs
	for _, attempt := range p.attempts {
		timeMs = max(timeMs, attempt.Header.GetSignedProposal().GetExpiresAtMs()-keys.durationMs)
	}
	keys.addDigest(p.keyID, timeMs)
	keys.buckets[len(keys.buckets)-1].usedAtSteadyMs = l.steadyMs
}

// pruneKeys forgets the keys whose window has passed by ledger time and by the steady clock. Wrong clocks alone
// thus make it forget none, and their correction need not revoke the expiries with which clients sign.
func (l *Ledger) pruneKeys() {
	l.pruneMisdatedKeys()
	keys := &l.decidedKeys
	for index := 0; index < len(keys.buckets) && l.steadyMs-keys.buckets[index].usedAtSteadyMs >= keys.durationMs; {
		if untilMs := max(keys.buckets[index].usedAtMs+keys.durationMs, keys.buckets[index].retainedUntilMs); untilMs <= l.timeMs {
			l.history.forgottenUntilMs = max(l.history.forgottenUntilMs, untilMs)
			// Claims of version 2 leave usedAtSteadyMs at 0.
			if removed := keys.removeBucket(index); l.getRules().TracksCorrections && removed.usedAtSteadyMs != 0 && !l.history.coversBucket(removed) {
				l.history.forgottenOffsetMs = max(l.history.forgottenOffsetMs, removed.usedAtMs-removed.usedAtSteadyMs)
			}
		} else {
			index++
		}
	}
}

// moveTime sets ledger time from the validators' latest timestamps, and returns the step of the steady clock.
func (l *Ledger) moveTime() (stepMs int64) {
	selectedMs, trailingMs := l.selectTimestamps()
	if selectedMs <= l.timeMs {
		if minMs := l.getMinCorrectionTargetMs(); l.IsClockBehind(minMs) && l.IsClockBehind(selectedMs) && l.hasQuorumBehind() {
			l.correctTime(max(selectedMs, minMs))
		}
		return 0
	}
	distanceMs := selectedMs - l.timeMs
	stepMs = l.takeSteadyStep(distanceMs, trailingMs, 2*l.log.Parameters.GetLeaderTimeoutMs())
	if distanceMs >= minJumpMs {
		l.closeExpiryRange()
	}
	if l.timeMs != 0 {
		l.history.jumpedMs += distanceMs - stepMs
	}
	l.timeMs = selectedMs
	l.history.expiryRanges = slices.DeleteFunc(l.history.expiryRanges, func(r expiryRange) bool { return r.lastMs <= l.getMinTimeMs() })
	return stepMs
}

// IsClockBehind reports whether a clock that shows clockMs is far enough behind ledger time to ask for a correction.
func (l *Ledger) IsClockBehind(clockMs int64) bool { return clockMs < l.timeMs-minJumpMs }

// hasQuorumBehind counts only the validators that say so. An old timestamp alone proves nothing,
// because a leader can order a ballot from before an outage after it.
func (l *Ledger) hasQuorumBehind() bool {
	behindCount := 0
	for validator := range l.responsive.All() {
		if clock := &l.validators[validator]; clock.isBehind && l.IsClockBehind(clock.timestampMs) {
			behindCount++
		}
	}
	return behindCount >= l.log.Committee.GetQuorumSize()
}

func (l *Ledger) correctTime(targetMs int64) {
	h, distanceMs := &l.history, l.timeMs-targetMs
	if l.getRules().TracksCorrections {
		l.recordMisdatedKeys(targetMs)
	}
	l.closeExpiryRange()
	h.revokeForgottenExpiries()
	h.correctionIndexes = slices.Compact(append(slices.Clone(h.correctionIndexes), l.frontier.End()))
	if l.getRules().TracksCorrections {
		h.startErrorMs += max(l.getMinTimeMs()-targetMs, 0)
	}
	l.correctUpgradeDate(targetMs)
	h.jumpedMs, l.timeMs = h.jumpedMs-distanceMs, targetMs
	l.holdDates()
	l.countedTimestampMs = min(l.countedTimestampMs, targetMs-maxClockStepMs)
	for index := range l.validators {
		l.validators[index].orderedAtMs -= distanceMs
	}
}

// revokeForgottenExpiries splits each range that is not revoked at forgottenUntilMs, and revokes the earlier part.
func (h *timeHistory) revokeForgottenExpiries() {
	for index, r := range h.expiryRanges {
		if r.isRevoked || r.firstMs > h.forgottenUntilMs {
			continue
		}
		h.expiryRanges[index] = expiryRange{firstMs: r.firstMs, lastMs: min(r.lastMs, h.forgottenUntilMs), isRevoked: true}
		if r.lastMs > h.forgottenUntilMs {
			h.expiryRanges = append(h.expiryRanges, expiryRange{firstMs: h.forgottenUntilMs + 1, lastMs: r.lastMs})
		}
	}
	h.forgottenUntilMs = 0
}

func (l *Ledger) closeExpiryRange() {
	if h := &l.history; h.firstAdmissionMs != 0 {
		lastMs := l.timeMs + l.log.Parameters.GetMaxProposalLifetimeMs()
		h.expiryRanges, h.firstAdmissionMs = append(h.expiryRanges, expiryRange{firstMs: h.firstAdmissionMs, lastMs: lastMs}), 0
	}
}

func (h *timeHistory) recordAdmission(timeMs int64) {
	if h.firstAdmissionMs == 0 {
		h.firstAdmissionMs = max(timeMs, 1)
	}
}

func (h *timeHistory) checkExpiry(expiresAtMs int64) error {
	for _, r := range h.expiryRanges {
		if r.isRevoked && r.firstMs <= expiresAtMs && expiresAtMs <= r.lastMs {
			return fmt.Errorf("%w: expires_at_ms is %d, and a correction of ledger time revoked the expiries from %d to %d", ErrExpired, expiresAtMs, r.firstMs, r.lastMs)
		}
	}
	return nil
}

// checkReplay returns an error for an attempt whose key the ledger may have forgotten, and to which a leader could still apply
// the checks and votes of its first decision. Any other attempt needs new checks, and checkers look its key up in the log.
func (l *Ledger) checkReplay(attemptID signing.Digest, expiresAtMs int64) error {
	// A key is forgotten a whole lifetime after its decision, and nobody checks an attempt of it half a lifetime after that decision.
	err := l.history.checkExpiry(expiresAtMs)
	if err != nil && l.positions.hasAttemptBefore(attemptID, l.steadyMs-l.log.Parameters.GetMaxProposalLifetimeMs()/2) {
		return err
	}
	return nil
}

func (h *timeHistory) buildState() *pb.SnapshotTimeHistory {
	state := &pb.SnapshotTimeHistory{JumpedMs: h.jumpedMs, ForgottenUntilMs: h.forgottenUntilMs, FirstAdmissionMs: h.firstAdmissionMs, CorrectionIndexes: h.correctionIndexes}
	state.StartErrorMs, state.ForgottenOffsetMs, state.MisdatedKeys = h.startErrorMs, h.forgottenOffsetMs, h.misdated
	for _, r := range h.expiryRanges {
		state.ExpiryRanges = append(state.ExpiryRanges, &pb.SnapshotExpiryRange{FirstMs: r.firstMs, LastMs: r.lastMs, Revoked: r.isRevoked})
	}
	return state
}

func restoreTimeHistory(state *pb.SnapshotTimeHistory) timeHistory {
	h := timeHistory{jumpedMs: state.GetJumpedMs(), forgottenUntilMs: state.GetForgottenUntilMs(), firstAdmissionMs: state.GetFirstAdmissionMs(), correctionIndexes: state.GetCorrectionIndexes()}
	h.startErrorMs, h.forgottenOffsetMs, h.misdated = state.GetStartErrorMs(), state.GetForgottenOffsetMs(), state.GetMisdatedKeys()
	for _, r := range state.GetExpiryRanges() {
		h.expiryRanges = append(h.expiryRanges, expiryRange{firstMs: r.GetFirstMs(), lastMs: r.GetLastMs(), isRevoked: r.GetRevoked()})
	}
	return h
}
