package main

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// runRead records one read of a reader. isRaw selects the plain API of one honest validator instead of the Go client.
func (l *load) runRead(random *rand.Rand, operation string, read func(ctx context.Context, s *session, fields record, isRaw bool) error) {
	s, closeSession := l.openSession(random, pickElement(random, readerNames))
	defer closeSession()
	fields := s.newRecord()
	recordCall(operation, callTimeout, fields, func(ctx context.Context) error { return read(ctx, s, fields, random.IntN(2) == 0) })
}

func (l *load) requestDecision(ctx context.Context, random *rand.Rand, s *session, fields record, request *pb.GetDecisionRequest) error {
	if latest := l.entries.pickRecent(random, 1); latest != nil && random.IntN(3) == 0 {
		request.KnownLogSize, fields["known_log_size"] = latest.Index+1, latest.Index+1
	}
	response, err := l.pickService(random, s, fields).GetDecision(ctx, request)
	fields["entry"], fields["state"] = describeCertificate(response.GetCertificate()), response.GetState().String()
	return l.verifyReceipt(fields, response.GetCertificate(), err)
}

func (l *load) getByID(random *rand.Rand) {
	p := l.proposals.pickSkewed(random)
	if p == nil {
		return
	}
	id := p.id
	if entry := l.entries.pickSkewed(random); entry != nil && random.IntN(3) == 0 {
		id = entry.ProposalID
	}
	l.runRead(random, "get_by_id", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		if fields["id"] = id.String(); isRaw {
			return l.requestDecision(ctx, random, s, fields, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ProposalId{ProposalId: id[:]}})
		}
		decision, err := s.GetByID(ctx, id)
		fields["entry"] = describeDecision(decision)
		return err
	})
}

func (l *load) pickIndex(random *rand.Rand) uint64 {
	if entry := l.entries.pickSkewed(random); entry != nil {
		return entry.Index + random.Uint64N(4)
	}
	return 0
}

func (l *load) getByIndex(random *rand.Rand) {
	index := l.pickIndex(random)
	l.runRead(random, "get_by_index", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		if fields["index"] = index; isRaw {
			if random.IntN(4) == 0 { // This client is revoked at times.
				s, fields["client"] = l.sessions["load-0005"], "load-0005"
			}
			return l.requestDecision(ctx, random, s, fields, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}, WaitMs: uint32(random.IntN(2) * 500)})
		}
		decision, err := s.GetByIndex(ctx, index)
		fields["entry"] = describeDecision(decision)
		return err
	})
}

func (l *load) getResolution(random *rand.Rand) {
	action := l.actions.pickSkewed(random).GetAction()
	if action.GetResolution() == nil {
		return
	}
	index := action.GetResolution().GetEscalationIndex()
	l.runRead(random, "get_resolution", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		if fields["index"] = index; isRaw {
			return l.requestDecision(ctx, random, s, fields, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ResolutionOf{ResolutionOf: index}})
		}
		decision, err := s.GetResolution(ctx, index)
		fields["entry"] = describeDecision(decision)
		return err
	})
}

// collectEntries stores up to maxCount results in fields, and notes whether more may follow.
func collectEntries(fields record, maxCount int, results iter.Seq2[*verify.Decision, error]) error {
	entries := []record{}
	defer func() { fields["entries"] = entries }()
	for decision, err := range results {
		if err != nil {
			return err
		}
		if maxCount < 0 && len(entries)%100 == 0 {
			writeRecord(record{"op": "follower_progress", "index": decision.Index, "start": getTimeMs(), "end": getTimeMs()})
		}
		if entries = append(entries, describeDecision(decision)); len(entries) == maxCount {
			fields["truncated"] = true
			break
		}
	}
	return nil
}

func describeRange(entryRange *pb.EntryRange) []record {
	entries := []record{}
	for offset, encoded := range entryRange.GetEntries() {
		entries = append(entries, record{"index": entryRange.GetFirstIndex() + uint64(offset), "leaf": hashLeaf(encoded)})
	}
	return entries
}

func (l *load) readLog(random *rand.Rand) {
	index := l.pickIndex(random)
	l.runRead(random, "read_log", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		if fields["first_index"] = index; !isRaw {
			return collectEntries(fields, 300, s.ReadLog(ctx, index))
		}
		response, err := l.pickService(random, s, fields).ReadLog(ctx, &pb.ReadLogRequest{FirstIndex: index, MaxCount: 200})
		fields["entries"] = describeRange(response.GetRange())
		if checkpoint := response.GetCheckpoint().GetHeader().GetCheckpoint(); response.GetRange() != nil {
			fields["checkpoint"] = describeCheckpoint(response.GetCheckpoint())
			if err := verify.VerifyEntryRange(response.GetRange(), checkpoint.GetLogSize(), checkpoint.GetLogRoot()); err != nil {
				fields["invalid_certificate"] = err.Error()
			}
		}
		return err
	})
}

func (l *load) followLog(ctx context.Context) {
	s := &session{l.cluster.openClient("load-0006"), l.counter.Add(1), "load-0006"}
	fields := s.newRecord()
	fields["first_index"] = 0
	recordCall("follow_log", time.Hour, fields, func(context.Context) error {
		if err := collectEntries(fields, -1, s.FollowLog(ctx, 0)); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (l *load) buildQuery(random *rand.Rand, sample *verify.Decision) *pb.SearchQuery {
	query, timeMs := &pb.SearchQuery{}, sample.Entry.GetLedgerTimeMs()
	for range 1 + random.IntN(2) {
		switch change := sample.GetProposal().GetChange(); random.IntN(11) {
		case 0:
			query.ProposalId = sample.ProposalID[:]
		case 1, 2:
			query.Resource = change.GetResource()
		case 3:
			query.Resource = change.GetResource()[:max(len(change.GetResource())-1-random.IntN(3), 0)] + "*"
		case 4:
			query.Client, query.Outcome = sample.GetProposal().GetClient(), pb.Outcome_OUTCOME_REFUSED
		case 5:
			query.Outcome = pickElement(random, []pb.Outcome{2, 3, 4, 5, 6, 7, 40, 50, 61, 62, 63, 64, 65})
		case 6, 7:
			query.FirstTimeMs, query.EndTimeMs = timeMs-random.Int64N(2)*random.Int64N(700), timeMs+1+random.Int64N(2)*random.Int64N(700)
		case 8:
			query.Domain, query.FirstTimeMs, query.EndTimeMs = sample.Entry.GetDecision().GetDomain(), timeMs, timeMs+2000
		case 9:
			if action := l.actions.pickSkewed(random).GetAction(); action.GetResolution() != nil {
				return &pb.SearchQuery{ResolutionOf: &action.GetResolution().EscalationIndex}
			} else if action.GetLabel() != nil {
				return &pb.SearchQuery{LabelOf: &action.GetLabel().EntryIndex}
			}
			return &pb.SearchQuery{Waived: true}
		case 10:
			if attempt := l.claims.pickSkewed(random); attempt != nil {
				return &pb.SearchQuery{ClaimOf: &attempt.decisions[0].Index}
			}
		}
	}
	return query
}

func (l *load) searchLog(random *rand.Rand) {
	sample := l.entries.pickSkewed(random)
	if sample == nil {
		return
	}
	query, firstIndex := l.buildQuery(random, sample), uint64(random.IntN(2))*random.Uint64N(sample.Index+1)
	l.runRead(random, "search", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		if fields["query"], fields["first_index"] = encodeMessage(query), firstIndex; !isRaw {
			return collectEntries(fields, 80, s.Search(ctx, query, firstIndex))
		}
		response, err := l.pickService(random, s, fields).Search(ctx, &pb.SearchRequest{Query: query, FirstIndex: firstIndex, MaxCount: uint32(random.IntN(40))})
		entries := []record{}
		for _, certificate := range response.GetCertificates() {
			entries = append(entries, describeCertificate(certificate))
		}
		fields["entries"], fields["next_index"], fields["end_index"], fields["first_retained_index"] = entries, response.GetNextIndex(), response.GetEndIndex(), response.GetFirstRetainedIndex()
		return err
	})
}

func (l *load) listExecution(random *rand.Rand) {
	attempt := l.claims.pickSkewed(random)
	if attempt == nil {
		return
	}
	l.runRead(random, "list_execution", func(ctx context.Context, s *session, fields record, _ bool) error {
		found, err := s.ListExecution(ctx, attempt.decisions[0])
		entries := []record{}
		for _, decision := range found {
			entries = append(entries, describeDecision(decision))
		}
		fields["index"], fields["entries"] = attempt.decisions[0].Index, entries
		return err
	})
}

func (l *load) listEscalations(random *rand.Rand) {
	l.runRead(random, "list_escalations", func(ctx context.Context, s *session, fields record, isRaw bool) (err error) {
		var response *pb.ListEscalationsResponse
		if isRaw {
			response, err = l.pickService(random, s, fields).ListEscalations(ctx, &pb.ListEscalationsRequest{})
		} else {
			response, err = s.ListEscalations(ctx)
		}
		indexes := []uint64{}
		for _, group := range response.GetGroups() {
			indexes = append(indexes, group.GetIndexes()...)
		}
		fields["indexes"], fields["first_index"] = indexes, response.GetFirstIndex()
		return err
	})
}

func (l *load) getEvidence(random *rand.Rand) {
	decision := l.decisions.pickSkewed(random)
	if random.IntN(4) == 0 {
		decision = l.redactedDecisions.pickSkewed(random)
	}
	if decision == nil {
		return
	}
	l.runRead(random, "get_evidence", func(ctx context.Context, s *session, fields record, isRaw bool) error {
		isFull := random.IntN(3) == 0
		fields["index"], fields["full"] = decision.Index, isFull
		if !isRaw && isFull {
			full, err := s.GetFullCertificate(ctx, decision)
			if err == nil {
				fields["entry"], fields["evidence"] = describeDecision(full), hashContents(full.Certificate.GetEvidence().GetContents())
			}
			return err
		} else if !isRaw {
			evidence, err := s.GetBundle(ctx, decision)
			if err == nil {
				fields["evidence"] = hashContents(evidence.Contents)
			}
			return err
		}
		if random.IntN(3) == 0 { // This client is revoked at times.
			s, fields["client"] = l.sessions["load-0005"], "load-0005"
		}
		return l.requestEvidence(ctx, random, s, fields, decision.Index, isFull)
	})
}

func (l *load) requestEvidence(ctx context.Context, random *rand.Rand, s *session, fields record, index uint64, isFull bool) error {
	service := l.pickService(random, s, fields)
	if head, err := service.ReadLog(ctx, &pb.ReadLogRequest{FirstIndex: 1 << 60}); err == nil {
		fields["checkpoint"] = describeCheckpoint(head.GetCheckpoint())
	}
	if isFull {
		response, err := service.GetDecision(ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}, Full: true})
		if err == nil {
			fields["entry"], fields["evidence"] = describeCertificate(response.GetCertificate()), hashContents(response.GetCertificate().GetEvidence().GetContents())
		}
		return l.verifyReceipt(fields, response.GetCertificate(), err)
	}
	response, err := service.GetEvidence(ctx, &pb.GetEvidenceRequest{Index: index})
	if err == nil {
		fields["evidence"] = hashContents(response.GetContents())
	}
	return err
}

func (l *load) getRationale(random *rand.Rand) {
	prefersRefusal := random.IntN(3) == 0
	decision := l.decisions.pickSkewed(random)
	for try := 0; try < 20 && prefersRefusal && decision != nil && decision.Outcome != pb.Outcome_OUTCOME_REFUSED; try++ {
		decision = l.decisions.pickSkewed(random)
	}
	if decision == nil {
		return
	}
	l.runRead(random, "get_rationale", func(ctx context.Context, s *session, fields record, _ bool) error {
		references, err := s.ListRationales(ctx, decision)
		if fields["index"] = decision.Index; err != nil || len(references) == 0 {
			return err
		}
		reference := pickElement(random, references)
		fields["voter"] = decision.Configuration.Validators[reference.Validator].GetName()
		l.rationales.appendElement(&reference)
		l.decisionsWithRationales.appendElement(decision)
		_, err = s.GetRationale(ctx, reference)
		return err
	})
}

// storedEntries holds the decoded entries that copyLog has written, by index.
var storedEntries sync.Map

// copyLog writes each entry from firstIndex on that one validator serves and that is not yet written. It returns the next index.
func (l *load) copyLog(operation string, v *validator, firstIndex uint64, maxFailureCount int) (nextIndex uint64) {
	fields, entries := record{"validator": v.index, "first_index": firstIndex}, []record{}
	service := v.findService(l.cluster.admin)
	if nextIndex = firstIndex; service == nil {
		return nextIndex
	}
	recordCall(operation, time.Duration(1+maxFailureCount)*2*time.Second, fields, func(ctx context.Context) error {
		defer func() { fields["entries"] = entries }()
		for failureCount := 0; ; {
			response, err := service.ReadLog(ctx, &pb.ReadLogRequest{FirstIndex: nextIndex})
			if err != nil {
				if failureCount++; failureCount > maxFailureCount {
					return err
				}
				time.Sleep(time.Second)
				continue
			}
			if fields["checkpoint"] = describeCheckpoint(response.GetCheckpoint()); response.GetRange() == nil {
				return nil
			}
			entries = append(entries, describeRange(response.GetRange())...)
			for _, encoded := range response.GetRange().GetEntries() {
				entry := &pb.Entry{}
				requireSuccess(proto.Unmarshal(encoded, entry))
				if _, isStored := storedEntries.LoadOrStore(nextIndex, entry); !isStored {
					if decision := entry.GetDecision(); decision.GetOutcome() == pb.Outcome_OUTCOME_ESCALATED && decision.GetSignedProposal().GetProposal().GetClient() == gatewayClientName {
						l.gatewayEscalations.appendElement(nextIndex)
					}
					writeRecord(record{"op": "entry", "index": nextIndex, "encoded": encoded, "content": encodeMessage(entry)})
				}
				nextIndex++
			}
		}
	})
	return nextIndex
}

// repeatRequests sends earlier proposals and actions again. A healthy cluster must give each a final answer.
func (l *load) repeatRequests() {
	isSettled.Store(true)
	var group sync.WaitGroup
	for number := range 16 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(*seed, uint64(2000+number)))
			for offset := number; offset < len(l.rationales.elements); offset += 16 {
				l.readRationale(random, l.rationales.elements[offset])
			}
			for range 10 {
				l.retryProposal(random)
				l.readWithOldPin(random)
			}
			if signed := l.actions.pickRecent(random, 1<<30); signed != nil {
				l.submitAction(random, signed)
			}
		})
	}
	group.Wait()
}

func (l *load) readFinalState() {
	fields := record{"op": "settled", "start": getTimeMs()}
	fields["is_complete"], fields["end"] = l.cluster.waitUntilComplete(60*time.Second), getTimeMs()
	writeRecord(fields)
	l.repeatRequests()
	l.cluster.waitUntilComplete(10 * time.Second)
	time.Sleep(time.Second)
	var logSize, firstRetainedIndex uint64
	for _, v := range l.cluster.listValidators() {
		if !slices.Contains(l.cluster.liars, v.index) {
			firstRetainedIndex = max(firstRetainedIndex, l.cluster.fetchStatus(v).GetArchive().GetFirstRetainedIndex())
			logSize = max(logSize, l.copyLog("final_log", v, firstRetainedIndex, 8))
		}
	}
	var group sync.WaitGroup
	deadline, slots := time.Now().Add(15*time.Second), make(chan struct{}, 8)
	for _, offset := range rand.Perm(int(logSize - firstRetainedIndex)) {
		index := firstRetainedIndex + uint64(offset)
		if entry, isStored := storedEntries.Load(index); !isStored || entry.(*pb.Entry).GetDecision() == nil || time.Now().After(deadline) {
			continue
		}
		slots <- struct{}{}
		group.Go(func() {
			random, s := rand.New(rand.NewPCG(index, *seed)), l.sessions["admin"]
			fields, isFull := s.newRecord(), random.IntN(2) == 0
			fields["index"], fields["full"] = index, isFull
			recordCall("get_evidence", 15*time.Second, fields, func(ctx context.Context) error { return l.requestEvidence(ctx, random, s, fields, index, isFull) })
			<-slots
		})
	}
	group.Wait()
}
