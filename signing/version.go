package signing

import "fmt"

const (
	// ProtocolVersion is the highest protocol version that this release implements. It selects nothing that a validator
	// sends or stores: Committee.GetVersion does. See docs/internals/versions.md.
	ProtocolVersion = 6
	// MinVerifierVersion is the earliest version whose clients can verify the certificates of ProtocolVersion.
	MinVerifierVersion = 6
	// BaseVersion is the protocol version of a log whose operators have finalized no later one. It never changes.
	BaseVersion = 6
	// ConfigurationVersion is the value of Configuration.protocol_version in versions 2 to BaseVersion, and the version
	// of profiles.
	ConfigurationVersion = 2
)

// CheckProtocolVersion returns an error unless this release can read a subject of the given version.
func CheckProtocolVersion(subject string, version uint32) error {
	if version < 1 || version > ProtocolVersion {
		return fmt.Errorf("%s has version %d, but this release of declog reads versions 1 to %d",
			subject, version, ProtocolVersion)
	}
	return nil
}

// CheckConfigurationVersion returns an error unless a configuration can have the protocol_version. It accepts versions
// that this release does not implement, because the validators of one version order the change to the next.
func CheckConfigurationVersion(subject string, version uint32) error {
	if version < 1 || version > ConfigurationVersion && version <= BaseVersion {
		return fmt.Errorf("%s has version %d, expected 1, %d or more than %d",
			subject, version, ConfigurationVersion, BaseVersion)
	}
	return nil
}
