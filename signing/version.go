package signing

import "fmt"

// ProtocolVersion is the version of the blocks and snapshots that this release writes, and of its peer connections.
const ProtocolVersion = 2

// CheckProtocolVersion returns an error unless this release can read a subject of the given version.
func CheckProtocolVersion(subject string, version uint32) error {
	if version < 1 || version > ProtocolVersion {
		return fmt.Errorf("%s has version %d, but this release of declog reads versions 1 to %d", subject, version, ProtocolVersion)
	}
	return nil
}
