package consensus

// safetyFileState describes the safety file relative to the epoch in which the replica runs.
type safetyFileState int

const (
	// fileAbsent means that the replica may have signed anything, also in a later epoch.
	fileAbsent safetyFileState = iota
	// fileNew means that the validator's key has signed nothing.
	fileNew
	// filePresent means that the replica has restored each vote and lock of this epoch, and has signed nothing in a later one.
	filePresent
	// fileOfLaterEpoch means that this epoch has ended.
	fileOfLaterEpoch
)

func (s safetyFileState) hasAllVotes() bool { return s == fileNew || s == filePresent }

// recoveryFacts is the whole input of decideRecovery.
type recoveryFacts struct {
	validatorCount, quorumSize, faultTolerance, byzantineCount int

	isReadOnly bool
	file       safetyFileState
	// lacksBlocks means that the replica's chain ends before the certificate in its safety file.
	lacksBlocks bool
	// isBelowMinHeight and isMinHeightUnread refer to the arguments of SetMinHeight.
	isBelowMinHeight, isMinHeightUnread bool
	// hasAwaitedFounders means that the epoch is not the first, or that the wait for absent founders has timed out.
	hasAwaitedFounders bool

	// The counts are of peers, and exclude the replica itself. A witness has forgotten no vote.
	replyCount, witnessCount, recoveredCount int
}

// recoveryDecision is maySign, or the reason for which a replica signs nothing.
type recoveryDecision int

const (
	refuseReadOnly recoveryDecision = iota
	awaitEpoch
	awaitQuorum
	awaitBlocks
	awaitMinHeight
	awaitWitnesses
	awaitObjectStore
	awaitFounders
	maySign
)

// decideRecovery decides whether a replica that has started may sign. The first matching row applies.
//
//	Condition                                           Decision
//	The replica is read-only                            refuseReadOnly
//	Its file has a later epoch                          awaitEpoch
//	Fewer than a quorum have replied, with itself       awaitQuorum
//	It lacks the blocks of its file's certificate       awaitBlocks
//	The certificates are below its minimum height       awaitMinHeight
//	There are fewer witnesses than required             awaitWitnesses
//	More than t peers, so an honest one, may sign       maySign
//	Its minimum height is unread                        awaitObjectStore
//	Its file is new, and a founder may yet reply        awaitFounders
//	Otherwise                                           maySign
func decideRecovery(f recoveryFacts) recoveryDecision {
	switch {
	case f.isReadOnly:
		return refuseReadOnly
	case f.file == fileOfLaterEpoch:
		return awaitEpoch
	case f.replyCount+1 < f.quorumSize:
		return awaitQuorum
	case f.lacksBlocks:
		return awaitBlocks
	case f.isBelowMinHeight:
		return awaitMinHeight
	case f.countWitnesses() < f.countRequiredWitnesses():
		return awaitWitnesses
	case f.recoveredCount > f.faultTolerance:
		return maySign
	case f.isMinHeightUnread:
		return awaitObjectStore
	case f.file == fileNew && f.replyCount+1 < f.validatorCount && !f.hasAwaitedFounders:
		return awaitFounders // If the file is wrongly new, an absent founder or a later committee can deliver the log meanwhile.
	default:
		return maySign
	}
}

func (f recoveryFacts) countWitnesses() int {
	if f.file.hasAllVotes() {
		return f.witnessCount + 1
	}
	return f.witnessCount
}

// countRequiredWitnesses returns a number of validators that includes an honest signer of every certificate.
// A quorum tolerates t liars, which a later and larger committee may permit. But the last f replies may never arrive.
func (f recoveryFacts) countRequiredWitnesses() int {
	if f.replyCount+1+f.byzantineCount < f.validatorCount {
		return f.quorumSize
	}
	return min(f.quorumSize, computeBlockingCount(f.validatorCount, f.quorumSize, f.byzantineCount))
}

// computeBlockingCount returns the size of a set that shares an honest validator with every quorum.
func computeBlockingCount(validatorCount, quorumSize, byzantineCount int) int {
	return validatorCount - quorumSize + byzantineCount + 1
}
