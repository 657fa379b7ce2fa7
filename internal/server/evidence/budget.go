package evidence

// budget shares a capacity in bytes among accounts by dynamic thresholds: an account may use up to twice the free bytes.
// One account alone gets two thirds of the capacity, and k accounts at their limit leave 1/(2k+1) of it free for the others.
// Nothing is ever evicted.
type budget struct {
	capacity     uint64
	usedBytes    uint64
	accountBytes []uint64
}

func newBudget(capacity uint64, accountCount int) budget {
	return budget{capacity: capacity, accountBytes: make([]uint64, accountCount)}
}

func (b *budget) hasCapacity(account int, size uint64) bool {
	freeBytes := b.capacity - min(b.usedBytes, b.capacity)
	return size <= freeBytes && b.accountBytes[account] <= 2*(freeBytes-size)
}

// chargeBytes does not check the capacity, because some callers account for memory that is already in use.
func (b *budget) chargeBytes(account int, size uint64) {
	b.usedBytes += size
	b.accountBytes[account] += size
}

func (b *budget) refundBytes(account int, size uint64) {
	b.usedBytes -= size
	b.accountBytes[account] -= size
}

// reservation is the memory of one record or job.
type reservation struct {
	account int
	size    uint64
	// isOrdered exempts the reservation from the budget for attempts that are not in the ledger.
	isOrdered bool
}

// memory holds the budgets. Each validator is the account of what it pushes; Service.fetchAccount is one more.
type memory struct {
	held, unordered budget
}

// newMemory gives all bundles three quarters of memoryBytes, so one account gets half. That share grows
// if faultyCount accounts at their limit would otherwise leave no room for a largest bundle.
func newMemory(memoryBytes, maxBundleBytes uint64, faultyCount, accountCount int) memory {
	heldCapacity := max(memoryBytes/4*3, min(bundlesPerPush*uint64(2*faultyCount+1), unorderedBundleCount)*maxBundleBytes)
	return memory{
		held:      newBudget(heldCapacity, accountCount),
		unordered: newBudget(min(max(unorderedCapacity, unorderedBundleCount*maxBundleBytes), heldCapacity), accountCount),
	}
}

func (m *memory) hasCapacity(r reservation) bool {
	return m.held.hasCapacity(r.account, r.size) && (r.isOrdered || m.unordered.hasCapacity(r.account, r.size))
}

func (m *memory) chargeReservation(r reservation) {
	m.held.chargeBytes(r.account, r.size)
	if !r.isOrdered {
		m.unordered.chargeBytes(r.account, r.size)
	}
}

func (m *memory) refundReservation(r reservation) {
	m.held.refundBytes(r.account, r.size)
	if !r.isOrdered {
		m.unordered.refundBytes(r.account, r.size)
	}
}

// replaceReservation refunds *current, and charges and stores next.
func (m *memory) replaceReservation(current *reservation, next reservation) {
	m.refundReservation(*current)
	m.chargeReservation(next)
	*current = next
}
