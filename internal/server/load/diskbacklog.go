package load

import (
	"fmt"
)

// backlogEighths of the hot window may hold undecided data. The rest leaves room to copy that data forward, and for the blocks with its votes.
const backlogEighths = 3

// domainShareFactor is the multiple of the unused part of the limit that one domain may hold. A lone domain gets nine tenths.
const domainShareFactor = 9

// DiskBacklog bounds the part of the hot window that undecided proposals take, which no eviction can free. The zero value is ready.
type DiskBacklog struct {
	totalBytes    int64
	bytesByDomain map[string]int64
	bytesByClient map[domainClient]int64
}

type domainClient struct{ domain, client string }

// AddBytes counts a proposal of client in domain, or its end if diskBytes is negative.
func (b *DiskBacklog) AddBytes(domain, client string, diskBytes int64) {
	if b.bytesByDomain == nil {
		b.bytesByDomain, b.bytesByClient = map[string]int64{}, map[domainClient]int64{}
	}
	b.totalBytes += diskBytes
	addByteCount(b.bytesByDomain, domain, diskBytes)
	addByteCount(b.bytesByClient, domainClient{domain, client}, diskBytes)
}

func addByteCount[K comparable](byteCounts map[K]int64, key K, change int64) {
	if byteCounts[key] += change; byteCounts[key] == 0 {
		delete(byteCounts, key)
	}
}

// CheckProposal returns an OverloadError if client has, in domain, ownShareFactor times the unused part of the limit.
// The same holds if domain has domainShareFactor times that part. Each thus leaves room for the others.
// A client without a backlog in domain is admitted up to the limit, and a domain without a backlog always.
func (b *DiskBacklog) CheckProposal(domain, client string, hotWindowBytes uint64) error {
	limitBytes, domainBytes, clientBytes := int64(hotWindowBytes/8*backlogEighths), b.bytesByDomain[domain], b.bytesByClient[domainClient{domain, client}]
	unusedBytes := limitBytes - b.totalBytes
	if domainBytes == 0 || clientBytes == 0 && unusedBytes > 0 || clientBytes/ownShareFactor < unusedBytes && domainBytes/domainShareFactor < unusedBytes {
		return nil
	}
	return &OverloadError{RetryAfter: maxRetryDelay, Cause: fmt.Sprintf(
		"hot_window_bytes leaves %d bytes to undecided proposals; they have %d, this domain has %d, and %d of those are of client %q",
		limitBytes, b.totalBytes, domainBytes, clientBytes, client)}
}
