package load

import "fmt"

// checkUploadMemory refuses the body of a bundle whose copies would not fit beside those of the large bundles in
// progress.
func (c *Controller) checkUploadMemory(bundleBytes int64) error {
	heldBytes := c.total.permitBytes + c.total.pendingBytes
	maxBytes := max(
		(c.config.MemoryBytes-uploadMemoryFactor*bundleBytes)/2,
		2*c.config.MemoryBytes/unstoredMemoryDivisor,
	)
	if bundleBytes < MinLargeBundleBytes || heldBytes <= maxBytes {
		return nil
	}
	return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
		"large bundles of %d bytes are undecided; memory_bytes permits %d beside one of this size",
		heldBytes,
		maxBytes,
	)}
}

// checkPending applies the limits that only decisions lift, for which a permit would wait too long.
// It admits a client below its fair share of MaxPending, and halves that share once MaxPending is exceeded by half.
func (c *Controller) checkPending(client string, bundleBytes int64) error {
	own, total, maxPending := c.getAccount(client), &c.total, c.conditions.MaxPending
	// Other ingresses admit at the same time, and their submissions are counted only once they are stored.
	if total.pendingCount+minPreferredCount*total.countUnstored() >= maxPending {
		pendingCount := c.sumCapped(own, func(u *usage) int { return u.pendingCount })
		if total.pendingCount >= maxPending+maxPending/2 && pendingCount >= maxPending/2 ||
			pendingCount+minPreferredCount*c.sumCapped(own, (*usage).countUnstored) >= maxPending {
			return &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf(
				"the validators that commits need have capacity for %d undecided proposals; "+
					"there are %d, and %d are of client %q",
				maxPending,
				total.pendingCount+total.countUnstored(),
				own.pendingCount+own.countUnstored(),
				client,
			)}
		}
	}
	// The first submission of a client is left to the ledger, whose limit is higher if some are retries.
	clientCount, totalCount := own.ownPendingCount+own.countUnstored(), total.ownPendingCount+total.countUnstored()
	if c.conditions.MaxOwn > 0 &&
		clientCount > 0 &&
		clientCount >= ownShareFactor*(c.conditions.MaxOwn-totalCount) {
		return &OverloadError{RetryAfter: minRetryDelay, Cause: fmt.Sprintf(
			"max_pending_per_ingress is %d; there are %d undecided proposals, and %d are of client %q",
			c.conditions.MaxOwn,
			totalCount,
			clientCount,
			client,
		)}
	}
	if bundleBytes >= MinLargeBundleBytes && !c.hasPendingMemory(own) {
		return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
			"memory_bytes leaves %d bytes to large bundles that await votes; they have %d, and %d are the client's",
			c.config.MemoryBytes/pendingMemoryDivisor, total.pendingBytes, own.pendingBytes)}
	}
	return nil
}

// hasPendingMemory reports whether the client's large bundles that await votes take less memory than remains for such
// bundles.
func (c *Controller) hasPendingMemory(client *account) bool {
	return client.pendingBytes < c.config.MemoryBytes/pendingMemoryDivisor-c.total.pendingBytes
}

func (c *Controller) getMaxStartedBytes() int64 {
	return min(c.config.MemoryBytes/unstoredMemoryDivisor, maxUnstoredLargeBytes)
}

// getMaxClientBytes returns one client's share of getMaxStartedBytes. A larger bundle counts as that share, so two of
// them never start together.
func (c *Controller) getMaxClientBytes() int64 { return c.getMaxStartedBytes() * 3 / 4 }
