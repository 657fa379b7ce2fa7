package archive

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	maxQueuedReads = 2 * maxActiveFetches
	// minReadLimit exceeds the row of any unit.
	minReadLimit = 5 << 20
)

// server answers reads of this validator's objects.
type server struct {
	env    *environment
	quotas []readQuota
	// ownIndexes holds the indexes that this validator has had in any epoch, the latest first.
	ownIndexes []int
}

func newServer(env *environment) *server {
	log := env.Log
	peers := log.ListPeers()
	s := &server{env: env, quotas: make([]readQuota, len(peers))}
	for peer := range peers {
		s.quotas[peer].Quota = readquota.New(len(peers))
	}
	for start := log; start != nil; start = log.FindEpoch(start.GetEpoch() - 1) {
		if index, isMember := start.FindValidatorByName(peers[env.Self].GetName()); isMember && !slices.Contains(s.ownIndexes, index) {
			s.ownIndexes = append(s.ownIndexes, index)
		}
	}
	return s
}

type readQuota struct {
	queuedCount int
	readquota.Quota
}

// serveRead calls respond once, and for this validator in a later turn of the loop. A peer over its limits gets an empty
// response, so that it asks another validator at once.
func (s *server) serveRead(peer int, request *pb.SegmentReadRequest, respond func(*pb.SegmentReadResponse)) {
	scheduler, quota := s.env.Scheduler, &s.quotas[peer]
	response, now := &pb.SegmentReadResponse{RequestId: request.GetRequestId()}, scheduler.GetElapsed()
	maxLength := max(2*s.env.Log.Parameters.GetMaxBundleBytes(), minReadLimit)
	isValid := request.GetLength() > 0 && request.GetLength() <= maxLength && request.GetOffset() <= math.MaxInt32 && request.GetShardCount() > 0
	// A member without a catalog has lost its disk, and with it the redactions.
	lacksState := s.env.Self < s.env.Log.Committee.GetSize() && len(s.env.getCatalog()) == 0
	if !isValid || lacksState || s.env.isWithheld(request) || quota.queuedCount >= maxQueuedReads || quota.GetDelay(now) > 0 {
		if peer == s.env.Self {
			scheduler.RunAfter(0, func() { respond(response) })
		} else {
			respond(response)
		}
		return
	}
	quota.queuedCount++
	quota.ChargeBytes(now, int(request.GetLength()))
	scheduler.RunJob(runloop.PoolArchive, func() {
		for _, index := range s.ownIndexes {
			shardIndex := getShardIndex(index, request.GetShardCount())
			key := formatObjectKey(s.env.Log.ID, request.GetNumber(), request.GetHeaderRoot(), shardIndex)
			// The requester treats every cause of an empty response alike.
			if data, err := s.env.Bucket.GetRange(key, request.GetOffset(), request.GetLength()); !errors.Is(err, fs.ErrNotExist) {
				response.Data, response.ShardIndex = data, uint32(shardIndex)
				break
			}
		}
	}, func() {
		quota.queuedCount--
		respond(response)
	})
}
