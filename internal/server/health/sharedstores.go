package health

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const sharedStoreStep = "give each validator its own [archive] directory or bucket; " +
	"if one is a copy, delete the object store-id in the copy"

// describeSharedStores has a text for each object store that several validators report. lossCount is the number of
// stores that may be lost while all validators hold their objects.
func (c *Cluster) describeSharedStores() (texts []string, lossCount int) {
	storeIDs := make(genesis.ObjectStoreIDs, len(c.Log.Validators))
	for _, endpoint := range c.Endpoints {
		if index, isMember := c.Log.FindValidatorByName(endpoint.Status.GetValidator()); isMember {
			storeIDs[index] = endpoint.Status.GetArchive().GetObjectStoreId()
		}
	}
	members := slices.Collect(validatorset.NewRange(len(storeIDs)).All())
	for _, group := range storeIDs.GroupByStore(members) {
		if len(group) > 1 {
			names := describeValidators(c.Log, validatorset.New(group...))
			texts = append(
				texts,
				fmt.Sprintf("%d validators share one object store, which counts once: %s", len(group), names),
			)
		}
	}
	return texts, storeIDs.CountTolerableLosses(genesis.NewShardLayout(len(members)), members)
}

func (c *Cluster) listSharedStoreWarnings() (warnings []string) {
	texts, _ := c.describeSharedStores()
	for _, text := range texts {
		warnings = append(warnings, text+"; "+sharedStoreStep)
	}
	return warnings
}

// listSharedStoreProblems has a problem if the sharing alone stops all eviction.
func (c *Cluster) listSharedStoreProblems() []string {
	texts, lossCount := c.describeSharedStores()
	if len(texts) == 0 || lossCount >= c.Log.ByzantineCount {
		return nil
	}
	const format = "validators share object stores, so the archive tolerates the loss of %d, and eviction needs %d; " +
		"admission stops once the hot windows are full; next step: %s"
	return []string{fmt.Sprintf(format, lossCount, c.Log.ByzantineCount, sharedStoreStep)}
}
