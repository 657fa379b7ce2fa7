package ingress

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxUnstoredBytes bounds the packed bundles that this validator's links have yet to carry.
const maxUnstoredBytes = 64 << 20

// CheckCapacity returns the error that Submit is likely to give any client. It is safe for concurrent use.
func (in *Ingress) CheckCapacity() error {
	if err := in.capacityError.Load(); err != nil {
		return *err
	}
	return ErrCatchingUp
}

// CheckSubmission is CheckCapacity for one client, so that the caller can refuse a request before it reads the evidence.
func (in *Ingress) CheckSubmission(client string, bundleBytes int64, timeout time.Duration) error {
	if err := in.CheckCapacity(); err != nil {
		return err
	}
	if err := in.config.BlockSpace.CheckClient(client); err != nil {
		return err
	}
	return in.monitor.controller.CheckSubmission(client, bundleBytes, timeout)
}

// WaitingDomains is an immutable record of the domains that admit no proposal at present.
type WaitingDomains struct {
	log    *genesis.Log
	causes map[string]error
}

// GetWaitingDomains takes no input of a client, so that no client determines its cost for the loop.
func (in *Ingress) GetWaitingDomains() WaitingDomains {
	return WaitingDomains{in.config.Speculative.GetGovernance().Log, in.config.Speculative.ListWaitingDomains()}
}

// CheckProposal returns an error for which IsDomainWaiting holds, or nil. It can evaluate the policies, so it must not run on the loop.
func (w WaitingDomains) CheckProposal(proposal *pb.Proposal) error {
	if len(w.causes) == 0 {
		return nil
	}
	name := ""
	if change, err := genesis.ValidateProposal(proposal); err != nil {
		return nil //nolint:nilerr // Submit reports a malformed proposal.
	} else if domain := w.log.MatchDomain(change); domain != nil {
		name = domain.Name
	}
	if cause := w.causes[name]; cause != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, cause)
	}
	return nil
}

// IsDomainWaiting reports whether err concerns the proposal's domain at every validator, and not this validator.
func IsDomainWaiting(err error) bool {
	return errors.Is(err, ledger.ErrLineageUnavailable) || errors.Is(err, ledger.ErrUnresponsive)
}

// AcquirePermit is load.Controller.AcquirePermit, and precedes Prepare. It is safe for concurrent use.
func (in *Ingress) AcquirePermit(client string, bundleBytes int64, timeout time.Duration, onStart func(error)) (*load.Permit, error) {
	if err := in.CheckCapacity(); err != nil { // Otherwise Prepare would take CPU time for a submission that Submit refuses.
		return nil, err
	}
	return in.monitor.controller.AcquirePermit(client, bundleBytes, timeout, onStart)
}

// reserveCapacity charges an admission to the client that signed it.
func (in *Ingress) reserveCapacity(admitted *admission) error {
	client := getClient(admitted.attempt)
	err := cmp.Or(in.checkCapacity(), in.config.BlockSpace.CheckClient(client),
		in.monitor.pending.diskBacklog.CheckProposal(string(admitted.attempt.GetPolicyDigest()), client, in.config.Store.GetWindowUsage().LimitBytes))
	switch {
	case err != nil:
	case admitted.Permit == nil:
		admitted.Permit, err = in.monitor.controller.AcquirePreparedPermit(client)
	case admitted.Permit.Client != client:
		err = admitted.Permit.ChangeClient(client)
	}
	return err
}

// UpdateCapacity recomputes the result of CheckCapacity.
func (in *Ingress) UpdateCapacity() {
	in.unstored = slices.DeleteFunc(in.unstored, func(admitted *admission) bool { return admitted.isClosed || admitted.isStored })
	in.unstoredBytes = 0
	for _, admitted := range in.unstored {
		in.unstoredBytes += admitted.attempt.GetEncoding().GetPackedSize()
	}
	err := in.checkCapacity()
	in.capacityError.Store(&err)
}

func (in *Ingress) checkCapacity() error {
	if in.config.Speculative.IsDraining() {
		return errEpochEnding
	}
	if err := in.config.CheckReadiness(); err != nil {
		return err
	}
	if err := in.checkWindow(); err != nil {
		return err
	}
	if !in.config.Evidence.HasMemoryForPush() {
		return &load.OverloadError{RetryAfter: time.Second / 4, Cause: "undecided bundles fill their share of memory_bytes"}
	}
	if in.unstoredBytes >= maxUnstoredBytes {
		return &load.OverloadError{RetryAfter: time.Second / 4, Cause: fmt.Sprintf("%d bundles of %d bytes await storage", len(in.unstored), in.unstoredBytes)}
	}
	return nil
}

func (in *Ingress) checkWindow() error {
	if usage := in.config.Store.GetWindowUsage(); usage.IsFull {
		return fmt.Errorf("%w: its hot window of %d bytes is full of data that is not archived yet, is within the idempotency window, "+
			"belongs to undecided proposals, or was written since the last snapshot",
			ErrUnavailable, usage.LimitBytes)
	} else if usage.IsDiskNearlyFull {
		return fmt.Errorf("%w: the disk of its data_directory is nearly full", ErrUnavailable)
	}
	return nil
}
