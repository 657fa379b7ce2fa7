package health

import (
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Upgrade is the progress of a rolling upgrade, by the ledger of the reference validator.
type Upgrade struct {
	// Version is the next protocol version.
	Version uint32 `json:"version"`
	// Upgraded have reported it and are responsive. Missing are the other validators.
	Upgraded []string `json:"upgraded"`
	Missing  []string `json:"missing"`
}

// GetUpgraded returns the validators that count toward a finalization.
func (c *Cluster) GetUpgraded() (upgraded validatorset.Set) {
	for index, validator := range c.Log.Validators {
		if slices.Contains(c.Reference.GetUpgradedValidators(), validator.GetName()) {
			upgraded.Add(index)
		}
	}
	return upgraded
}

// summarizeUpgrade returns nil unless a validator reports a later protocol version than that of the epoch.
func (c *Cluster) summarizeUpgrade() *Upgrade {
	upgraded := c.GetUpgraded()
	if upgraded.IsEmpty() {
		return nil
	}
	upgrade := &Upgrade{Version: max(c.Reference.GetProtocolVersion(), signing.BaseVersion) + 1, Missing: []string{}}
	for index, validator := range c.Log.Validators {
		if upgraded.Contains(index) {
			upgrade.Upgraded = append(upgrade.Upgraded, validator.GetName())
		} else {
			upgrade.Missing = append(upgrade.Missing, validator.GetName())
		}
	}
	return upgrade
}
