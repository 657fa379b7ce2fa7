package transport

import (
	"sync/atomic"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type trafficCounter struct{ messageCount, bytes atomic.Uint64 }

func (c *trafficCounter) addMessages(count, size int) {
	c.messageCount.Add(uint64(count))
	c.bytes.Add(uint64(count * size))
}

type trafficKind int

const (
	trafficBundlePush trafficKind = iota
	trafficShardPush
	trafficPull
	trafficRationaleBundle
	trafficRationaleShard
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
		"bundle_push", "shard_push", "pull", "rationale_bundle", "rationale_shard",
		"block", "certificate", "ballot", "other_consensus", "load_report", "repair", "other",
	}
	// trafficCounters outlive the Transport of each epoch.
	trafficCounters [trafficKindCount]trafficCounter
)

// ListTraffic returns the process's counter of each kind of message.
func ListTraffic() (counters []*pb.TrafficCounter) {
	for kind, name := range trafficNames {
		counters = append(counters, &pb.TrafficCounter{Name: name, MessageCount: trafficCounters[kind].messageCount.Load(), Bytes: trafficCounters[kind].bytes.Load()})
	}
	return counters
}

func classifyMessage(message *pb.PeerMessage) trafficKind {
	switch body := message.GetBody().(type) {
	case *pb.PeerMessage_Evidence:
		return classifyPushes(body.Evidence.GetPushBatch())
	case *pb.PeerMessage_Rationale:
		if push := body.Rationale.GetPush(); len(push.GetPacked()) > 0 {
			return trafficRationaleBundle
		} else if push != nil {
			return trafficRationaleShard
		}
		return trafficRepair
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
	case *pb.PeerMessage_PayloadPart, *pb.PeerMessage_AbbreviatedProposal, *pb.PeerMessage_Relayed:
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
