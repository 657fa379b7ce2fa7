// Package recovery builds verified certificates from the object stores of a log whose data directories are lost.
package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/server/evidence"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// entriesPerDirectory bounds the files in one directory of the output.
const entriesPerDirectory = 10_000

// errUnconfirmedRedaction is a failure and no client.ErrRedacted, because a lying store must not hide evidence silently.
var errUnconfirmedRedaction = errors.New("its evidence is redacted according to at most f object stores; add a current store, or --ignore-unconfirmed-redactions if those lie")

// Source builds certificates. It is safe for concurrent use.
type Source struct {
	Archive  *offline.Archive
	Verifier *verify.Verifier
	// IgnoresUnconfirmedRedactions recovers the evidence that at most f object stores record as redacted.
	IgnoresUnconfirmedRedactions bool

	configurations sync.Map // from the index of the installing entry to *genesis.Log
}

// Report is the result of WriteCertificates.
type Report struct {
	FirstIndex uint64 `json:"first_index"`
	EndIndex   uint64 `json:"end_index"`
	// Redacted lists the entries that have only a receipt because of a redaction.
	Redacted []uint64 `json:"redacted"`
	// Expired lists the entries whose configuration or ballots retention has deleted. They have a receipt at most.
	Expired []uint64 `json:"expired,omitempty"`
	// MissingRationales lists the entries that have a full certificate, but lack the text of a rationale.
	MissingRationales []uint64 `json:"missing_rationales,omitempty"`
	// Failures maps the index of each other entry without a full certificate to the cause.
	Failures map[uint64]string `json:"failures"`
}

// RecoverEntry returns the verified full certificate of an entry. If only its evidence or ballots are lost or
// redacted, it returns the verified receipt with the error.
func (s *Source) RecoverEntry(index uint64) (*pb.Certificate, error) {
	receipt, err := s.Archive.GetReceipt(index)
	if err != nil {
		return nil, err
	}
	log, err := s.loadConfiguration(receipt.GetEntry().GetConfiguration())
	if err != nil {
		return nil, err
	}
	receipt.Epochs = s.Verifier.GetLatestEpoch().ListEpochProofs()[:receipt.GetCheckpoint().GetHeader().GetEpoch()-genesis.Epoch]
	log.AttachExcerpt(receipt)
	if _, err := s.Verifier.VerifyCertificate(receipt); err != nil {
		return nil, err
	}
	if receipt.GetEntry().GetDecision() == nil {
		return receipt, nil
	}
	full := proto.CloneOf(receipt)
	if err := s.completeCertificate(log, full); err != nil {
		return receipt, err
	}
	return full, nil
}

func (s *Source) readBundle(entry *pb.Entry) (*bundle.Bundle, error) {
	packed, err := offline.Read(s.Archive, func(r *archive.Reader) ([]byte, error) { return r.GetPackedBundle(entry.GetIndex()) })
	if err != nil {
		return nil, err
	}
	maxBundleBytes := s.Verifier.GetLatestEpoch().FindEpoch(entry.GetEpoch()).Parameters.GetMaxBundleBytes()
	return evidence.UnpackBundle(packed, governance.IdentifyBundle(entry).GetManifestDigest(), maxBundleBytes)
}

func (s *Source) checkNotRedacted(hasRedaction func(*storage.Redactions) bool) error {
	switch {
	case s.Archive.IsRedacted(hasRedaction):
		return client.ErrRedacted
	case !s.IgnoresUnconfirmedRedactions && s.Archive.MayBeRedacted(hasRedaction):
		return errUnconfirmedRedaction
	}
	return nil
}

func (s *Source) completeCertificate(log *genesis.Log, certificate *pb.Certificate) error {
	entry := certificate.GetEntry()
	manifestDigest := governance.IdentifyBundle(entry).GetManifestDigest()
	if err := s.checkNotRedacted(func(r *storage.Redactions) bool { return r.FindBundle(manifestDigest) != nil }); err != nil {
		return err
	}
	restored, err := s.readBundle(entry)
	if err != nil {
		return err
	}
	if err := s.checkNotRedacted(func(r *storage.Redactions) bool { return r.ContainsAnyItem(restored.Manifest) }); err != nil {
		return err
	}
	certificate.Evidence = restored.GetEvidence()
	log.AttachExcerpt(certificate)
	err = s.Verifier.AttachBallots(certificate, func(height uint64) (*pb.Block, error) {
		return offline.Read(s.Archive, func(r *archive.Reader) (*pb.Block, error) { return r.GetBlock(height) })
	})
	if err == nil {
		_, err = s.Verifier.VerifyCertificate(certificate)
	}
	return err
}

func (s *Source) loadConfiguration(reference *pb.ConfigurationReference) (*genesis.Log, error) {
	if reference == nil {
		return s.Verifier.GetLatestEpoch().GetRoot(), nil
	}
	if log, isCached := s.configurations.Load(reference.GetEntryIndex()); isCached {
		return log.(*genesis.Log), nil
	}
	log, err := offline.Read(s.Archive, func(r *archive.Reader) (*genesis.Log, error) { return r.LoadConfiguration(reference) })
	if err == nil {
		s.configurations.Store(reference.GetEntryIndex(), log)
	}
	return log, err
}

// hasFullCertificate reports whether the file at path is a valid full certificate of the entry at index.
func (s *Source) hasFullCertificate(path string, index uint64) bool {
	certificate, err := verify.ReadCertificateFile(path)
	if err != nil {
		return false
	}
	decision, err := s.Verifier.VerifyCertificate(certificate)
	return err == nil && decision.IsFull && decision.Entry.GetIndex() == index
}

// checkReplaceable returns an error if the file at path is a certificate of another log, or of another entry than replacement, which may be nil.
func (s *Source) checkReplaceable(path string, replacement *pb.Certificate) error {
	existing, _ := verify.ReadCertificateFile(path) // A missing or damaged file may be replaced.
	switch logID := s.Verifier.GetLatestEpoch().ID; {
	case existing.GetEntry() == nil:
		return nil
	case !bytes.Equal(existing.GetLogId(), logID[:]):
		return fmt.Errorf("%s is a certificate of the log %x, expected %x; use another --output", path, existing.GetLogId(), logID[:])
	case replacement != nil && !proto.Equal(existing.GetEntry(), replacement.GetEntry()):
		return fmt.Errorf("%s has another entry than the object stores, so it is damaged or from a second history; use another --output", path)
	}
	return nil
}

// GetCertificatePath returns the file of the entry at index.
func GetCertificatePath(outputDirectory string, index uint64) string {
	return filepath.Join(outputDirectory, fmt.Sprint(index-index%entriesPerDirectory), fmt.Sprint(index, ".json"))
}

// WriteCertificates writes what RecoverEntry returns for each index from firstIndex to endIndex, and calls reportProgress with each.
// It also writes the rationales of each full certificate. If an entry fails, it keeps and counts the full certificate of an earlier run.
func (s *Source) WriteCertificates(ctx context.Context, outputDirectory string, firstIndex, endIndex uint64, reportProgress func(index uint64)) (*Report, error) {
	report := &Report{FirstIndex: firstIndex, EndIndex: endIndex, Redacted: []uint64{}, Failures: map[uint64]string{}}
	var mutex sync.Mutex
	finder := s.newRationaleFinder()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	nextIndex := firstIndex
	for ; nextIndex < endIndex && groupCtx.Err() == nil; nextIndex++ {
		index := nextIndex
		reportProgress(index)
		group.Go(func() error {
			certificate, err := s.RecoverEntry(index)
			path := GetCertificatePath(outputDirectory, index)
			if err := s.checkReplaceable(path, certificate); err != nil {
				return err
			}
			if err != nil && !errors.Is(err, client.ErrRedacted) && s.hasFullCertificate(path, index) {
				if !errors.Is(err, errUnconfirmedRedaction) {
					return nil
				}
				certificate, err = nil, fmt.Errorf("%w; the full certificate of an earlier run is kept", err)
			}
			var hasMissingText bool
			var rationaleErr error
			if rationalePath := getRationalePath(outputDirectory, index); err == nil {
				hasMissingText, rationaleErr = s.writeRationales(rationalePath, certificate, finder)
			} else if errors.Is(err, client.ErrRedacted) {
				rationaleErr = os.RemoveAll(rationalePath)
			}
			if rationaleErr != nil {
				return rationaleErr
			}
			mutex.Lock()
			switch {
			case hasMissingText:
				report.MissingRationales = append(report.MissingRationales, index)
			case errors.Is(err, client.ErrRedacted):
				report.Redacted = append(report.Redacted, index)
			case errors.Is(err, archive.ErrPruned):
				report.Expired = append(report.Expired, index)
			case err != nil:
				report.Failures[index] = err.Error()
			}
			mutex.Unlock()
			if certificate == nil {
				return nil
			}
			if err := durable.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
				return err
			}
			return verify.WriteCertificateFile(path, certificate)
		})
	}
	err := group.Wait()
	slices.Sort(report.Redacted)
	slices.Sort(report.Expired)
	slices.Sort(report.MissingRationales)
	if err == nil && nextIndex < endIndex {
		// The caller prints no report after an error, so the next run must meet each failure again.
		resumeIndex := slices.Min(slices.Concat([]uint64{nextIndex}, slices.Collect(maps.Keys(report.Failures)), report.MissingRationales))
		err = fmt.Errorf("%w; continue with --from %d", ctx.Err(), resumeIndex)
	}
	return report, err
}
