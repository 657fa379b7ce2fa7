// Package secrets recognizes content that must not enter the log: credentials, and Terraform plans and states.
package secrets

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/pilgrim-cloud/declog/internal/textfile"
)

const (
	// chunkBytes is the unit of parallel scanning.
	chunkBytes = 256 << 10
	// maxMatchBytes is the length of the longest credential that is recognized, and the overlap of chunks.
	maxMatchBytes = 8 << 10
	// minDistinctBytes is less than any encoding of a credential has. Text with fewer, such as 3333, can decode to itself.
	minDistinctBytes = 8
	// minCachedPartBytes bounds the size of cleanParts.
	minCachedPartBytes = 256
	// maxRetainedBufferBytes bounds the buffers that one decoder leaves to the next.
	maxRetainedBufferBytes = 4 << 10
	// maxEncodingDepth bounds nested archives and encodings. Only the work limit bounds nested escapes.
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

// ScanContent returns a *Finding if content holds a secret, and another error if it cannot be scanned.
func ScanContent(content []byte) error { return newUnlimitedScanner().scanContent(content) }

// Scanner scans one message within limits. It is not safe for concurrent use.
type Scanner struct {
	getContextError    func() error
	extraWorkers       *semaphore.Weighted
	remainingWorkBytes atomic.Int64
	// itemLimitBytes is the value of remainingWorkBytes below which the current item is refused.
	itemLimitBytes int64
	// decompressedBytes is the size of the open members.
	decompressedBytes int
	// cleanParts holds the digests of the current item's large decoded parts, because several decoders can yield the same one.
	cleanParts map[contentDigest]bool
}

// NewScanner returns a Scanner that uses up to workerCount goroutines. It stops when ctx ends, or when the bytes that it
// has read, decoded and allocated exceed maxWorkBytes.
func NewScanner(ctx context.Context, maxWorkBytes int64, workerCount int) *Scanner {
	s := &Scanner{getContextError: ctx.Err, cleanParts: map[contentDigest]bool{}, extraWorkers: semaphore.NewWeighted(int64(max(workerCount-1, 0)))}
	s.remainingWorkBytes.Store(maxWorkBytes)
	return s
}

func newUnlimitedScanner() *Scanner {
	return NewScanner(context.Background(), math.MaxInt64, runtime.GOMAXPROCS(0))
}

// cleanDigests holds the digests of recent content without a secret. Retries and the changes of one plan repeat their items.
// A digest is two hashes under the random digestSeeds of this process. SHA-256 would take a third of the time of a scan.
var (
	cleanDigests, _ = lru.New[contentDigest, struct{}](4096)
	digestSeeds     = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
)

type contentDigest [2]uint64

func hashContent(content []byte) contentDigest {
	return contentDigest{maphash.Bytes(digestSeeds[0], content), maphash.Bytes(digestSeeds[1], content)}
}

func (s *Scanner) scanContent(content []byte) error {
	digest := hashContent(content)
	if _, isClean := cleanDigests.Get(digest); isClean {
		return nil
	}
	s.itemLimitBytes = s.remainingWorkBytes.Load() - baseItemWorkBytes - maxWorkPerItemByte*int64(len(content))
	clear(s.cleanParts)
	err := runWithRecovery(func() error { return s.scanFile(content, 0) })
	if err = cmp.Or(s.addWork(0), err); err == nil { // A decoder can have dropped the error of addWork.
		cleanDigests.Add(digest, struct{}{})
	}
	return err
}

func (s *Scanner) scanFile(content []byte, depth int) error {
	if err := s.addWork(len(content)); err != nil || len(content) == 0 { // Most streams that occur by chance are empty.
		return err
	}
	if isBinaryPrivateKey(content) {
		return &Finding{Line: 1, Description: "a credential (private key in DER)"}
	}
	if err := s.scanMembers(content, depth); err != nil {
		return err
	}
	if content[0] < utf8.RuneSelf && bytes.IndexByte(content, 0) < 0 { // It has no byte order mark, and needs no copy.
		return s.scanText(content, depth, false)
	}
	text := bytes.NewBuffer(make([]byte, 0, len(content)+bytes.MinRead))
	if _, err := text.ReadFrom(textfile.NewReader(bytes.NewReader(content))); err != nil {
		return err
	}
	// Without zero bytes, ASCII is also readable in UTF-16 that has no byte order mark, and in a tar archive.
	return s.scanText(removeZerosInPlace(text.Bytes()), depth, true)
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
// It may overwrite text if isCopy is set.
func (s *Scanner) scanText(text []byte, depth int, isCopy bool) error {
	for {
		if err := s.matchRules(text); err != nil {
			return err
		}
		indexed := newIndexedText(text)
		lacksEscapes := indexed.hasProperties(lacksBackslash | lacksPercentSign | lacksOtherEscapes)
		if err := s.scanEncoded(indexed, depth); err != nil || lacksEscapes {
			return err
		}
		if !isCopy {
			text, isCopy = bytes.Clone(text), true
		}
		unescaped := unescapeInPlace(text)
		if len(unescaped) == len(text) {
			return nil
		}
		text = unescaped
	}
}

func (s *Scanner) matchRules(text []byte) error {
	var tasks []func() error
	for start := 0; start < len(text); start += chunkBytes {
		tasks = append(tasks, func() error {
			if offset, description := loadRuleSet().findMatch(text, start, min(start+chunkBytes+maxMatchBytes, len(text)), s.addWork); description != "" {
				return moveFinding(&Finding{Line: 1, Description: description}, text[:offset])
			}
			return s.addWork(0)
		})
	}
	tasks = append(tasks, func() error { return s.scanAWSSecretKeys(text) })
	return s.runTasks(tasks, len(text) > chunkBytes)
}

// digestLengths are the lengths in bytes of common digests, which can start with an archive's magic number by chance.
// A short credential compresses to such lengths too, so a stream with a valid header is refused anyway.
var digestLengths = []int{16, 20, 32, 48, 64}

// scanEncoded reports a finding on the line where its encoded part starts.
func (s *Scanner) scanEncoded(text *indexedText, depth int) (err error) {
	scanPart := func(offset int, decoded []byte) bool {
		if err = s.scanDecoded(decoded, depth); err == nil {
			return true
		}
		if finding, isFinding := errors.AsType[*Finding](err); isFinding {
			finding.Line = 1
		}
		err = moveFinding(err, text.bytes[:offset])
		return false
	}
	for _, decode := range decoders { // They run sequentially, so that each depth holds one decoded copy.
		if decode(text, scanPart); err != nil {
			break
		}
		if cap(text.symbols)+cap(text.decoded) > maxRetainedBufferBytes {
			text.symbols, text.decoded = nil, nil
		}
	}
	return err
}

func (s *Scanner) scanDecoded(decoded []byte, depth int) (err error) {
	if err := s.addWork(len(decoded)); err != nil {
		return err
	}
	if len(decoded) >= minCachedPartBytes {
		digest := hashContent(decoded)
		if s.cleanParts[digest] {
			return nil
		}
		defer func() { s.cleanParts[digest] = err == nil }()
	}
	switch isText := hasText(decoded); {
	case isText && depth >= maxEncodingDepth:
		if countDistinctBytes(decoded) < minDistinctBytes {
			return nil
		}
		return errDeepNesting
	case isText || hasArchivePrefix(decoded) || isBinaryPrivateKey(decoded):
		err = s.scanFile(decoded, depth+1)
	default:
		err = s.scanEmbeddedStreams(decoded, maxEncodedZstdBytes, depth+1)
	}
	if errors.Is(err, errUnscannable) && slices.Contains(digestLengths, len(decoded)) && !hasText(decoded) && !hasRefusedStream(decoded, len(decoded)) {
		return nil
	}
	return err
}

func countDistinctBytes(content []byte) (count int) {
	var seen alphabet
	for _, character := range content {
		if !seen[character] {
			seen[character], count = true, count+1
		}
	}
	return count
}

// moveFinding adds the lines of precedingText to err, if that is a *Finding.
func moveFinding(err error, precedingText []byte) error {
	if finding, isFinding := errors.AsType[*Finding](err); isFinding {
		finding.Line += bytes.Count(precedingText, []byte("\n"))
	}
	return err
}
