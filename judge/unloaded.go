package judge

import (
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// LoadAndCheckJudgment is CheckJudgment for a case whose evidence may be compressed. It unpacks that unless the
// judgment is an endorsement whose citations have all passed before.
func LoadAndCheckJudgment(c *justification.Case, judgment Judgment) (Judgment, error) {
	known := judgment
	if known.DelegatesCitations {
		known.Vote = &pb.Vote{Verdict: judgment.Vote.GetVerdict(), Citations: c.GetRetainedSupport()}
	}
	if known.DelegatesCitations, known.CheckErr = false, nil; c.IsKnownEndorsement(known.Vote) {
		return known, nil
	}
	loaded, err := c.LoadCase()
	if err != nil {
		return Judgment{}, err
	}
	return CheckJudgment(loaded, judgment), nil
}
