package terraform

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func (p *Plan) listMoves() (moves []resourceChange) {
	for _, r := range p.document.ResourceChanges {
		if r.PreviousAddress != "" {
			moves = append(moves, r)
		}
	}
	return moves
}

// checkMoves returns verify.ErrRestricted if record covers the previous address of a resource, but not its new one.
// A move writes nothing, but the next plan could change the resource under its new address.
func (w *Workspace) checkMoves(record *pb.RestrictionRecord) error {
	state := governance.State{Restrictions: []*pb.RestrictionRecord{record}}
	isCovered := func(address string) bool {
		return state.FindRestrictionFunc([]string{addressPrefix + shortenText(address)}, func(string) bool { return true }) != nil
	}
	for _, r := range w.moves {
		if isCovered(r.PreviousAddress) && !isCovered(r.Address) {
			return r.wrapError(fmt.Errorf("%w: entry %d restricts %s, which covers its previous address but not its new one",
				verify.ErrRestricted, record.GetEntryIndex(), verify.DescribeRestriction(record.GetRestriction())))
		}
	}
	return nil
}
