package storage

import "github.com/cockroachdb/pebble/v2/vfs"

const probedAgentFileName = "probed-agent"

// ReadProbedAgent returns the last argument of WriteProbedAgent, or "" if the file is missing or damaged.
func ReadProbedAgent(fileSystem vfs.FS, path string) (string, error) {
	agent, err := directory{fileSystem, path}.readChecksummed(probedAgentFileName)
	if isDataLoss(err) {
		return "", nil
	}
	return string(agent), err
}

// WriteProbedAgent durably records, in a data directory, what the probes of the latest agent have shown.
func WriteProbedAgent(fileSystem vfs.FS, path, agent string) error {
	root := directory{fileSystem, path}
	if err := root.writeChecksummed(probedAgentFileName, []byte(agent)); err != nil {
		return err
	}
	return root.sync()
}
