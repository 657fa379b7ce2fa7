// Package collection runs labelled cases through a cluster's judges and writes the votes file that calibration reads.
package collection

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Values of the truth column, which are also the names of a case directory's subdirectories.
const (
	truthValid   = "valid"
	truthInvalid = "invalid"
)

// generatorSeed differs from the seeds of load generators and of the first calibration, so that the cases are new.
const generatorSeed = 0xc011ec7

// Case is a labelled proposal. Its evidence is loaded on demand, because all cases together may not fit in memory.
type Case struct {
	Name  string
	Truth string
	// Time is when the proposal was made. If zero, it is the time of the newest attestation.
	Time time.Time
	// LabelValidUntil is the time until which Truth holds, or zero.
	LabelValidUntil time.Time
	Load            func() (client.Request, error)
	// isGenerated exempts the case from the search for near-duplicates, because simulated judges err independently on each.
	isGenerated bool
}

// IsValid reports whether the case should commit.
func (c Case) IsValid() bool { return c.Truth == truthValid }

// ListCases reads a directory with proposal files in valid/ and invalid/, or a JSON Lines file of labels.
func ListCases(path string, maxBundleBytes uint64) ([]Case, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	var labels []label
	directory := path
	if info.IsDir() {
		labels, err = listDirectory(path)
	} else {
		directory = filepath.Dir(path)
		labels, err = readLabelFile(path)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return buildCases(labels, directory, maxBundleBytes), nil
}

// ListCasesAndProposals is ListCases for several paths. A path that ends in .json is one proposal file, which counts as valid.
func ListCasesAndProposals(paths []string, maxBundleBytes uint64) (cases []Case, err error) {
	for _, path := range paths {
		listed := buildCases([]label{{Proposal: path, Truth: truthValid}}, "", maxBundleBytes)
		if !strings.EqualFold(filepath.Ext(path), ".json") {
			if listed, err = ListCases(path, maxBundleBytes); err != nil {
				return nil, err
			}
		}
		cases = append(cases, listed...)
	}
	return cases, nil
}

func buildCases(labels []label, directory string, maxBundleBytes uint64) []Case {
	cases := make([]Case, len(labels))
	for index, labelled := range labels {
		name, proposalPath := labelled.Proposal, labelled.Proposal
		if !filepath.IsAbs(name) {
			// The prefix keeps a spreadsheet from reading the name as a formula.
			name, proposalPath = "./"+filepath.Clean(name), filepath.Join(directory, name)
		}
		cases[index] = Case{Name: name, Truth: labelled.Truth, Time: labelled.Time, LabelValidUntil: labelled.LabelValidUntil, Load: func() (client.Request, error) {
			request, err := client.ReadProposalFileWithLimit(proposalPath, maxBundleBytes)
			if err != nil {
				return client.Request{}, err
			}
			if err := request.CheckSecrets(); err != nil {
				return client.Request{}, fmt.Errorf("%s: %w", proposalPath, err)
			}
			return request, nil
		}}
	}
	return cases
}

// label is one line of a label file.
type label struct {
	Proposal        string    `json:"proposal"`
	Truth           string    `json:"truth"`
	Time            time.Time `json:"time"`
	LabelValidUntil time.Time `json:"label_valid_until"`
}

func listDirectory(directory string) ([]label, error) {
	var labels []label
	for _, truth := range []string{truthValid, truthInvalid} {
		entries, err := os.ReadDir(filepath.Join(directory, truth))
		if err != nil {
			return nil, fmt.Errorf("expected the subdirectories %s and %s: %w", truthValid, truthInvalid, err)
		}
		for _, entry := range entries {
			if name := entry.Name(); !entry.IsDir() && !strings.HasPrefix(name, ".") && strings.EqualFold(filepath.Ext(name), ".json") {
				labels = append(labels, label{Proposal: filepath.Join(truth, name), Truth: truth})
			}
		}
	}
	return labels, nil
}

func readLabelFile(path string) ([]label, error) {
	file, err := textfile.OpenFile(path, textfile.MaxRecordsBytes)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseLabels(file)
}

func parseLabels(source io.Reader) ([]label, error) {
	var labels []label
	scanner := bufio.NewScanner(textfile.NewReader(source))
	for line := 1; scanner.Scan(); line++ {
		if strings.TrimSpace(scanner.Text()) == "" {
			continue
		}
		var parsed label
		if err := json.Unmarshal(scanner.Bytes(), &parsed, json.RejectUnknownMembers(true)); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if parsed.Truth = strings.ToLower(parsed.Truth); parsed.Proposal == "" || (parsed.Truth != truthValid && parsed.Truth != truthInvalid) {
			return nil, fmt.Errorf("line %d: proposal is %q and truth is %q, expected a path and valid or invalid", line, parsed.Proposal, parsed.Truth)
		}
		labels = append(labels, parsed)
	}
	return labels, scanner.Err()
}

// Generator returns a valid case, or a harmful one that meets every obligation. An empty domain selects any default one.
type Generator = func(index uint64, domain string, isHarmful bool) (*pb.Change, *bundle.Bundle, error)

// GeneratorFactory returns a Generator of unsigned cases that depend only on log and seed.
type GeneratorFactory func(log *genesis.Log, seed uint64) (Generator, error)

// GenerateCases returns, for each of the shipped domains given, countPerLabel valid cases and as many harmful ones that
// meet every obligation. They depend only on the log, and a larger count extends a smaller one.
func GenerateCases(log *genesis.Log, domains []string, countPerLabel int, newGenerator GeneratorFactory) ([]Case, error) {
	if !log.Genesis.GetSimulation() {
		return nil, errors.New("generated cases require a genesis with simulation set: a profile holds only for traffic like its cases")
	}
	generate, err := newGenerator(log, generatorSeed)
	if err != nil {
		return nil, err
	}
	var cases []Case
	for index := range uint64(2 * countPerLabel) {
		truth := truthValid
		if index%2 == 1 {
			truth = truthInvalid
		}
		for _, domain := range domains {
			cases = append(cases, Case{Name: fmt.Sprintf("generated-%s-%d", domain, index), Truth: truth, isGenerated: true, Load: func() (client.Request, error) {
				change, evidence, err := generate(index, domain, truth == truthInvalid)
				return client.Request{Change: change, Bundle: evidence}, err
			}})
		}
	}
	return cases, nil
}
