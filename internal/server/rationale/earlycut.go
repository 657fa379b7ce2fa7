package rationale

// ExpectBlock takes the height of the next block before that is decoded, so that a batch can be cut ahead of its vote.
func (a *Author) ExpectBlock(height uint64) { a.proposedHeight = height }
