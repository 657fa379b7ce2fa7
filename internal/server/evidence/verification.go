package evidence

import (
	"errors"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// input is unverified data for an attempt. Any field may be empty.
type input struct {
	// shard may lack its data, which is then computed from packed.
	shard  *pb.Shard
	packed []byte
	// salt accompanies packed in a push or a pull. With isRootConfirmed, packed contains it.
	salt []byte
	// held is a bundle that the record already has. It replaces packed.
	held *heldBundle
	// isRootConfirmed means that packed is known to encode to the shard root.
	isRootConfirmed bool
}

// result is what a verification established.
type result struct {
	shard    *pb.Shard
	verified *verifiedBundle
	// isHeld means that verified is the one that the record held. contents is then empty.
	isHeld          bool
	contents        contents
	isRootConfirmed bool
	isChecked       bool
	// authenticChange is set if the attempt passed genesis.Log.InspectAttempt and has its client's signature.
	authenticChange *justification.Change
	// isShardStored means that shard was read from this validator's store.
	isShardStored bool
	// isShardKept means that the store also keeps it until the attempt is decided.
	isShardKept bool
	// hasWrongPacking means that verified.packed does not encode to the shard root.
	hasWrongPacking bool
	// needsAllItems means that the sender's omitted items are not cached, or are cached in another compression.
	needsAllItems bool
	// err condemns the attempt if isInvalid is set, and otherwise only the input.
	err       error
	isInvalid bool
}

// verification turns an input into a result.
type verification struct {
	service  *Service
	record   *record
	reserved reservation
	done     func(result)

	// The job reads only the fields below. attempt is nil if the input has only a shard.
	attempt    *pb.Attempt
	proposalID signing.Digest
	encoding   *pb.Encoding
	input      input
	// The needs are read from the record when the job leaves the queue.
	needsShard, needsBundle, needsCheck bool
	// log is the attempt's configuration. While it is nil, the check is left to a later Require.
	log    *genesis.Log
	result result
	// claims are the signatures that remain to be verified. If the first is valid, change is authentic.
	claims []signing.Claim
	change *justification.Change
}

// estimateMemory bounds the bytes that input occupies during and after its verification.
func (s *Service) estimateMemory(input input) uint64 {
	receivedSize := len(input.packed) + len(input.salt) + len(input.shard.GetData()) +
		len(input.shard.GetProof()) + len(input.shard.GetShardRoot())
	if isSalted(input.packed) {
		receivedSize += len(input.packed)
	}
	manifestSize := min(readExpandedManifestSize(input.packed), bundle.MaxManifestBytes)
	return recordOverhead + uint64(receivedSize) + manifestSize + min(readContentSize(input.packed), s.codec.maxBundleBytes)
}

// verifyInput is newVerification and submitVerifications for one input.
func (s *Service) verifyInput(r *record, reserved reservation, input input, done func(result)) {
	s.submitVerifications(s.newVerification(r, reserved, input, done))
}

// newVerification charges reserved, which the verification holds until it applies its result to r and calls done.
func (s *Service) newVerification(r *record, reserved reservation, input input, done func(result)) *verification {
	s.memory.chargeReservation(reserved)
	return &verification{service: s, record: r, reserved: reserved, done: done, attempt: r.attempt, proposalID: r.proposalID, encoding: r.encoding, input: input}
}

// submitVerifications runs verifications of one account in one job. The job verifies their signatures too
// if they fill a batch or the account has a backlog, so that a flood of signatures delays only its sender.
func (s *Service) submitVerifications(verifications ...*verification) {
	account, hasBacklog := verifications[0].reserved.account, false
	j := &job{
		prepare: func() {
			s.activeVerificationCounts[account] += len(verifications)
			hasBacklog = s.activeVerificationCounts[account] > signatureBatchSize
			for _, v := range verifications {
				v.readNeeds()
			}
		},
		work: func() {
			for _, v := range verifications {
				v.computeResult()
			}
			for _, v := range verifications {
				v.inspectAttempt()
			}
			if hasBacklog || countClaims(verifications) >= signatureBatchSize {
				s.verifyClaims(verifications)
			}
		},
		done: func() {
			deferred := verifications[:0]
			for _, v := range verifications {
				if len(v.claims) > 0 {
					deferred = append(deferred, v)
				} else {
					v.reportResult()
				}
			}
			s.deferSignatures(deferred)
		},
	}
	for _, v := range verifications {
		j.cost += v.reserved.size
	}
	s.computeJobs.submitJob(account, j)
}

// verifyOnLoop runs a verification that costs less than a job.
func (v *verification) verifyOnLoop() {
	v.service.activeVerificationCounts[v.reserved.account]++
	v.readNeeds()
	v.computeResult()
	v.reportResult()
}

func (v *verification) reportResult() {
	s := v.service
	s.activeVerificationCounts[v.reserved.account]--
	s.memory.refundReservation(v.reserved)
	s.applyResult(v.record, v.reserved.account, v.result)
	v.done(v.result)
}

func (v *verification) readNeeds() {
	r := v.record
	v.needsShard, v.needsBundle = r.needsShard(), !r.hasBundle() && !r.isRemoved
	if suppliesLateShard := r.isRemoved && v.needsShard && v.input.shard != nil; r.isSettled() && !suppliesLateShard {
		v.input.packed, v.input.held = nil, nil
	}
	if v.attempt != nil {
		v.log = v.service.config.FindConfiguration(v.attempt.GetConfigurationSequence())
		v.needsCheck = v.log != nil && r.needsCheck && !r.isChecked && !r.isRemoved
	}
}

// computeResult runs outside the loop. It leaves the rest of the check to inspectAttempt.
func (v *verification) computeResult() {
	s, encoding, outcome := v.service, v.encoding, &v.result
	outcome.isRootConfirmed = v.input.isRootConfirmed
	if v.needsShard && len(v.input.shard.GetData()) > 0 {
		if outcome.err = s.coder.VerifyShard(encoding, v.input.shard, s.config.Self); outcome.err == nil {
			outcome.shard = v.input.shard
		}
	}
	needsRoot := v.needsCheck || v.needsShard && outcome.shard == nil
	if !v.needsBundle && !needsRoot || !v.unpackInput() {
		return
	}
	// With a wrong salt, a reader would encrypt its rationale under a key that nobody can derive.
	// Without salt_digest, only the shard root covers the salt.
	needsSalt := len(v.attempt.GetSignedProposal().GetSaltDigest()) == 0
	if needsRoot && !v.needsCheck && !needsSalt {
		outcome.shard = v.completeShard()
		needsRoot = outcome.shard == nil
	}
	if (needsRoot || needsSalt) && !outcome.isRootConfirmed {
		shard, err := s.deriveShard(encoding, outcome.verified)
		if err != nil {
			outcome.err, outcome.hasWrongPacking, outcome.needsAllItems = err, true, outcome.verified.complete == nil
			if needsSalt {
				outcome.verified, outcome.contents = nil, contents{}
			}
			return
		}
		outcome.shard, outcome.isRootConfirmed = shard, true
	}
}

// completeShard computes the shard of the unpacked bundle. It returns nil unless the pushed proof is valid for it.
func (v *verification) completeShard() *pb.Shard {
	s, shard, size := v.service, v.input.shard, v.result.verified.getStoredSize()
	if len(shard.GetProof()) == 0 || size > maxShardSourceBytes {
		return nil
	}
	buffer := acquireBuffer(size + s.ownRowCoder.GetPaddingSize())
	defer recycleBuffer(buffer)
	shard.Data = s.ownRowCoder.ComputeRow(v.result.verified.encodeStored(*buffer))
	if s.coder.VerifyShard(v.encoding, shard, s.config.Self) != nil {
		return nil
	}
	return shard
}

// deriveShard re-encodes verified and returns this validator's shard, if the root is that of encoding.
func (s *Service) deriveShard(encoding *pb.Encoding, verified *verifiedBundle) (*pb.Shard, error) {
	buffer := acquireBuffer(verified.getStoredSize())
	defer recycleBuffer(buffer)
	return s.coder.DeriveShard(encoding, verified.encodeStored(*buffer), s.config.Self)
}

// unpackInput sets result.verified and reports whether the input has a valid bundle.
func (v *verification) unpackInput() bool {
	outcome := &v.result
	if v.input.held != nil {
		outcome.verified, _, outcome.err = v.input.held.loadBundle(v.service.codec.maxBundleBytes, false)
		outcome.isHeld = outcome.err == nil
		return outcome.isHeld
	}
	if len(v.input.packed) == 0 {
		return false
	}
	var verified *verifiedBundle
	var unpacked contents
	var err error
	signed, codec := v.attempt.GetSignedProposal(), &v.service.codec
	if manifestDigest := signed.GetProposal().GetManifestDigest(); v.input.isRootConfirmed {
		verified, unpacked, err = codec.unpackStoredBundle(v.input.packed, manifestDigest)
	} else {
		verified, unpacked, err = codec.unpackWithSalt(v.input.packed, v.input.salt, manifestDigest)
	}
	if err == nil && len(signed.GetSaltDigest()) > 0 {
		err = CheckSalt(signed, verified.salt)
	}
	if err != nil {
		outcome.err, outcome.needsAllItems, outcome.isInvalid = err, errors.Is(err, errItemOmitted), v.input.isRootConfirmed
		return false
	}
	outcome.verified, outcome.contents = verified, unpacked
	return true
}

// applyResult merges outcome into r, charges it to the account sender and reports the new facts to the Handler.
func (s *Service) applyResult(r *record, sender int, outcome result) {
	if outcome.shard != nil && outcome.shard.GetManifestPrefix() == 0 {
		outcome.shard.ManifestPrefix = storage.GetManifestPrefix(r.attempt.GetSignedProposal().GetProposal().GetManifestDigest())
	}
	if r.isRemoved {
		if outcome.shard != nil && !outcome.isShardStored {
			s.storeLateShard(r.id, sender, outcome.shard)
		}
		return
	}
	if outcome.err != nil {
		s.config.Logger.Debug("evidence failed verification",
			"account", sender, "attempt", r.id, "is_final", outcome.isInvalid, "error", outcome.err)
	}
	r.isInvalid = r.isInvalid || outcome.isInvalid
	isNewBundle := r.held == nil && outcome.verified != nil
	switch {
	case r.held != nil && r.held.isLost:
		if outcome.verified != nil && !outcome.isHeld { // The Handler has had the contents, and reads r.held.
			s.holdBundle(r, sender, outcome.verified)
			s.spool.addCandidate(r)
			recycleBuffer(outcome.contents.buffer)
			r.hasWrongPacking = outcome.hasWrongPacking
		}
	// Bytes that are known to match the root replace others, so that pulls are served with them.
	case isNewBundle, outcome.verified != nil && !outcome.isHeld && outcome.isRootConfirmed && r.hasWrongPacking:
		s.holdBundle(r, sender, outcome.verified)
		r.hasWrongPacking = outcome.hasWrongPacking
	case outcome.verified != nil && outcome.isHeld && !r.held.isReplaced:
		r.hasWrongPacking = outcome.hasWrongPacking
	}
	if isNewBundle {
		r.contents = outcome.contents
		s.unpackedBytes += r.getPinnedBytes()
		s.resizeRecord(r, sender, r.contents.heldBytes)
	}
	isNewCheck := outcome.isChecked && !r.isChecked
	r.isChecked = r.isChecked || isNewCheck
	isNewShard := outcome.shard != nil && r.needsShard()
	if isNewShard && outcome.isShardKept {
		r.hasShard = true
	} else if isNewShard { // Any other stored shard is appended again, because the store may be about to evict the old copy.
		isNewShard = s.storeShard(r, sender, outcome.shard)
	}

	// Each call may release the record.
	if isNewBundle {
		s.config.Handler.HandleBundle(r.id, r.proposalID, r.attempt, outcome.contents.bundle, outcome.authenticChange)
	}
	if isNewCheck && !r.isRemoved {
		s.config.Handler.HandleCheck(r.id, outcome.verified.manifest)
	}
	if isNewShard && !r.isRemoved {
		s.config.Handler.HandleShard(r.id)
	}
	if r.isSettled() {
		s.cancelFetch(r)
	}
}
