package transport

import (
	"iter"
	"sync/atomic"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// TrafficCounter counts the messages of one kind that the process has queued for its peers, and their encoded bytes.
type TrafficCounter struct {
	MessageCount, Bytes atomic.Uint64
}

func (c *TrafficCounter) addMessages(count, size int) {
	c.MessageCount.Add(uint64(count))
	c.Bytes.Add(uint64(count * size))
}

type trafficKind int

const (
	trafficBundlePush trafficKind = iota
	trafficShardPush
	trafficPull
	trafficRationaleBundle
	trafficRationaleShard
	trafficRationalePoll
	trafficBlock
	trafficCertificate
	trafficBallot
	trafficConsensus
	trafficLoadReport
	trafficRepair
	trafficOther
	trafficKindCount
)

var (
	trafficNames = [trafficKindCount]string{
		"bundle_push", "shard_push", "pull", "rationale_bundle", "rationale_shard", "rationale_poll",
		"block", "certificate", "ballot", "other_consensus", "load_report", "repair", "other",
	}
	// trafficCounters outlive the Transport of each epoch.
	trafficCounters [trafficKindCount]TrafficCounter
)

// ListTraffic yields the counter of each kind of message with its name.
func ListTraffic() iter.Seq2[string, *TrafficCounter] {
	return func(yield func(string, *TrafficCounter) bool) {
		for kind, name := range trafficNames {
			if !yield(name, &trafficCounters[kind]) {
				return
			}
		}
	}
}

func classifyMessage(message *pb.PeerMessage) trafficKind {
	switch body := message.GetBody().(type) {
	case *pb.PeerMessage_Evidence:
		return classifyPushes(body.Evidence.GetPushBatch())
	case *pb.PeerMessage_Rationale:
		if offer := body.Rationale.GetOffer(); len(offer.GetPacked()) > 0 {
			return trafficRationaleBundle
		} else if offer.GetShard() != nil {
			return trafficRationaleShard
		}
		return trafficRationalePoll
	case *pb.PeerMessage_Consensus:
		switch body.Consensus.GetBody().(type) {
		case *pb.ConsensusMessage_Proposal:
			return trafficBlock
		case *pb.ConsensusMessage_Update:
			return trafficCertificate
		case *pb.ConsensusMessage_Vote:
			return trafficBallot
		}
		return trafficConsensus
	case *pb.PeerMessage_PayloadPart, *pb.PeerMessage_AbbreviatedProposal:
		return trafficBlock
	case *pb.PeerMessage_Ballot, *pb.PeerMessage_OverdueBallot:
		return trafficBallot
	case *pb.PeerMessage_LoadReport:
		return trafficLoadReport
	case *pb.PeerMessage_SyncRequest, *pb.PeerMessage_SyncResponse, *pb.PeerMessage_Archive:
		return trafficRepair
	}
	return trafficOther
}

func classifyPushes(batch *pb.PushBatch) trafficKind {
	if batch == nil {
		return trafficPull
	}
	for _, push := range batch.GetPushes() {
		if len(push.GetPacked()) > 0 {
			return trafficBundlePush
		}
	}
	return trafficShardPush
}
