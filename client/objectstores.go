package client

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// checkObjectStores returns an error if the validators of current that continue in next share so many object stores
// that f losses could destroy a segment. It counts neither the validators in excluded nor those with unverified
// objects.
func (s Survey) checkObjectStores(current, next *genesis.Log, excluded validatorset.Set) error {
	var holders []int
	storeIDs := make(genesis.ObjectStoreIDs, len(s.Statuses))
	for index, status := range s.Statuses {
		storeIDs[index] = status.GetArchive().GetObjectStoreId()
		_, isContinuing := next.FindValidatorByName(current.Validators[index].GetName())
		if isContinuing && !excluded.Contains(index) && status.GetArchive().GetUnverifiedSegments() == 0 {
			holders = append(holders, index)
		}
	}
	groups := storeIDs.GroupByStore(holders)
	if len(groups) == len(holders) {
		return nil
	}
	largest := slices.MaxFunc(groups, func(a, b []int) int { return len(a) - len(b) })
	sharingNames := s.ListNames(validatorset.New(largest...))
	requiredCount := max(current.ByzantineCount, next.ByzantineCount)
	for _, size := range append(slices.Clone(current.Membership.GetEarlierSizes()), uint32(len(current.Validators))) {
		if lossCount := storeIDs.CountTolerableLosses(
			genesis.NewShardLayout(int(size)),
			holders,
		); lossCount < requiredCount {
			return fmt.Errorf(
				"the validators %q share an object store, so the archive tolerates the loss of %d stores, "+
					"expected at least %d; give each its own",
				sharingNames,
				lossCount,
				requiredCount,
			)
		}
	}
	return nil
}
