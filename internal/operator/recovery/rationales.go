package recovery

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/offline"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// rationaleFile holds the rationales of the votes on one entry.
type rationaleFile struct {
	Rationales []audit.Rationale `json:"rationales"`
}

func getRationalePath(outputDirectory string, index uint64) string {
	return GetCertificatePath(filepath.Join(outputDirectory, "rationales"), index)
}

// newRationaleFinder returns a Finder whose FindText blocks until it has called done.
func (s *Source) newRationaleFinder() *rationale.Finder {
	return rationale.NewFinder(s.Verifier.GetLatestEpoch(), s.Archive.GetRationaleIndex(), func(sealed *pb.RationaleBundle, done func([]byte, error)) {
		done(offline.Read(s.Archive, func(r *archive.Reader) ([]byte, error) { return r.GetPackedRationales(sealed) }))
	}, func(entry *pb.Entry, done func(*bundle.Bundle, error)) { done(s.readBundle(entry)) })
}

// writeRationales writes the rationales of a verified full certificate, if it has any. It keeps the texts of an earlier run.
func (s *Source) writeRationales(path string, certificate *pb.Certificate, finder *rationale.Finder) (hasMissingText bool, err error) {
	references, err := verify.ListRationales(certificate)
	if err != nil || len(references) == 0 {
		return false, err
	}
	queries, err := rationale.ListQueries(certificate)
	if err != nil {
		return false, err
	}
	// Otherwise the finder would restore the evidence for each text. If that fails, it reports the error for each.
	if evidence, err := s.readBundle(certificate.GetEntry()); err == nil {
		key := rationale.DeriveKey(evidence)
		for index := range queries {
			queries[index].Key = key
		}
	}
	var earlier, file rationaleFile
	if content, err := os.ReadFile(path); err == nil {
		_ = json.Unmarshal(content, &earlier) // A text is used only if it has the signed digest.
	}
	validators := s.Verifier.GetLatestEpoch().FindEpoch(certificate.GetEntry().GetEpoch()).Validators
	for _, reference := range references {
		voter := validators[reference.Validator]
		recovered := audit.Rationale{Validator: voter.GetName(), Lineage: voter.GetLineage(), Verdict: audit.FormatEnum(reference.Verdict)}
		if position := slices.IndexFunc(earlier.Rationales, func(r audit.Rationale) bool {
			leaves, _ := hex.DecodeString(r.Leaves) // Malformed leaves match no text.
			return reference.MatchesText([]byte(r.Text), leaves)
		}); position >= 0 {
			recovered.Text, recovered.Leaves = earlier.Rationales[position].Text, earlier.Rationales[position].Leaves
		} else {
			finder.FindAnyText(rationale.SelectQueries(queries, reference), func(text rationale.Text, err error) {
				if recovered.Text, recovered.Leaves = string(text.Content), hex.EncodeToString(text.Leaves); errors.Is(err, rationale.ErrNotDurable) {
					recovered.Error = "no archived bundle has the text"
				} else if err != nil {
					recovered.Error = err.Error()
				}
			})
		}
		file.Rationales, hasMissingText = append(file.Rationales, recovered), hasMissingText || recovered.Error != ""
	}
	content, err := json.MarshalIndent(file, "", "  ")
	if err == nil {
		err = durable.CreateDirectory(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return false, err
	}
	return hasMissingText, durable.WriteFile(path, content, 0o600)
}
