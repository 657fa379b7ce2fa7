package devnet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	votesFile = "votes.csv"
	// maxRetainedValidators limits the votes file to about 15 MB. That of 64 validators would have 11 million rows.
	maxRetainedValidators = 16
)

// judgedCase is one calibration case with each validator's verdict.
type judgedCase struct {
	id, domain string
	isValid    bool
	verdicts   []pb.Verdict
}

// replaceVotes keeps the previous votes file under the sequence of the configuration before next, which may never be installed.
func (d *Deployment) replaceVotes(next *genesis.Log, cases []judgedCase) error {
	path := filepath.Join(d.ClientDirectory, votesFile)
	err := os.Link(path, filepath.Join(d.ClientDirectory, fmt.Sprintf("votes-%d.csv", next.Sequence-1)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := writeVotes(path+".tmp", next.Validators, cases); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// writeVotes stores the votes behind the profiles, from which a quarantine derives new ones.
func writeVotes(path string, validators []*pb.Validator, cases []judgedCase) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	// A csv.Writer keeps its first error for Error.
	writer := csv.NewWriter(file)
	_ = writer.Write([]string{"item_id", "domain", "truth", "validator", "lineage", "verdict", "meets_obligations", "abstention_reason"})
	truthNames, verdictNames := map[bool]string{true: "valid", false: "invalid"}, map[pb.Verdict]string{}
	reasonNames := map[pb.Verdict]string{pb.Verdict_VERDICT_ABSTAIN: "uncertain"}
	for number, name := range pb.Verdict_name {
		verdictNames[pb.Verdict(number)] = strings.ToLower(strings.TrimPrefix(name, "VERDICT_"))
	}
	for _, judged := range cases {
		for index, validator := range validators {
			verdict := judged.verdicts[index]
			_ = writer.Write([]string{judged.id, judged.domain, truthNames[judged.isValid], validator.GetName(), validator.GetLineage(), verdictNames[verdict], "true", reasonNames[verdict]})
		}
	}
	writer.Flush()
	return errors.Join(writer.Error(), file.Close())
}
