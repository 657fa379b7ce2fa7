// Package secrets recognizes content that must not enter the log: credentials, and Terraform plans and states.
package secrets

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
)

const (
	// chunkBytes is the unit of parallel scanning.
	chunkBytes = 256 << 10
	// maxMatchBytes is the length of the longest credential that is recognized, and the overlap of chunks.
	maxMatchBytes = 8 << 10
	// maxEncodingDepth bounds nested archives, escapes and base64.
	maxEncodingDepth = 5
)

// Finding locates a secret without quoting it.
type Finding struct {
	// Line counts from 1. In an archive, it is the line of the decompressed content.
	Line int
	// Description is a noun phrase, such as "a credential (rule private-key)".
	Description string
}

func (f *Finding) Error() string { return fmt.Sprintf("line %d holds %s", f.Line, f.Description) }

// ScanContent returns a *Finding if content holds a secret, and another error if it is an archive that is too large to scan.
func ScanContent(content []byte) error {
	scanner := &scanner{}
	return scanner.scanFile(content, 0)
}

// scanText searches text, and then the encodings in it. Each transformation keeps the line numbers.
func (s *scanner) scanText(text []byte, depth int) error {
	results := make([]error, (len(text)+chunkBytes-1)/chunkBytes)
	if len(results) == 1 {
		return s.scanChunk(text, 0, len(text), depth)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		group.Go(func() error {
			results[index] = s.scanChunk(text, index*chunkBytes, min((index+1)*chunkBytes+maxMatchBytes, len(text)), depth)
			return nil
		})
	}
	_ = group.Wait() // Each error is in results.
	for _, err := range results {
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanChunk(text []byte, start, end, depth int) error {
	if offset, description := loadRuleSet().findMatch(text, start, end); description != "" {
		return moveFinding(&Finding{Line: 1, Description: description}, text[:offset])
	}
	if depth >= maxEncodingDepth {
		return nil
	}
	if unescaped := unescapeText(text[start:end]); len(unescaped) < end-start {
		if err := s.scanChunk(unescaped, 0, len(unescaped), depth+1); err != nil {
			return moveFinding(err, text[:start])
		}
	}
	for _, isURLSafe := range []bool{false, true} {
		for offset, decoded := range decodeBase64Runs(text[start:end], isURLSafe) {
			err := s.scanFile(decoded, depth+1)
			if finding, isFinding := errors.AsType[*Finding](err); isFinding {
				finding.Line = 1
			}
			if err != nil {
				return moveFinding(err, text[:start+offset])
			}
		}
	}
	return nil
}

// moveFinding adds the lines of precedingText to err, if that is a *Finding.
func moveFinding(err error, precedingText []byte) error {
	if finding, isFinding := errors.AsType[*Finding](err); isFinding {
		finding.Line += bytes.Count(precedingText, []byte("\n"))
	}
	return err
}
