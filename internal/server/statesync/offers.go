package statesync

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// snapshotOffers confirms a snapshot that no certificate names. A restarted peer has only its latest snapshot,
// and the quorum that could certify it may need the replica that waits for it.
type snapshotOffers struct {
	latestByPeer map[int]snapshotID
	// confirmed has only the snapshot fields. More than t peers, and so an honest one, have offered that snapshot.
	confirmed *pb.Checkpoint
}

type snapshotID struct {
	height uint64
	digest signing.Digest
}

// addOffer replaces the peer's previous offer. It ignores a nil or malformed one.
func (o *snapshotOffers) addOffer(peer int, offer *pb.SnapshotOffer, faultTolerance int) {
	digest, err := signing.DecodeDigest(offer.GetDigest())
	if err != nil || offer.GetHeight() <= o.confirmed.GetSnapshotHeight() {
		return
	}
	if o.latestByPeer == nil {
		o.latestByPeer = map[int]snapshotID{}
	}
	offered, peerCount := snapshotID{offer.GetHeight(), digest}, 0
	o.latestByPeer[peer] = offered
	for _, other := range o.latestByPeer {
		if other == offered {
			peerCount++
		}
	}
	if peerCount > faultTolerance {
		o.confirmed = &pb.Checkpoint{SnapshotHeight: offered.height, SnapshotDigest: digest[:]}
	}
}
