package verify

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ErrPartialPlan means that decisions do not cover exactly one Terraform plan, which is authorized only as a whole.
var ErrPartialPlan = errors.New("a plan passes only with all of its changes")

// FindPlanID returns the member terraform.plan of the change's content, or "" if that is no string.
func FindPlanID(change *pb.Change) (planID string, isInPlan bool) {
	plan := gjson.Get(change.GetContent(), "terraform.plan")
	return plan.Str, plan.Exists()
}

// CheckWholePlan returns nil only if decisions concern planChanges, in that order. Without planChanges, none may belong to a plan.
func CheckWholePlan(planChanges []*pb.Change, decisions ...*Decision) error {
	if len(planChanges) == 0 {
		for _, decision := range decisions {
			if planID, isInPlan := FindPlanID(decision.GetProposal().GetChange()); isInPlan {
				return fmt.Errorf("%w: entry %d belongs to plan %.40q", ErrPartialPlan, decision.Index, planID)
			}
		}
	} else if !slices.EqualFunc(decisions, planChanges, func(decision *Decision, change *pb.Change) bool { return decision.CheckChange(change) == nil }) {
		return fmt.Errorf("%w: the %d decisions are not those on its %d changes", ErrPartialPlan, len(decisions), len(planChanges))
	}
	return nil
}
