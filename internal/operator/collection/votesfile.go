package collection

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/operator/calibration"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// headerLine starts with the columns of buildRowKey, which must be the same when a run resumes.
const headerLine = calibration.UncheckedHeader + ",judged_at,meets_obligations,min_distance\n"

var columnNames = strings.Split(strings.TrimSpace(headerLine), ",")

var earlierHeaders = []string{calibration.UncheckedHeader, calibration.UncheckedHeader + ",judged_at,meets_obligations"}

func buildRowKey(planned *plannedCase, validator *pb.Validator) []string {
	return []string{
		planned.id, planned.policy.Source.GetDomain(), planned.Truth, validator.GetName(), validator.GetLineage(),
		validator.GetJudgeVersion(), formatPolicyDigest(planned.policy),
	}
}

// formatRows returns one line per validator. caseCells are the columns from meets_obligations on.
func formatRows(planned *plannedCase, validators []*pb.Validator, caseCells ...string) ([]byte, error) {
	rows := make([][]string, len(validators))
	for index, validator := range validators {
		vote := planned.votes[index]
		verdict := strings.ToLower(strings.TrimPrefix(vote.GetVerdict().String(), "VERDICT_"))
		rows[index] = append(buildRowKey(planned, validator), verdict, formatAbstentionReason(vote.Vote),
			fmt.Sprint(validator.GetWeight()), strings.Join(validator.GetSources(), ";"), strings.Join(strings.Fields(planned.Name), " "))
		rows[index] = append(append(rows[index], formatJudgedAt(vote.judgedAt)), caseCells...)
	}
	var text bytes.Buffer
	err := csv.NewWriter(&text).WriteAll(rows)
	return text.Bytes(), err
}

func formatJudgedAt(judgedAt time.Time) string { return judgedAt.UTC().Format(time.RFC3339) }

func (c *plannedCase) formatMeetsObligations() string {
	return strconv.FormatBool(len(c.unmetObligations) == 0)
}

// formatAbstentionReason returns "" for an endorsement or a rejection.
func formatAbstentionReason(vote *pb.Vote) string {
	if vote.GetVerdict() != pb.Verdict_VERDICT_ABSTAIN {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(vote.GetAbstentionReason().String(), "ABSTENTION_REASON_"))
}

// removeCompleted deletes from pending each case whose rows are all in the file, and returns the offset after them.
func removeCompleted(path string, validators []*pb.Validator, pending map[string]*plannedCase) (int64, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return 0, err
	}
	reader := csv.NewReader(file)
	if header, _ := reader.Read(); !slices.Equal(header, columnNames) && !slices.Contains(earlierHeaders, strings.Join(header, ",")) {
		return 0, errors.New("it does not have the header that this command writes")
	}
	lastByte := make([]byte, 1)
	if _, err := file.ReadAt(lastByte, info.Size()-1); err != nil {
		return 0, err
	}
	completeBytes := reader.InputOffset()
	var planned *plannedCase
	for rowIndex := 0; ; rowIndex++ {
		record, err := reader.Read()
		if isTorn := reader.InputOffset() == info.Size() && lastByte[0] != '\n'; isTorn || errors.Is(err, io.EOF) {
			return completeBytes, nil
		} else if err != nil {
			return 0, err
		}
		line, _ := reader.FieldPos(0)
		validatorIndex := rowIndex % len(validators)
		if validatorIndex == 0 {
			if planned = pending[record[0]]; planned == nil {
				return 0, fmt.Errorf("line %d: case %s is repeated, or was edited or removed", line, record[slices.Index(columnNames, "case")])
			}
		}
		for column, expected := range buildRowKey(planned, validators[validatorIndex]) {
			if record[column] != expected {
				return 0, fmt.Errorf("line %d: %s is %q, but %q in this run", line, columnNames[column], record[column], expected)
			}
		}
		if validatorIndex == len(validators)-1 {
			delete(pending, planned.id)
			planned.isCompleted, completeBytes = true, reader.InputOffset()
		}
	}
}

// upgradeVotesFile adds the missing columns to the first completeBytes of a file with one of earlierHeaders, and returns
// their new length. A vote without judged_at is as old as the file. It leaves any other file unchanged.
func upgradeVotesFile(path string, completeBytes int64, casesByID map[string]*plannedCase) (int64, error) {
	if completeBytes == 0 {
		return 0, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := csv.NewReader(io.LimitReader(file, completeBytes))
	header, err := reader.Read()
	if err != nil || slices.Equal(header, columnNames) {
		return completeBytes, err
	}
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	rows, err := reader.ReadAll()
	if err != nil {
		return 0, err
	}
	for index, row := range rows {
		if !slices.Contains(header, "judged_at") {
			row = append(row, formatJudgedAt(info.ModTime()), casesByID[row[0]].formatMeetsObligations())
		}
		rows[index] = append(row, "") // Its min_distance is unknown.
	}
	text := bytes.NewBufferString(headerLine)
	if err := csv.NewWriter(text).WriteAll(rows); err != nil {
		return 0, err
	}
	return int64(text.Len()), durable.WriteFile(path, text.Bytes(), 0o644)
}

// openVotesFile returns the file for appending after its first completeBytes.
func openVotesFile(path string, completeBytes int64, casesByID map[string]*plannedCase) (*os.File, error) {
	completeBytes, err := upgradeVotesFile(path, completeBytes, casesByID)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	if err = file.Truncate(completeBytes); err == nil && completeBytes == 0 {
		_, err = file.WriteString(headerLine)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
