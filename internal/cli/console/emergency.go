package console

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/emergency"
)

// OpenEmergencyDirectory fails with emergency.ErrDisabled if the client configuration names none.
func (f *ClusterFlags) OpenEmergencyDirectory() (*emergency.Directory, error) {
	config, err := client.ReadConfig(f.ConfigPath)
	if err != nil {
		return nil, err
	}
	directory, err := emergency.Open(config)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.ConfigPath, err)
	}
	return directory, nil
}
