package genesis

import (
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// markObserved requires that the domain has no profile, so that no proposal can both be observed and commit.
func (l *Log) markObserved(name string) error {
	switch domain := l.FindDomain(name); {
	case domain == nil:
		return fmt.Errorf("observed domain %.*q has no policy", MaxNameLength, name)
	case domain.IsObserved:
		return fmt.Errorf("domain %q is already observed", name)
	case l.NeedsUpgrade():
		return fmt.Errorf("domain %q cannot be observed before the upgrade from protocol version %d", name, l.GetProtocolVersion())
	case slices.ContainsFunc(l.Configuration.GetProfiles(), func(profile *pb.Profile) bool { return profile.GetDomain() == name }):
		return fmt.Errorf("observed domain %q has a profile", name)
	default:
		domain.IsObserved = true
		return nil
	}
}
