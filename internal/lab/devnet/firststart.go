package devnet

import "github.com/pilgrim-cloud/declog/internal/server/node"

// MarkFirstStartOfEmptyCluster lets the deployment begin its log if no node has data or a watermark of it, as after an
// edit of genesis. The deployment must hold every validator of the log, so that no later committee can run elsewhere.
func (d *Deployment) MarkFirstStartOfEmptyCluster() error {
	names, err := d.listNodeNames()
	if err != nil {
		return err
	}
	var keyFiles []string
	for _, name := range names {
		config, err := node.ReadConfig(d.getNodePath(name, nodeConfigFile))
		if err != nil || config.HasLocalState(d.Log.ID) {
			return err
		}
		if len(config.ListFirstStartMarkers()) == 0 {
			keyFiles = append(keyFiles, config.KeyFile)
		}
	}
	for _, keyFile := range keyFiles {
		if err := node.MarkFirstStart(keyFile); err != nil {
			return err
		}
	}
	return nil
}
