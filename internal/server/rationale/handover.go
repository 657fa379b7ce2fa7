package rationale

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The queue of a departed validator may have texts whose votes release 0.4 has sent, and converted texts.
// It signs no ballot, so members order those texts as their own.
const (
	handoverInterval = 500 * time.Millisecond
	// maxPageBytes exceeds the largest record of a queue. With its wrappers, a page is at most as large as a bundle.
	maxPageBytes = ledger.MaxRationaleBundleBytes * 5 / 8
	// A member takes handoverBurstBytes and handoverBytesPerSecond from each departed validator, which spares most of
	// its own budget in the ledger. Converted texts have a budget of their own there.
	handoverBurstBytes, handoverBytesPerSecond, convertedBytesPerEntry = 4 << 20, 8 << 10, 2 << 10
	// maxHandoverQueueUsage leaves the rest of a member's queue to its own texts.
	maxHandoverQueueUsage = 0.25
	// A departed validator may be shut down or lie. IsComplete therefore waits for it only until it has been silent for
	// departedSilenceTimeout, and for at most maxDepartedWait.
	departedSilenceTimeout, maxDepartedWait = 5 * time.Second, 10 * time.Minute
)

// wrapperTag marks a section whose content is the sections of another validator. Those can then neither break the
// framing of a bundle, nor hide one of its texts behind an equal tag.
var wrapperTag = []byte("handover")

func wrapSections(sections []byte) []byte {
	wrapper := make([]byte, ciphertextHeaderBytes, ciphertextHeaderBytes+len(sections))
	binary.BigEndian.PutUint32(wrapper[copy(wrapper, wrapperTag):], uint32(len(sections)))
	return append(wrapper, sections...)
}

// cutWrapper returns the content of the first wrapper among untrusted sections, and the sections after it.
func cutWrapper(sections []byte) (content, remaining []byte, isFound bool) {
	wrapper := findSection(sections, wrapperTag)
	if wrapper == nil {
		return nil, nil, false
	}
	return wrapper[ciphertextHeaderBytes:], sections[cap(sections)-cap(wrapper)+len(wrapper):], true
}

// unwrapSections returns the content of a record that is one wrapper, and any other record unchanged.
func unwrapSections(record []byte) []byte {
	if content, _, isFound := cutWrapper(record); isFound && len(content) == len(record)-ciphertextHeaderBytes {
		return content
	}
	return record
}

func hashPage(rationales []*pb.HandedOverRationale) signing.Digest {
	return signing.Hash("rationale page", signing.Marshal(&pb.RationaleHandover{Rationales: rationales}))
}

// HandoverConfig holds the dependencies of both sides of a handover. Self is an index in Log.ListPeers.
type HandoverConfig struct {
	Log       *genesis.Log
	Self      int
	Store     *storage.Store
	Scheduler runloop.Scheduler
	Network   runloop.Network
}

func (c HandoverConfig) sendMessage(peer int, message *pb.RationaleMessage) {
	c.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Rationale{Rationale: message}})
}

// HandoverSender empties the queue of a departed validator, one page at a time.
//
// It removes a page only after more than f members have replied that they have made it durable, so an honest one has.
// It keeps 2f+1 members busy with the page, so f liars cannot stall it.
type HandoverSender struct {
	config HandoverConfig
	// page is nil while the queue is empty.
	page       []*pb.HandedOverRationale
	pageDigest []byte
	confirmers validatorset.Set
	// recipients have had the page since the latest poll, and earlierRecipients had it in the interval before.
	recipients, earlierRecipients validatorset.Set
}

// StartHandoverSender is called on the loop.
func StartHandoverSender(config HandoverConfig) *HandoverSender {
	s := &HandoverSender{config: config}
	config.Scheduler.RunAfter(0, s.runTick)
	return s
}

func (s *HandoverSender) runTick() {
	s.pollMembers()
	s.config.Scheduler.RunAfter(handoverInterval, s.runTick)
}

func (s *HandoverSender) pollMembers() {
	if s.page == nil {
		s.loadPage()
	}
	s.earlierRecipients, s.recipients = s.recipients, validatorset.Set{}
	for member := range s.config.Log.Committee.GetSize() {
		s.sendPage(member, nil)
	}
}

func (s *HandoverSender) loadPage() {
	queue, _ := s.config.Store.PeekRationales(maxPageBytes)
	for size := 0; len(queue) > 0; queue = queue[1:] {
		ciphertext := unwrapSections(queue[0].Ciphertext)
		if size += ciphertextHeaderBytes + len(ciphertext); size > maxPageBytes {
			break
		}
		s.page = append(
			s.page,
			&pb.HandedOverRationale{Ciphertext: ciphertext, Height: queue[0].Height, IsConverted: queue[0].IsConverted},
		)
	}
	if s.page != nil {
		digest := hashPage(s.page)
		s.pageDigest = digest[:]
	}
}

func (s *HandoverSender) sendPage(member int, rationales []*pb.HandedOverRationale) {
	handover := &pb.RationaleHandover{PageDigest: s.pageDigest, Rationales: rationales}
	s.config.sendMessage(member, &pb.RationaleMessage{Body: &pb.RationaleMessage_Handover{Handover: handover}})
}

// HandleReply processes the reply of a peer.
func (s *HandoverSender) HandleReply(member int, reply *pb.RationaleHandoverReply) {
	if member >= s.config.Log.Committee.GetSize() || s.page == nil ||
		!bytes.Equal(reply.GetPageDigest(), s.pageDigest) {
		return
	}
	switch {
	case reply.GetIsDurable():
		s.recipients.Add(member)
		if s.confirmers.Add(member); s.confirmers.Count() > s.config.Log.ByzantineCount {
			s.config.Store.DequeueRationales(len(s.page))
			*s = HandoverSender{config: s.config}
			s.pollMembers()
		}
	case reply.GetIsQueued():
		s.recipients.Add(member)
	case s.recipients.Contains(member): // It gets the page at most once per poll.
	case s.earlierRecipients.Contains(member),
		s.recipients.Union(s.earlierRecipients).Count() <= 2*s.config.Log.ByzantineCount:
		s.recipients.Add(member)
		s.sendPage(member, s.page)
	}
}

// HandoverReceiver adds the pages of departed validators to a member's queue, and tracks which of them have finished.
type HandoverReceiver struct {
	config HandoverConfig
	// departures is indexed like the peers after the committee.
	departures []departure
	// joinedAt is the last time at which the replica did not participate.
	joinedAt time.Duration
}

type departure struct {
	name string
	// isAwaited is set until the validator has nothing left or is silent. heardAt is the time of its latest message.
	isAwaited, hasFinished bool
	heardAt                time.Duration
	// pageDigest is that of the latest queued page, and lastSequence that of its last record.
	pageDigest   []byte
	lastSequence uint64
	// signedBytes and convertedBytes count the queued texts.
	signedBytes, convertedBytes uint64
}

// NewHandoverReceiver returns a HandoverReceiver, whose methods are called on the loop.
func NewHandoverReceiver(config HandoverConfig) *HandoverReceiver {
	r := &HandoverReceiver{config: config, joinedAt: config.Scheduler.GetElapsed()}
	for _, validator := range config.Log.ListPeers()[config.Log.Committee.GetSize():] {
		isAwaited := config.Log.FindJoinedValidators().Contains(config.Self)
		r.departures = append(r.departures, departure{name: validator.GetName(), isAwaited: isAwaited})
	}
	return r
}

// HandleHandover takes the message of a peer. oldLogSize is that of the ledger's OldHistory.
// It replies only if this validator has the page or would accept it.
func (r *HandoverReceiver) HandleHandover(
	peer int,
	handover *pb.RationaleHandover,
	oldLogSize uint64,
	isParticipating bool,
) {
	if peer < r.config.Log.Committee.GetSize() {
		return
	}
	sender := &r.departures[peer-r.config.Log.Committee.GetSize()]
	now, digest := r.config.Scheduler.GetElapsed(), handover.GetPageDigest()
	sender.heardAt, sender.isAwaited, sender.hasFinished = now, len(digest) > 0, len(digest) == 0
	if len(digest) != len(signing.Digest{}) || !isParticipating {
		return
	}
	if !bytes.Equal(digest, sender.pageDigest) {
		excessBytes := sender.convertedBytes - min(sender.convertedBytes, oldLogSize*convertedBytesPerEntry)
		if sender.signedBytes+excessBytes >= handoverBurstBytes+uint64(now/time.Second)*handoverBytesPerSecond ||
			r.config.Store.GetRationaleQueueUsage() >= maxHandoverQueueUsage {
			return
		}
		r.queuePage(sender, handover)
	}
	reply := &pb.RationaleHandoverReply{PageDigest: digest, IsQueued: bytes.Equal(digest, sender.pageDigest)}
	reply.IsDurable = reply.IsQueued && r.config.Store.IsRationaleDequeued(sender.lastSequence)
	r.config.sendMessage(peer, &pb.RationaleMessage{Body: &pb.RationaleMessage_HandoverReply{HandoverReply: reply}})
}

// queuePage ignores an empty page, and one beyond maxPageBytes.
func (r *HandoverReceiver) queuePage(sender *departure, handover *pb.RationaleHandover) {
	size := 0
	for _, text := range handover.GetRationales() {
		size += ciphertextHeaderBytes + len(text.GetCiphertext())
	}
	if size == 0 || size > maxPageBytes {
		return
	}
	maxHeight := r.config.Store.GetHighestBlockHeight()
	for _, text := range handover.GetRationales() {
		queued := storage.QueuedRationale{
			Height: min(
				text.GetHeight(),
				maxHeight,
			),
			IsConverted: text.GetIsConverted(),
			Ciphertext:  wrapSections(text.GetCiphertext()),
		}
		if sender.lastSequence = r.config.Store.QueueRationale(queued); queued.IsConverted {
			sender.convertedBytes += uint64(len(queued.Ciphertext))
		} else {
			sender.signedBytes += uint64(len(queued.Ciphertext))
		}
	}
	sender.pageDigest = bytes.Clone(handover.GetPageDigest())
}

// RunMaintenance applies the timeout of silent validators.
func (r *HandoverReceiver) RunMaintenance(isParticipating bool) {
	now := r.config.Scheduler.GetElapsed()
	if !isParticipating {
		r.joinedAt = now
	}
	for index := range r.departures {
		sender := &r.departures[index]
		sender.isAwaited = sender.isAwaited && now < max(sender.heardAt, r.joinedAt)+departedSilenceTimeout
	}
}

// IsComplete reports whether no departed validator is still handing over texts.
func (r *HandoverReceiver) IsComplete() bool {
	return r.config.Scheduler.GetElapsed() >= r.joinedAt+maxDepartedWait ||
		!slices.ContainsFunc(r.departures, func(sender departure) bool { return sender.isAwaited })
}

// ListFinishedDepartures returns the departed validators that have reported an empty queue.
func (r *HandoverReceiver) ListFinishedDepartures() (names []string) {
	for _, sender := range r.departures {
		if sender.hasFinished {
			names = append(names, sender.name)
		}
	}
	return names
}
