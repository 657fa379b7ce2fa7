package client

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// V6-2. Of 16 validators with f = 1, six must remain after the loss of any store.
func TestChangeAndHandoverCountASharedObjectStoreOnce(t *testing.T) {
	current := genesistest.New(16, signing.Ed25519Verifier{})
	next, _ := current.ReplaceValidator(15, 16, 10)
	for sharingCount := range 17 {
		survey := Survey{Epoch: current.Log}
		for index := range 16 {
			status := &pb.ArchiveStatus{ObjectStoreId: fmt.Sprint(max(index, sharingCount-1))}
			survey.Statuses = append(survey.Statuses, &pb.GetStatusResponse{OrderedEpoch: 1, Archive: status})
		}
		if err := survey.checkVerification(current.Log, current.Log, validatorset.Set{}); err != nil {
			t.Errorf("%d validators in one store block a change without departures: %v", sharingCount, err)
		}
		for maxSharingCount, err := range map[int]error{
			9:  survey.checkVerification(current.Log, next.Log, validatorset.Set{}),
			10: survey.checkHandover(validatorset.Set{}, AcceptedLosses{}),
		} {
			if isRefused := err != nil &&
				strings.Contains(err.Error(), "share an object store"); isRefused != (sharingCount > maxSharingCount) {
				t.Errorf(
					"%d validators in one store give the error %v, expected a refusal above %d",
					sharingCount,
					err,
					maxSharingCount,
				)
			}
		}
	}
}
