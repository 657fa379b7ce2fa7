package ledger

import (
	"bytes"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These estimates are for one core of a VM. See journal/measurements/further-hard-cases.md.
const (
	claimTimePerIndex, claimTimePerFootprint = 200 * time.Nanosecond, 8 * time.Microsecond
	// A dependency takes about ten bytes of a footprint's shape.
	claimTimePerShapeByte = 60 * time.Nanosecond
	// A change writes the subtree of each ancestor of its resource.
	claimTimePerAncestor = time.Microsecond
)

// estimateClaimTime returns the value of Entry.ClaimTime. It decodes no footprint.
func (c *conflictState) estimateClaimTime(answer *pb.ClaimRecord) time.Duration {
	indexes := answer.GetClaim().GetEntryIndexes()
	if len(indexes) < 2 {
		return 0
	}
	total := time.Duration(len(indexes)) * claimTimePerIndex
	if answer.GetClaim().GetKind() != pb.ClaimKind_CLAIM_KIND_ACQUIRE { // A result validates no dependency.
		if answer.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
			total += time.Duration(len(indexes)) * claimTimePerFootprint
		}
		return total
	}
	for _, entryIndex := range indexes {
		chunk, offset := c.footprints.searchFootprint(entryIndex)
		if chunk == nil {
			continue
		}
		_, record := chunk.openRecord(offset)
		record.readSigned()
		shape, resource := chunk.readTarget(&record), chunk.readTarget(&record)
		total += claimTimePerFootprint + time.Duration(len(shape))*claimTimePerShapeByte
		total += time.Duration(bytes.Count(resource, []byte("/"))) * claimTimePerAncestor
	}
	return total
}
