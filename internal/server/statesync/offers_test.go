package statesync

import (
	"bytes"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSnapshotIsConfirmedOnlyByMoreThanTPeers(t *testing.T) {
	const faultTolerance = 2
	forged, genuine := signing.Digest{1}, signing.Digest{2}
	var offers snapshotOffers
	for range 3 {
		for peer := range faultTolerance {
			offers.addOffer(peer, &pb.SnapshotOffer{Height: 9, Digest: forged[:]}, faultTolerance)
			offers.addOffer(faultTolerance+peer, &pb.SnapshotOffer{Height: 9, Digest: genuine[:]}, faultTolerance)
		}
	}
	if offers.confirmed != nil {
		t.Fatalf("confirmed {%v} after the offers of t peers, expected nil", offers.confirmed)
	}
	offers.addOffer(2*faultTolerance, &pb.SnapshotOffer{Height: 9, Digest: genuine[:]}, faultTolerance)
	if !bytes.Equal(offers.confirmed.GetSnapshotDigest(), genuine[:]) {
		t.Errorf("confirmed {%v}, expected digest %s", offers.confirmed, genuine)
	}
}
