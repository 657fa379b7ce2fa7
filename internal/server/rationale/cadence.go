package rationale

const (
	// validatorsPerIntervalBlock is the number of validators for which the interval of batches grows by one block.
	validatorsPerIntervalBlock = 32
	// finalityBlockCount is the distance from the block vote that carries an attempt to the first that may carry a verdict.
	finalityBlockCount = 3
)

// GetBatchInterval returns the number of blocks from one batch of a busy author to its next. All authors cut theirs
// with the votes on the blocks whose heights are multiples of it, because a decision waits for its slowest voter.
func GetBatchInterval(validatorCount int) uint64 {
	return uint64(max(validatorCount/validatorsPerIntervalBlock, 1))
}

// Cadence paces the batches of one validator, each of which costs a message to every other.
// The first batch of an interval is always due, so a light load never waits.
type Cadence struct {
	interval, offset uint64
	// proposedHeight is that of the latest proposed block plus offset. cutHeight is its value at the latest batch.
	proposedHeight, cutHeight uint64
	hasUnfinalizedContent     func() bool
}

func newCadence(config Config, offset uint64) *Cadence {
	interval := GetBatchInterval(config.Log.Committee.GetSize())
	return &Cadence{interval: interval, offset: offset, hasUnfinalizedContent: config.HasUnfinalizedContent}
}

// NewAttemptCadence returns the Cadence of an ingress. Its attempts are finalized just when the authors cut their
// batches, so a decision waits for only one interval.
func NewAttemptCadence(config Config) *Cadence { return newCadence(config, finalityBlockCount) }

// HandleProposed takes the height of each proposed block.
func (c *Cadence) HandleProposed(height uint64) { c.proposedHeight = height + c.offset }

// IsDue reports whether the next ballot may have a batch. Nothing waits unless another block follows at once.
func (c *Cadence) IsDue() bool {
	return c.proposedHeight%c.interval == 0 || c.proposedHeight/c.interval != c.cutHeight/c.interval ||
		!c.hasUnfinalizedContent()
}

// RecordCut must follow each batch.
func (c *Cadence) RecordCut() { c.cutHeight = c.proposedHeight }
