package ingress

import (
	"fmt"
	"slices"
)

// Admission control watches how long this validator's own attempts take to become available. That delay
// includes every queue of a quorum (network, CPU, disk, ordering) and no judge time, and no faulty
// Ingress can raise it merely by withholding its own evidence.
const (
	// minUnstoredAttempts are admitted whatever the delay, so that one lost push does not stop admission.
	minUnstoredAttempts = 4
	maxUnstoredAttempts = 1024
	maxUnstoredBytes    = 48 << 20
	// maxHeldEvidenceBytes bounds the memory of bundles that wait for slow judges.
	maxHeldEvidenceBytes = 1 << 30
	// maxJudgedBytes bounds the memory of bundles that wait only for other validators, as after the loss of a lineage.
	maxJudgedBytes = 192 << 20
)

// isBacklogStalled is false while the validator's own judge accounts for most of the backlog: all judges are then slow,
// and refusing proposals would only lower the throughput.
func isBacklogStalled(judgedBytes, unjudgedBytes uint64) bool {
	return judgedBytes > max(maxJudgedBytes, unjudgedBytes)
}

// CheckCapacity returns the error that Submit is likely to give, so that the caller can refuse a request
// before it reads the evidence. It is safe for concurrent use.
func (in *Ingress) CheckCapacity() error {
	if err := in.capacityError.Load(); err != nil {
		return *err
	}
	return ErrCatchingUp
}

// UpdateCapacity recomputes the result of CheckCapacity.
func (in *Ingress) UpdateCapacity() {
	in.unstored = slices.DeleteFunc(in.unstored, func(entered *admission) bool { return entered.isClosed || entered.isStored })
	err := in.checkCapacity()
	in.capacityError.Store(&err)
}

func (in *Ingress) checkCapacity() error {
	if in.config.Speculative.IsEpochEnding() {
		return errEpochEnding
	}
	if err := in.config.CheckReadiness(); err != nil {
		return err
	}
	if err := in.checkWindow(); err != nil {
		return err
	}
	if heldBytes, _ := in.config.Evidence.GetBacklog(); heldBytes > maxHeldEvidenceBytes {
		return fmt.Errorf("%w: %d bytes of evidence await a decision", ErrOverloaded, heldBytes)
	}
	if judgedBytes, unjudgedBytes := in.config.Voter.GetBacklog(); isBacklogStalled(judgedBytes, unjudgedBytes) {
		return fmt.Errorf("%w: %d bytes of judged evidence await the votes of other validators", ErrOverloaded, judgedBytes)
	}
	var unstoredBytes uint64
	for _, entered := range in.unstored {
		unstoredBytes += entered.attempt.GetEncoding().GetPackedSize()
	}
	if len(in.unstored) >= maxUnstoredAttempts || unstoredBytes >= maxUnstoredBytes {
		return fmt.Errorf("%w: %d bundles of %d bytes await storage", ErrOverloaded, len(in.unstored), unstoredBytes)
	}
	if len(in.unstored) >= minUnstoredAttempts {
		if delay := in.config.GetElapsed() - in.unstored[minUnstoredAttempts-1].startedAt; delay > in.config.GetLeaderTimeout() {
			return fmt.Errorf("%w: evidence has awaited storage for %v", ErrOverloaded, delay)
		}
	}
	return nil
}

func (in *Ingress) checkWindow() error {
	if usage := in.config.Store.GetWindowUsage(); usage.IsFull {
		return fmt.Errorf("%w: its hot window of %d bytes is full of data that is not archived yet, or is within the idempotency window",
			ErrUnavailable, usage.LimitBytes)
	}
	return nil
}
