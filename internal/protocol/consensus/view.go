package consensus

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// view identifies a proposal slot. Rounds count from 1 in each term; the epoch's origin has the zero view.
type view struct {
	term  uint64
	round uint64
}

// getView converts a pb.BlockHeader or a pb.ConsensusView. Nil gives the zero view.
func getView(source interface {
	GetTerm() uint64
	GetRound() uint64
},
) view {
	return view{term: source.GetTerm(), round: source.GetRound()}
}

func (v view) isAfter(other view) bool {
	return v.term > other.term || v.term == other.term && v.round > other.round
}

// getSuccessor returns the view of a block in term whose parent has view v.
func (v view) getSuccessor(term uint64) view {
	if term == v.term {
		return view{term: term, round: v.round + 1}
	}
	return view{term: term, round: 1}
}

func (v view) encode() *pb.ConsensusView { return &pb.ConsensusView{Term: v.term, Round: v.round} }

func maxView(a, b view) view {
	if a.isAfter(b) {
		return a
	}
	return b
}
