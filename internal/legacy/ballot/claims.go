package ballot

const (
	// MaxClaims is the number of claims that the ledger takes from one validator in a block.
	MaxClaims = 128
	// MaxClaimBytes is the size limit of one encoded claim, and of all that a validator puts in a ballot.
	// It holds genesis.MaxClaimIndexes indexes below 2^42.
	MaxClaimBytes = 64 << 10
)
