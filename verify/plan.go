package verify

import (
	"errors"
	"fmt"

	"github.com/tidwall/gjson"
)

// ErrPartialPlan means that decisions lack some changes of a Terraform plan, which is authorized only as a whole.
var ErrPartialPlan = errors.New("a plan passes only with all of its changes")

// CheckWholePlans returns nil only if decisions have either all or none of the changes of each Terraform plan.
func CheckWholePlans(decisions ...*Decision) error {
	type planKey struct {
		id          string
		changeCount int64
	}
	changesByPlan := map[planKey]map[[3]string]bool{}
	for _, decision := range decisions {
		change := decision.GetProposal().GetChange()
		description := gjson.Get(change.GetContent(), "terraform")
		plan := planKey{description.Get("plan").String(), description.Get("plan_changes").Int()}
		if plan.changeCount == 0 {
			continue
		}
		if changesByPlan[plan] == nil {
			changesByPlan[plan] = map[[3]string]bool{}
		}
		changesByPlan[plan][[3]string{change.GetAction(), change.GetResource(), change.GetContent()}] = true
	}
	for plan, changes := range changesByPlan {
		if int64(len(changes)) != plan.changeCount {
			return fmt.Errorf("%w: plan %.40q has %d, and the decisions cover %d", ErrPartialPlan, plan.id, plan.changeCount, len(changes))
		}
	}
	return nil
}
