package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
)

// scrubFileBytes is the size at which one call of Scrub stops reading startup files. Its last file may exceed it.
const scrubFileBytes = 4 << 20

const scrubBufferBytes = 128 << 10

// startupFile is a checksummed file that only a start reads, with a copy of its payload in memory.
// Without the scrub, its damage would stay unnoticed until that start needs it.
type startupFile struct {
	directory directory
	name      string
	payload   []byte
	// version is 0 for signing.BaseVersion.
	version uint32
}

// loadRootFiles keeps the payloads of the identity and of the epochs, which do not change while the store is in use.
func (s *Store) loadRootFiles() error {
	for _, name := range append([]string{s.rootNames[epochsFileName]}, identityFileNames[:]...) {
		if payload, version, err := s.root.readVersioned(name); err == nil {
			s.rootFiles = append(s.rootFiles, startupFile{s.root, name, payload, version})
		} else if !isDataLoss(err) {
			return err
		}
	}
	return nil
}

// scrubStartupFiles verifies the next files in a cycle, and rewrites the damaged ones.
func (s *Store) scrubStartupFiles() error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	files, buffer := slices.Concat(s.rootFiles, s.snapshots.currentFiles), make([]byte, scrubBufferBytes)
	for count, readBytes := 0, 0; count < len(files) && readBytes < scrubFileBytes; count++ {
		s.scrubbedFileIndex = (s.scrubbedFileIndex + 1) % len(files)
		file := files[s.scrubbedFileIndex]
		readBytes += len(file.payload)
		err := file.directory.verifyChecksum(file.name, buffer)
		if isDataLoss(err) {
			s.logger.Error("rewriting a damaged file", "path", file.directory.getPath(file.name), "error", err)
			err = s.runSticky(func() error {
				version := max(file.version, signing.BaseVersion)
				if err := file.directory.writeVersioned(file.name, file.payload, version); err != nil {
					return err
				}
				return file.directory.sync()
			})
		}
		if err != nil {
			return fmt.Errorf("scrub %s: %w", file.name, err)
		}
	}
	return nil
}

// verifyChecksum is readChecksummed for a caller that needs no payload. It reads through buffer.
func (d directory) verifyChecksum(name string, buffer []byte) error {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	end, checksum := info.Size()-checksumBytes, computeChecksum(0, nil)
	for offset := int64(0); offset < end; offset += int64(len(buffer)) {
		chunk := buffer[:min(int64(len(buffer)), end-offset)]
		if _, err := file.ReadAt(chunk, offset); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, castagnoliTable, chunk)
	}
	if end >= 1 {
		count, err := file.ReadAt(buffer[:checksumBytes], end)
		if count < checksumBytes {
			return err
		}
		if binary.BigEndian.Uint32(buffer) == checksum {
			return nil
		}
	}
	return fmt.Errorf("%w: checksum mismatch in %s", ErrCorrupt, d.getPath(name))
}

// scrubRedactions makes the next Flush rewrite a damaged file.
func (s *Store) scrubRedactions() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if s.savedRedactions == nil || countRedactions(s.savedRedactions.list) == 0 {
		return nil
	}
	_, err := s.root.readChecksummed(s.rootNames[redactionsFileName])
	if !isDataLoss(err) {
		return err
	}
	s.logger.Error("rewriting a damaged file", "path", s.root.getPath(s.rootNames[redactionsFileName]), "error", err)
	s.savedRedactions = nil
	return nil
}
