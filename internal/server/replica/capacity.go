package replica

import (
	"fmt"
	"slices"
)

// Admission control watches how long this validator's own attempts take to become available. That delay
// includes every queue of a quorum (network, CPU, disk, ordering) and no judge time, and no faulty
// ingress can raise it merely by withholding its own evidence.
const (
	// minUnstoredAttempts are admitted whatever the delay, so that one lost push does not stop admission.
	minUnstoredAttempts = 4
	maxUnstoredAttempts = 1024
	maxUnstoredBytes    = 48 << 20
	// maxHeldEvidenceBytes bounds the memory of bundles that wait for slow judges.
	maxHeldEvidenceBytes = 1 << 30
	// maxJudgedBytes bounds the memory of bundles that wait only for other validators, as after the loss of a lineage.
	maxJudgedBytes = 192 << 20
	// bundleOverheadBytes is about the memory of a pending proposal beside its packed bundle.
	bundleOverheadBytes = 8 << 10
)

// backlog measures the bundles of available proposals that this validator holds. No faulty ingress can raise it,
// because an available proposal is decided without its help.
type backlog struct {
	judgedBytes, unjudgedBytes uint64
}

func (b *backlog) addBundle(packedSize uint64, isJudged bool) {
	if isJudged {
		b.judgedBytes += packedSize + bundleOverheadBytes
	} else {
		b.unjudgedBytes += packedSize + bundleOverheadBytes
	}
}

// isStalled is false while the validator's own judge accounts for most of the backlog: all judges are then slow,
// and refusing proposals would only lower the throughput.
func (b *backlog) isStalled() bool { return b.judgedBytes > max(maxJudgedBytes, b.unjudgedBytes) }

// CheckCapacity returns the error that Submit is likely to give, so that the caller can refuse a request
// before it reads the evidence. It is safe for concurrent use.
func (r *Replica) CheckCapacity() error {
	if err := r.ingress.capacityError.Load(); err != nil {
		return *err
	}
	return errCatchingUp
}

var errCatchingUp = fmt.Errorf("%w: it is catching up", ErrUnavailable)

func (in *ingress) updateCapacity() {
	in.unstored = slices.DeleteFunc(in.unstored, func(entered *admission) bool { return entered.isClosed || entered.isStored })
	err := in.checkCapacity()
	in.capacityError.Store(&err)
}

// checkReadiness returns an error unless the replica is up to date with a chain that makes progress.
func (in *ingress) checkReadiness() error {
	if in.isDraining {
		return errDraining
	}
	if err := in.checkWatermark(); err != nil {
		return err
	}
	if in.GetView() == nil || !in.isParticipating() || in.ledgerTimeMs.Load() == 0 {
		return errCatchingUp
	}
	if stall := in.getElapsed() - in.chain.finalizedAt; stall > 2*in.getOrderingTimeout() {
		return fmt.Errorf("%w: no block was finalized for %v", ErrUnavailable, stall)
	}
	return nil
}

func (in *ingress) checkCapacity() error {
	if in.ledger.IsEpochEnding() {
		return errEpochEnding
	}
	if err := in.checkReadiness(); err != nil {
		return err
	}
	if err := in.archiver.checkWindow(); err != nil {
		return err
	}
	if heldBytes, _ := in.evidence.GetBacklog(); heldBytes > maxHeldEvidenceBytes {
		return fmt.Errorf("%w: %d bytes of evidence await a decision", ErrOverloaded, heldBytes)
	}
	if backlog := in.voter.backlog; backlog.isStalled() {
		return fmt.Errorf("%w: %d bytes of judged evidence await the votes of other validators", ErrOverloaded, backlog.judgedBytes)
	}
	var unstoredBytes uint64
	for _, entered := range in.unstored {
		unstoredBytes += entered.attempt.GetEncoding().GetPackedSize()
	}
	if len(in.unstored) >= maxUnstoredAttempts || unstoredBytes >= maxUnstoredBytes {
		return fmt.Errorf("%w: %d bundles of %d bytes await storage", ErrOverloaded, len(in.unstored), unstoredBytes)
	}
	if len(in.unstored) >= minUnstoredAttempts {
		if delay := in.getElapsed() - in.unstored[minUnstoredAttempts-1].startedAt; delay > in.getLeaderTimeout() {
			return fmt.Errorf("%w: evidence has awaited storage for %v", ErrOverloaded, delay)
		}
	}
	return nil
}
