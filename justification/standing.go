package justification

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// StandingMember is the member of a record that an attestor derived from a standing approval. It has that approval's approved_at and expires_at.
	StandingMember = "standing"
	// StandingDependency is in depends_on of an item with such a record. It tells the ledger that the attestor would also sign a rewording of the change.
	StandingDependency = "#standing"
	// MaxStandingPeriod limits the time from a standing approval to its expiry.
	MaxStandingPeriod = 720 * time.Hour
)

// checkStandingApproval returns nil for a record without StandingMember.
func (c *Case) checkStandingApproval(attestation *pb.Attestation, record gjson.Result) error {
	standing := record.Get(StandingMember)
	if !standing.Exists() {
		return nil
	}
	switch approvedAt, expiresAt := standing.Get("approved_at").Time(), standing.Get("expires_at").Time(); {
	case approvedAt.IsZero() || expiresAt.IsZero() || approvedAt.UnixMilli() > attestation.GetIssuedAtMs() || expiresAt.Sub(approvedAt) > MaxStandingPeriod:
		return fmt.Errorf("its standing approval needs an approved_at that precedes the attestation, and an expires_at at most %.0f hours later", MaxStandingPeriod.Hours())
	case expiresAt.Add(-GetGrantDuration(c.Change)).UnixMilli() < c.ExpiresAtMs:
		return fmt.Errorf("its standing approval expires at %s, before the proposal's expiry plus any duration_hours of the change", standing.Get("expires_at").Str)
	case NormalizeName(record.Get("requester").Str) == "":
		return errors.New("its standing approval names no requester")
	case !slices.Contains(attestation.GetDependsOn(), StandingDependency):
		return fmt.Errorf("its attestation lacks %q in depends_on", StandingDependency)
	}
	return nil
}

// GetGrantDuration returns the content's duration_hours, or 0. A grant must end before its standing approval does, which limits its renewals.
func GetGrantDuration(change *Change) time.Duration {
	hours := min(max(gjson.Get(change.GetContent(), "duration_hours").Num, 0), 2*MaxStandingPeriod.Hours()) // The limit prevents an overflow.
	return time.Duration(hours * float64(time.Hour))
}

// hasStandingApproval reports whether a record in an item's content has StandingMember.
func hasStandingApproval(content []byte) (isFound bool) {
	gjson.ForEachLine(string(TrimByteOrderMark(content)), func(document gjson.Result) bool {
		isFound = slices.ContainsFunc(document.Array(), func(record gjson.Result) bool { return record.Get(StandingMember).Exists() })
		return !isFound
	})
	return isFound
}
