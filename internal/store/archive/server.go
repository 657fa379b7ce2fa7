package archive

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/oldrationales"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/index"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxQueuedReads = 2 * read.MaxActiveFetches
	// maxQueuedPageReads is lower, because a page of rationales can have tens of megabytes, which are charged only after the read.
	maxQueuedPageReads = 2
	// minAnchorCharge accounts for the bytes of an anchor that are read but not sent.
	minAnchorCharge = 64 << 10
	// confirmationCharge accounts for the entry and the blocks that are read for confirms_old_rationale, or the trailer for confirms_object.
	confirmationCharge = 16 << 10
	// A byte of a span costs 1/repairChargeDivisor, so that a rebuild can fill a link of 10 Gbit/s.
	repairChargeDivisor = 5
	// A byte that is read for a fingerprint or for confirms_object, and not sent, costs 1/fingerprintChargeDivisor.
	fingerprintChargeDivisor = 20
)

// server answers reads of this validator's objects.
type server struct {
	env *environment.Environment
	// repairQuotas apply to requests with is_repair, so that those delay no read of a client.
	quotas, repairQuotas []readQuota
	serveFingerprint     func(request *pb.SegmentReadRequest, done func(fingerprint []byte, readBytes int))
	servePart            func(peer int, request *pb.SegmentReadRequest, done func(data []byte))
	hasLostRows          func(segmentNumber uint64) bool
	confirmObject        func(segmentNumber uint64, done func(isConfirmed bool, readBytes uint64))
	indexer              *index.Indexer
	// readHotUnit answers a request with from_hot_tier. It passes done the content, or nil.
	readHotUnit   func(request *pb.SegmentReadRequest, done func([]byte))
	oldRationales *oldrationales.Store
	oldTexts      *oldrationales.TextServer
	oldVotes      *oldrationales.VoteConfirmer
	// ownIndexes holds the indexes that this validator has had in any epoch, the latest first.
	ownIndexes []int
}

func newServer(env *environment.Environment) *server {
	log := env.Log
	peers := log.ListPeers()
	s := &server{env: env, quotas: make([]readQuota, len(peers)), repairQuotas: make([]readQuota, len(peers))}
	for peer := range peers {
		s.quotas[peer].Quota, s.repairQuotas[peer].Quota = readquota.New(len(peers)), readquota.New(len(peers))
	}
	for start := log; start != nil; start = log.FindEpoch(start.GetEpoch() - 1) {
		if index, isMember := start.FindValidatorByName(peers[env.Self].GetName()); isMember && !slices.Contains(s.ownIndexes, index) {
			s.ownIndexes = append(s.ownIndexes, index)
		}
	}
	return s
}

type readQuota struct {
	queuedCount, queuedPageCount, queuedFingerprintCount, queuedConfirmationCount int
	readquota.Quota
}

// ServeRead calls respond once, and for this validator in a later turn of the loop. A peer over its limits gets an empty
// response, so that it asks another validator at once.
func (s *server) ServeRead(peer int, request *pb.SegmentReadRequest, respond func(*pb.SegmentReadResponse)) {
	scheduler, quota, charge := s.env.Scheduler, &s.quotas[peer], request.GetLength()
	if request.GetIsRepair() {
		quota, charge = &s.repairQuotas[peer], charge/repairChargeDivisor
	}
	isFingerprint := len(request.GetFingerprintSeed()) > 0
	response, now := &pb.SegmentReadResponse{RequestId: request.GetRequestId()}, scheduler.GetElapsed()
	isQueueFull := quota.queuedCount >= maxQueuedReads || request.GetRequestsRationalePage() && quota.queuedPageCount >= maxQueuedPageReads ||
		isFingerprint && quota.queuedFingerprintCount >= repair.MaxActiveVerifications ||
		request.GetConfirmsObject() && quota.queuedConfirmationCount >= repair.MaxActivePeerChecks
	if !s.mayServe(peer, request) || isQueueFull || quota.GetDelay(now) > 0 {
		if peer == s.env.Self {
			scheduler.RunAfter(0, func() { respond(response) })
		} else {
			respond(response)
		}
		return
	}
	response.HasLostRows = s.hasLostRows(request.GetNumber())
	quota.queuedCount++
	quota.ChargeBytes(now, int(charge))
	finish := func() {
		quota.queuedCount--
		respond(response)
	}
	finishConfirmation := func(isConfirmed bool) {
		response.IsConfirmed = isConfirmed
		finish()
	}
	switch {
	case request.GetRebuiltPart() != nil:
		s.servePart(peer, request, func(data []byte) {
			response.Data = data
			finish()
		})
	case request.GetConfirmsObject():
		quota.ChargeBytes(now, confirmationCharge)
		quota.queuedConfirmationCount++
		s.confirmObject(request.GetNumber(), func(isConfirmed bool, readBytes uint64) {
			quota.queuedConfirmationCount--
			quota.ChargeBytes(scheduler.GetElapsed(), int(readBytes/fingerprintChargeDivisor))
			finishConfirmation(isConfirmed)
		})
	case request.GetConfirmsOldRationale():
		quota.ChargeBytes(now, confirmationCharge)
		s.oldVotes.ConfirmVote(peer, request, finishConfirmation)
	case request.GetRequestsRationalePage():
		quota.queuedPageCount++
		s.oldRationales.ServePage(peer, request, response, func(readBytes int) {
			quota.queuedPageCount--
			quota.ChargeBytes(scheduler.GetElapsed(), readBytes)
			finish()
		})
	case len(request.GetOldRationaleDigest()) > 0:
		s.oldTexts.ServeText(request, response, func() {
			quota.ChargeBytes(scheduler.GetElapsed(), len(response.GetData()))
			finish()
		})
	case request.GetIndexObject() != nil:
		quota.ChargeBytes(now, s.indexer.ServeObject(request.GetIndexObject(), func(object []byte) {
			response.Data = object
			finish()
		}))
	case request.GetRequestsAnchor():
		scheduler.RunJob(runloop.PoolArchive, func() { s.env.FillAnchor(response) }, func() {
			quota.ChargeBytes(scheduler.GetElapsed(), max(len(response.GetData()), minAnchorCharge))
			finish()
		})
	case request.GetFromHotTier():
		s.readHotUnit(request, func(content []byte) {
			quota.ChargeBytes(scheduler.GetElapsed(), len(content))
			response.Data = content
			finish()
		})
	case len(request.GetAbsentShardRoot()) > 0:
		scheduler.RunJob(runloop.PoolArchive, func() { response.IsShardAbsent = s.isShardAbsent(request) }, finish)
	case isFingerprint:
		quota.queuedFingerprintCount++
		s.serveFingerprint(request, func(fingerprint []byte, readBytes int) {
			quota.queuedFingerprintCount--
			quota.ChargeBytes(scheduler.GetElapsed(), readBytes/fingerprintChargeDivisor)
			response.Data = fingerprint
			finish()
		})
	case request.GetFromSupplement():
		scheduler.RunJob(runloop.PoolArchive, func() { response.Data, _ = s.readSupplement(request) }, finish)
	default: // The requester treats every cause of an empty response alike.
		scheduler.RunJob(runloop.PoolArchive, func() { response.Data, response.ShardIndex, _ = s.readRange(request) }, finish)
	}
}

func (s *server) mayServe(peer int, request *pb.SegmentReadRequest) bool {
	switch {
	case request.GetRebuiltPart() != nil:
		return request.GetLength() == 0 && peer < s.env.Log.Committee.GetSize() && !s.env.IsReadOnly &&
			!s.env.IsDeparted()
	case request.GetConfirmsObject():
		return request.GetLength() == 0 && peer != s.env.Self && !s.env.IsReadOnly && !s.env.IsDeparted()
	case request.GetConfirmsOldRationale():
		return request.GetLength() == 0 && peer >= s.env.Log.Committee.GetSize() && !s.env.IsDeparted()
	case request.GetRequestsRationalePage():
		return request.GetLength() == 0 && request.GetNumber() < s.env.GetCatalog().GetSealedCount()
	case len(request.GetOldRationaleDigest()) > 0:
		return request.GetLength() == 0 && s.oldTexts.MayServe(peer)
	case request.GetRequestsAnchor() || request.GetIndexObject() != nil:
		return request.GetLength() == 0
	case request.GetLength() == 0 || request.GetLength() > s.env.GetMaxReadLength() || request.GetOffset() > math.MaxInt32 || request.GetShardCount() == 0:
		return false
	case request.GetFromHotTier() || len(request.GetAbsentShardRoot()) > 0 && len(request.GetHeaderRoot()) == 0: // It reads no object.
		return true
	}
	// A member without a catalog has lost its disk, and with it the redactions.
	lacksState := !s.env.IsDeparted() && len(s.env.GetCatalog()) == 0 && s.env.LaterAnchor.Catalog.Load() == nil
	return !lacksState && !s.env.IsWithheld(request)
}

func (s *server) readRange(request *pb.SegmentReadRequest) (data []byte, shardIndex uint32, err error) {
	for _, index := range s.ownIndexes {
		shardIndex := environment.GetShardIndex(index, request.GetShardCount())
		key := format.FormatObjectKey(s.env.Log.ID, request.GetNumber(), request.GetHeaderRoot(), shardIndex)
		if data, err := s.env.Bucket.GetRange(key, request.GetOffset(), request.GetLength()); !errors.Is(err, fs.ErrNotExist) {
			s.env.CountBucketAnswer(err)
			return data, uint32(shardIndex), err
		}
	}
	return nil, 0, fs.ErrNotExist
}

// isShardAbsent examines the tiers in the order in which a shard moves. A read error proves nothing.
func (s *server) isShardAbsent(request *pb.SegmentReadRequest) bool {
	root, err := signing.DecodeDigest(request.GetAbsentShardRoot())
	if err != nil || s.env.Store.IsReindexing() {
		return false
	}
	if _, err := s.env.Store.GetShard(root); !environment.IsAbsentFromStore(err) {
		return false
	}
	if len(request.GetHeaderRoot()) == 0 {
		return request.GetNumber() >= s.env.GetCatalog().GetSealedCount()
	}
	row, _, err := s.readRange(request)
	return objectstore.IsLoss(err) || err == nil && format.IsZeroFilled(row)
}

// readSupplement answers a request with from_supplement, unless its stripes contain a part of a redacted bundle.
func (s *server) readSupplement(request *pb.SegmentReadRequest) ([]byte, error) {
	log, shardCount := s.env.Log, request.GetShardCount()
	if !slices.Contains(log.Membership.GetEarlierSizes(), shardCount) {
		return nil, fs.ErrNotExist
	}
	segment := &pb.Segment{ShardCount: shardCount, DataShardCount: uint32(genesis.NewShardLayout(int(shardCount)).DataCount)}
	code, err := s.env.GetSupplementCode(segment, log.Committee.GetSize())
	if err != nil {
		return nil, err
	}
	number, headerRoot := request.GetNumber(), request.GetHeaderRoot()
	stored, covered := code.LocateRange(format.NumberRange{First: request.GetOffset(), End: request.GetOffset() + request.GetLength()})
	key := supplementformat.FormatKey(log.ID, number, headerRoot, log.Committee.GetSize(), s.env.Self)
	if s.env.IsWithheld(&pb.SegmentReadRequest{Number: number, HeaderRoot: headerRoot, Offset: covered.First, Length: covered.End - covered.First}) {
		header, err := s.env.Bucket.GetRange(key, 0, supplementformat.HeaderBytes)
		if err != nil || s.env.PredatesRedaction(header, func(withheld *pb.WithheldBundle) bool {
			return withheld.GetFirst().GetSegmentNumber() <= number && number <= withheld.GetEnd().GetSegmentNumber()
		}) {
			return nil, read.ErrUnavailable
		}
	}
	return s.env.Bucket.GetRange(key, stored.First, stored.End-stored.First)
}
