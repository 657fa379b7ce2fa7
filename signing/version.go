package signing

import "fmt"

const (
	// ProtocolVersion is the version of the blocks, snapshots and data directories that this release writes, and of its peer connections.
	ProtocolVersion = 6
	// ConfigurationVersion is the latest value of Configuration.protocol_version. Only an operators' signature raises that of a log.
	ConfigurationVersion = 2
)

// CheckProtocolVersion returns an error unless this release can read a subject of the given version.
func CheckProtocolVersion(subject string, version uint32) error {
	return checkVersion(subject, version, ProtocolVersion)
}

// CheckConfigurationVersion is CheckProtocolVersion for the protocol_version of a configuration or a membership.
func CheckConfigurationVersion(subject string, version uint32) error {
	return checkVersion(subject, version, ConfigurationVersion)
}

func checkVersion(subject string, version, maxVersion uint32) error {
	if version < 1 || version > maxVersion {
		return fmt.Errorf("%s has version %d, but this release of declog reads versions 1 to %d", subject, version, maxVersion)
	}
	return nil
}
