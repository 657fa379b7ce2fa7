package calibration

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// VoteRecord is one row of a votes file. A field is empty if the file lacks its column.
type VoteRecord struct {
	ItemID, PolicyDigest             string
	Validator, Lineage, JudgeVersion string
	// Sources is in ascending order.
	Sources []string
	Vote    *pb.Vote
	// JudgedAt is at the latest the file's modification time.
	JudgedAt time.Time
}

// ReadVotesFile is ReadVotes for a file, and sets Votes.ModifiedAt.
func ReadVotesFile(path string, committee []*pb.Validator) (*Votes, error) {
	return new(votesReader).readVotesFile(path, committee)
}

// ReadVotesFileForChange is ReadVotesFile for the committee after a configuration change. It skips the rows of the ignored validators.
// A row may have another weight, which affects no verdict, and any attributes if its validator is quarantined.
func ReadVotesFileForChange(path string, committee []*pb.Validator, ignored ...string) (*Votes, error) {
	return (&votesReader{isForChange: true, ignoredNames: ignored}).readVotesFile(path, committee)
}

// ReadVotesForChange is ReadVotesFileForChange for a stream.
func ReadVotesForChange(source io.Reader, committee []*pb.Validator, ignored ...string) (*Votes, error) {
	return (&votesReader{isForChange: true, ignoredNames: ignored}).readVotes(source, committee)
}

func (r *votesReader) readVotesFile(path string, committee []*pb.Validator) (votes *Votes, err error) {
	err = readFile(path, func(source io.Reader, modifiedAt time.Time) error {
		if votes, err = r.readVotes(source, committee); err == nil {
			votes.ModifiedAt = modifiedAt
		}
		return err
	})
	return votes, err
}

// ReadVoteRecords calls handleRecord for each row of a votes file, which need not have every validator's vote on every case.
func ReadVoteRecords(path string, handleRecord func(VoteRecord)) error {
	return readFile(path, func(source io.Reader, modifiedAt time.Time) error {
		return readRows(source, func(source row) error {
			vote, err := source.parseVote()
			if err != nil {
				return err
			}
			dated, cells := labelledCase{judgedAt: modifiedAt}, source.cells
			if err := dated.addJudgedAt(cells[columnJudgedAt]); err != nil {
				return err
			}
			handleRecord(VoteRecord{
				ItemID: cells[columnItem], PolicyDigest: strings.ToLower(cells[columnPolicyDigest]),
				Validator: cells[columnValidator], Lineage: cells[columnLineage], JudgeVersion: cells[columnJudgeVersion],
				Sources: parseSources(cells[columnSource]), Vote: vote, JudgedAt: dated.judgedAt,
			})
			return nil
		})
	})
}

func readFile(path string, read func(source io.Reader, modifiedAt time.Time) error) error {
	file, err := textfile.OpenFile(path, textfile.MaxRecordsBytes)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := read(file, info.ModTime()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
