package load

import (
	"fmt"
)

// backlogEighths of the hot window may hold undecided data. The rest leaves room to copy that data forward, and for the blocks with its votes.
const backlogEighths = 3

// DiskBacklog bounds the part of the hot window that undecided proposals take, which no eviction can free. The zero value is ready.
type DiskBacklog struct {
	totalBytes    int64
	bytesByDomain map[string]int64
}

// AddBytes counts a proposal of domain, or its end if diskBytes is negative.
func (b *DiskBacklog) AddBytes(domain string, diskBytes int64) {
	if b.bytesByDomain == nil {
		b.bytesByDomain = map[string]int64{}
	}
	b.totalBytes += diskBytes
	if b.bytesByDomain[domain] += diskBytes; b.bytesByDomain[domain] == 0 {
		delete(b.bytesByDomain, domain)
	}
}

// CheckDomain returns an OverloadError if domain has ownShareFactor times the unused part of the limit, so that one whose judges wait leaves room for the others.
// A domain without a backlog is always admitted.
func (b *DiskBacklog) CheckDomain(domain string, hotWindowBytes uint64) error {
	limitBytes, domainBytes := int64(hotWindowBytes/8*backlogEighths), b.bytesByDomain[domain]
	if domainBytes == 0 || domainBytes/ownShareFactor < limitBytes-b.totalBytes {
		return nil
	}
	return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
		"hot_window_bytes leaves %d bytes to undecided proposals; they have %d, and %d are of this domain", limitBytes, b.totalBytes, domainBytes)}
}
