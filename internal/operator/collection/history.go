package collection

import (
	"context"
	"errors"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// FindLastProfile returns the last profile that the domain had, or nil if it had none.
// It returns client.ErrIncompleteSearch if retention may have deleted that profile.
func FindLastProfile(ctx context.Context, searchLog searchFunc, log *genesis.Log, domain string) (last *pb.Profile, _ error) {
	selectProfile := func(configuration *pb.Configuration) {
		for _, profile := range configuration.GetProfiles() {
			if profile.GetDomain() == domain {
				last = profile
			}
		}
	}
	for found, err := range searchLog(ctx, &pb.SearchQuery{Outcome: pb.Outcome_OUTCOME_CONFIGURED}, 0) {
		if errors.Is(err, client.ErrIncompleteSearch) && last != nil {
			break
		} else if err != nil {
			return nil, err
		}
		selectProfile(found.Configuration.Configuration)
	}
	if last == nil {
		selectProfile(log.Genesis.GetConfiguration())
	}
	return last, nil
}
