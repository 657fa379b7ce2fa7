package repair

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

// storeIDLength is in hexadecimal digits.
const storeIDLength = 32

// storeIdentity reads the random ID in this validator's object store, and writes one if there is none.
//
// The key is the same for all validators, so those that share a store read the same ID, under whatever path or URL.
// A Bucket has no conditional write. Concurrent writers therefore agree only with the next read, which is repeated.
//
// Invariant: a validator that gives up an ID which a peer reports has none until that peer has read the store again.
// Otherwise a shared store would count twice, under its old and its new ID. A validator that starts does not know the
// old ID, so it waits as long if its store has an object of another member.
type storeIdentity struct {
	env *environment.Environment
	// id is empty before the first successful read, and until withheldUntil. A later failure keeps it, and the probe
	// reports that outage.
	id                   string
	err                  error
	isReading, hasReadID bool
	dueAt, withheldUntil time.Duration
}

func isValidStoreID(id string) bool {
	_, err := hex.DecodeString(id)
	return len(id) == storeIDLength && err == nil
}

// refreshID starts the read that is due.
func (s *storeIdentity) refreshID(availability *shardAvailability) {
	env, now := s.env, s.env.Scheduler.GetElapsed()
	if s.isReading || now < s.dueAt {
		return
	}
	s.isReading = true
	var id string
	var err error
	isFirstRead, mayBeShared := !s.hasReadID, false
	env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if id, err = s.loadOrCreateID(now); err == nil && isFirstRead {
			mayBeShared, err = s.hasObjectOfPeer()
		}
	}, func() {
		delay := environment.RetryDelay
		if err == nil {
			readAt := env.Scheduler.GetElapsed()
			if s.hasReadID = true; mayBeShared || s.id != "" && s.id != id && availability.isReportedByPeer(s.id) {
				s.withheldUntil = readAt + 2*ReportInterval
			}
			if s.id, s.err, delay = id, nil, ReportInterval; readAt < s.withheldUntil {
				s.id = ""
			}
		} else if s.id == "" {
			if s.err == nil {
				env.Logger.Error("no object counts until the object store has an ID", "error", err)
			}
			s.err = err
		}
		s.isReading, s.dueAt = false, env.Scheduler.GetElapsed()+delay
	})
}

// loadOrCreateID blocks. It returns only an ID that it has read from the store.
func (s *storeIdentity) loadOrCreateID(now time.Duration) (string, error) {
	env, key := s.env, format.FormatLogKey(s.env.Log.ID)+"/store-id"
	id, err := s.readID(key)
	if !objectstore.IsLoss(err) && !storage.IsReadFault(err) {
		return id, err
	}
	elapsed := binary.BigEndian.AppendUint64(nil, uint64(now))
	random := signing.Hash("store-id", env.Nonce[:], []byte(env.FormatOwnSuffix()), elapsed)
	if err := env.Bucket.Put(key, fmt.Appendf(nil, "%x\n", random[:storeIDLength/2])); err != nil {
		return "", err
	}
	return s.readID(key)
}

// hasObjectOfPeer blocks. It reports whether the store has an object with the owner suffix of another member.
func (s *storeIdentity) hasObjectOfPeer() (bool, error) {
	keys, err := s.env.Bucket.List(format.FormatLogKey(s.env.Log.ID))
	for index, member := range s.env.Log.Validators {
		suffix := format.FormatOwnerSuffix(member)
		if index != s.env.Self && slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, suffix) }) {
			return true, err
		}
	}
	return false, err
}

func (s *storeIdentity) readID(key string) (string, error) {
	content, err := s.env.Bucket.Get(key)
	id := string(bytes.TrimSpace(content))
	if err == nil && !isValidStoreID(id) {
		err = fmt.Errorf("%s: %w: expected %d hexadecimal digits", key, objectstore.ErrCorruptObject, storeIDLength)
	}
	return id, err
}
