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
	return b.fitsWithin(b.capacity, account, size)
}

func (b *budget) fitsWithin(capacity uint64, account int, size uint64) bool {
	freeBytes := capacity - min(b.usedBytes, capacity)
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

// memory holds the budgets. Each validator is the account of what it pushes; Service.fetchAccount is the last.
type memory struct {
	held, unordered budget
	memoryBytes     uint64
	// bundleCapacity is the part of held.capacity for which the heap has room.
	bundleCapacity uint64
	// freeHeapBytes is the argument of the latest call of followHeap.
	freeHeapBytes int64
	// fetchReserveBytes is available to fetches of ordered attempts whatever the other accounts hold, so pushes cannot block a largest bundle.
	fetchReserveBytes uint64
}

// newMemory gives all bundles three quarters of memoryBytes, so one account gets half. A reserve above an eighth of memoryBytes lowers that share.
func newMemory(memoryBytes, maxBundleBytes uint64, accountCount int) memory {
	reserveBytes := bundlesPerPush * maxBundleBytes
	heldCapacity := min(memoryBytes/4*3, memoryBytes/8*7-min(reserveBytes, memoryBytes/8*3))
	return memory{
		held:        newBudget(heldCapacity, accountCount),
		unordered:   newBudget(min(max(unorderedCapacity, unorderedBundleCount*maxBundleBytes), heldCapacity), accountCount),
		memoryBytes: memoryBytes, bundleCapacity: heldCapacity, fetchReserveBytes: reserveBytes,
	}
}

// followHeap lets bundles take the live heap a sixteenth of memoryBytes beyond the size at which admission should stop. Admission ignores a
// validator that commits do not need. freeHeapBytes changes only with a garbage collection, so an equal value does not cover later bundles.
func (m *memory) followHeap(freeHeapBytes int64) {
	if freeHeapBytes != m.freeHeapBytes {
		capacity := max(int64(m.held.usedBytes+m.memoryBytes/16)+freeHeapBytes, int64(m.memoryBytes/4))
		m.freeHeapBytes, m.bundleCapacity = freeHeapBytes, min(uint64(capacity), m.held.capacity)
	}
}

func (m *memory) hasCapacity(r reservation) bool {
	if r.isOrdered && r.account == len(m.held.accountBytes)-1 && m.held.accountBytes[r.account]+r.size <= m.fetchReserveBytes {
		return true
	}
	return m.held.fitsWithin(m.bundleCapacity, r.account, r.size) && (r.isOrdered || m.unordered.hasCapacity(r.account, r.size))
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
