package devnet

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

// FormatValidators creates the safety files for data of releases 0.1 and 0.2, and blank ones if no node has any state of the log,
// as after an edit of genesis. The deployment must hold every validator of the log, so that no later committee can run elsewhere.
func (d *Deployment) FormatValidators() error {
	names, err := d.listNodeNames()
	if err != nil {
		return err
	}
	var emptyNodes []node.Config
	for _, name := range names {
		config, err := node.ReadConfig(d.getNodePath(name, nodeConfigFile))
		if err != nil {
			return err
		}
		if !config.LocateSafetyFile(vfs.Default, d.Log.ID, name).IsEmpty() {
			continue
		}
		if !storage.HasIdentity(vfs.Default, config.DataDirectory) {
			emptyNodes = append(emptyNodes, config)
		} else if err := node.FormatFromEarlyData(config); err != nil {
			return fmt.Errorf("format %s: %w", name, err)
		}
	}
	if len(emptyNodes) < len(names) {
		return nil
	}
	for _, config := range emptyNodes {
		if _, err := node.Format(config); err != nil {
			return err
		}
	}
	return nil
}
