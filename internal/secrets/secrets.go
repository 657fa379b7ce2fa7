// Package secrets recognizes content that must not enter the log: credentials, and Terraform plans and states.
package secrets

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/internal/textfile"
	"golang.org/x/sync/errgroup"
)

const (
	// chunkBytes is the unit of parallel scanning.
	chunkBytes = 256 << 10
	// maxMatchBytes is the length of the longest credential that is recognized, and the overlap of chunks.
	maxMatchBytes = 8 << 10
	// maxEncodingDepth bounds nested archives, escapes and encodings.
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

// ScanContent returns a *Finding if content holds a secret, and another error if it is an archive that is too large or too deeply nested to scan.
func ScanContent(content []byte) error {
	scanner := &scanner{}
	return scanner.scanFile(content, 0)
}

// scanner holds the state of one ScanContent call.
type scanner struct {
	decompressedBytes atomic.Int64
}

func (s *scanner) scanFile(content []byte, depth int) error {
	if isBinaryPrivateKey(content) {
		return &Finding{Line: 1, Description: "a credential (private key in DER)"}
	}
	if err := s.scanMembers(content, depth); err != nil {
		return err
	}
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(content)))
	if err != nil {
		return err
	}
	// Without zero bytes, ASCII is also readable in UTF-16 that has no byte order mark, and in a tar archive.
	return s.scanText(bytes.ReplaceAll(bytes.ReplaceAll(text, make([]byte, 4), []byte(" ")), []byte{0}, nil), depth)
}

func isBinaryPrivateKey(content []byte) bool {
	const sequenceTag, versionHeader = "\x30", "\x02\x01"
	if !bytes.HasPrefix(content, []byte(sequenceTag)) || !bytes.Contains(content[:min(len(content), 6)], []byte(versionHeader)) {
		return false
	}
	_, pkcs8Err := x509.ParsePKCS8PrivateKey(content)
	_, pkcs1Err := x509.ParsePKCS1PrivateKey(content)
	_, ecErr := x509.ParseECPrivateKey(content)
	return pkcs8Err == nil || pkcs1Err == nil || ecErr == nil
}

// scanText searches text, and then the encodings in it. Each transformation keeps the line numbers.
func (s *scanner) scanText(text []byte, depth int) error {
	var tasks []func() error
	for start := 0; start < len(text); start += chunkBytes {
		tasks = append(tasks, func() error {
			if offset, description := loadRuleSet().findMatch(text, start, min(start+chunkBytes+maxMatchBytes, len(text))); description != "" {
				return moveFinding(&Finding{Line: 1, Description: description}, text[:offset])
			}
			return nil
		})
	}
	if depth < maxEncodingDepth {
		tasks = append(tasks, func() error {
			if unescaped := unescapeText(text); len(unescaped) < len(text) {
				return s.scanText(unescaped, depth+1)
			}
			return nil
		})
		for _, decode := range decoders {
			tasks = append(tasks, func() error { return s.scanEncoded(text, decode, depth) })
		}
	}
	return runTasks(tasks, len(text) > chunkBytes)
}

// runTasks returns the error of the first task that has one.
func runTasks(tasks []func() error, isParallel bool) error {
	results := make([]error, len(tasks))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, task := range tasks {
		if isParallel {
			group.Go(func() error {
				results[index] = task()
				return nil
			})
		} else if err := task(); err != nil {
			return err
		}
	}
	_ = group.Wait() // Each error is in results.
	return cmp.Or(results...)
}

// scanEncoded reports a finding on the line where its encoded part starts.
func (s *scanner) scanEncoded(text []byte, decode decoder, depth int) error {
	for offset, decoded := range decode(text) {
		if !hasText(decoded) && !hasArchivePrefix(decoded) && !isBinaryPrivateKey(decoded) {
			continue
		}
		err := s.scanFile(decoded, depth+1)
		if finding, isFinding := errors.AsType[*Finding](err); isFinding {
			finding.Line = 1
		}
		if err != nil {
			return moveFinding(err, text[:offset])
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
