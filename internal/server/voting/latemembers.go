package voting

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// A validator is late if it has not stored an attempt both maxStorageLag and maxStorageLagBlocks after a quorum has.
	maxStorageLag       = 250 * time.Millisecond
	maxStorageLagBlocks = 4
	// It stays late until its samples have been timely for lateRecoveryTime.
	lateRecoveryTime = 500 * time.Millisecond
	// A skipped validator recovers, but is likely to be late again within relapseTime after it is asked again.
	relapseTime = 3 * time.Second
	// maxWatchedAttempts bounds the attempts that await their sample.
	maxWatchedAttempts = 64
)

// lateMonitor finds the validators whose backlog delays their judge calls noticeably even beside slow judges.
// A validator acknowledges its shard after it has unpacked the bundle, so that shows when its call starts.
//
// Invariants:
//
//  1. It samples only this ingress's attempts, so no other ingress can make a validator late by withholding a push.
//  2. If more than one validator in maxLaggingDivisor is late, the cause is load or distance, and none counts.
type lateMonitor struct {
	// watched is in the order of the blocks.
	watched []watchedAttempt
	// recoversAt is, by validator, the time of the first timely sample that ends its lateness.
	recoversAt [validatorset.MaxValidators]time.Duration
	// unreliable holds the late validators, and those that have recovered within relapseTime.
	late, unreliable validatorset.Set
}

type watchedAttempt struct {
	id signing.Digest
	// The lag counts from startedAt, which follows the clock until the attempt is available.
	startedAt time.Duration
	// blockCount is the number of finalized blocks since startedAt.
	blockCount int
}

// storageFinder returns the validators that have stored a pending attempt.
type storageFinder func(attemptID signing.Digest) (storedBy validatorset.Set, isPending, isAvailable bool)

// watchAttempt takes one own attempt of a proposed block.
func (m *lateMonitor) watchAttempt(attemptID signing.Digest, now time.Duration) {
	if len(m.watched) < maxWatchedAttempts {
		m.watched = append(m.watched, watchedAttempt{id: attemptID, startedAt: now})
	}
}

// observeBlock is called for each finalized block. An attempt that is decided before its sample is due shows nothing.
func (m *lateMonitor) observeBlock(now time.Duration, validatorCount int, findStorage storageFinder) {
	for index := range m.watched {
		watched := &m.watched[index]
		storedBy, isPending, isAvailable := findStorage(watched.id)
		switch watched.blockCount++; {
		case isPending && !isAvailable:
			watched.startedAt, watched.blockCount = now, 0
		case isAvailable && watched.isDue(now):
			m.recordSample(now, validatorCount, storedBy)
		}
	}
	m.watched = slices.DeleteFunc(m.watched, func(watched watchedAttempt) bool { return watched.isDue(now) })
}

func (a watchedAttempt) isDue(now time.Duration) bool {
	return now-a.startedAt >= maxStorageLag && a.blockCount >= maxStorageLagBlocks
}

func (m *lateMonitor) recordSample(now time.Duration, validatorCount int, storedBy validatorset.Set) {
	m.late, m.unreliable = validatorset.Set{}, validatorset.Set{}
	for validator := range validatorCount {
		if !storedBy.Contains(validator) {
			m.recoversAt[validator] = now + lateRecoveryTime
		}
		if now < m.recoversAt[validator] {
			m.late.Add(validator)
		}
		if m.recoversAt[validator] != 0 && now < m.recoversAt[validator]+relapseTime {
			m.unreliable.Add(validator)
		}
	}
	if m.late.Count()*maxLaggingDivisor > validatorCount {
		m.late = validatorset.Set{}
	}
	if m.unreliable.Count()*maxLaggingDivisor > validatorCount {
		m.unreliable = m.late
	}
}
