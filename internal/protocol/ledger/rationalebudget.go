package ledger

import (
	"errors"
	"fmt"
)

// Nobody can tell a liar's bytes from a verbose judge's, so the ledger limits what each author makes the others store.
const (
	// RationaleBytesPerVote is granted to each validator for each available proposal that takes votes, whatever its
	// panel.
	RationaleBytesPerVote = 2 << 10
	// MinRationaleBatchCostBytes also bounds the number of batches.
	MinRationaleBatchCostBytes = 1 << 10
	// MaxPendingRationaleBatches of one author can await their acknowledgements.
	MaxPendingRationaleBatches = 128
	// MaxUnsealedRationaleBatches of one author can be pending or durable while segments await their seals.
	MaxUnsealedRationaleBatches = 8192

	rationaleBytesPerMs    = 16
	maxRationaleUsageBytes = 16 << 20
	// convertedBytesPerEntry is granted in each epoch for each entry of OldHistory.
	convertedBytesPerEntry = 2 << 10
)

var (
	// ErrRationaleLimit means that the author has too many pending or unsealed batches, or has used its budget.
	ErrRationaleLimit = errors.New("the author has reached a limit of rationales")
	// ErrStaleRationales means that a ballot of the author with this or a higher sequence has announced a batch.
	ErrStaleRationales = errors.New("the ballot is older than the author's latest batch of rationales")
)

// rationaleAccount is the state of one author in the current epoch.
type rationaleAccount struct {
	// sequence is that of the latest ballot that announced a batch. Any leader can order an old ballot again.
	sequence uint64
	// usageBytes is negative while the author holds grants for votes that it has not cast yet.
	usageBytes, convertedBytes int64
	pendingCount               int
}

// RationaleAllowance is what the ledger would still admit from one author.
type RationaleAllowance struct {
	BatchCount int
	// ConvertedBytes is available to batches with converted heights, in addition to Bytes.
	Bytes, ConvertedBytes int64
}

// GetRationaleAllowance does not know the author's ballots in flight.
func (l *Ledger) GetRationaleAllowance(author int) RationaleAllowance {
	account := &l.validators[author].rationales
	unsealedCount := l.CountUnsealedRationaleBundles(l.log.Validators[author].GetName())
	maxPendingCount := min(MaxPendingRationaleBatches, MaxUnsealedRationaleBatches-unsealedCount)
	return RationaleAllowance{
		BatchCount:     maxPendingCount - account.pendingCount,
		Bytes:          maxRationaleUsageBytes - account.usageBytes,
		ConvertedBytes: int64(l.GetOldHistory().LogSize)*convertedBytesPerEntry - account.convertedBytes,
	}
}

// chargeRationales accounts for a batch of a validly signed ballot, unless it returns an error.
func (l *Ledger) chargeRationales(announced *BatchRationale, sequence uint64) error {
	account, allowance := &l.validators[announced.Author].rationales, l.GetRationaleAllowance(announced.Author)
	if sequence <= account.sequence {
		return ErrStaleRationales
	}
	account.sequence = sequence
	switch costBytes := int64(max(announced.PackedSize, MinRationaleBatchCostBytes)); {
	case allowance.BatchCount <= 0:
		return fmt.Errorf("%w: %d batches are pending and %d unsealed", ErrRationaleLimit, account.pendingCount,
			l.CountUnsealedRationaleBundles(l.log.Validators[announced.Author].GetName()))
	case announced.Converted.End > announced.Converted.First && costBytes <= allowance.ConvertedBytes:
		account.convertedBytes += costBytes
	case costBytes <= allowance.Bytes:
		account.usageBytes += costBytes
	default:
		return fmt.Errorf("%w: the batch costs %d bytes, and %d remain", ErrRationaleLimit, costBytes, allowance.Bytes)
	}
	account.pendingCount++
	return nil
}

// grantRationaleBytes takes the number of proposals that the block has opened for votes.
func (l *Ledger) grantRationaleBytes(proposalCount int) {
	for index := range l.validators {
		l.validators[index].rationales.usageBytes -= RationaleBytesPerVote * int64(proposalCount)
	}
}

// refillRationaleBudgets follows a step of the steady clock. Grants last only as long as proposals are pending.
func (l *Ledger) refillRationaleBudgets(stepMs int64) {
	minUsageBytes := -RationaleBytesPerVote * int64(len(l.pending))
	for index := range l.validators {
		account := &l.validators[index].rationales
		refilledBytes := min(stepMs*rationaleBytesPerMs, max(account.usageBytes, 0))
		account.usageBytes = max(account.usageBytes-refilledBytes, minUsageBytes)
	}
}
