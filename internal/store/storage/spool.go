package storage

import (
	"errors"
	"io/fs"
)

const spoolDirectoryName = "rationales"

// GetRationaleSpool returns the directory in which rationales await their upload. It is outside the hot window.
func (s *Store) GetRationaleSpool() *ObjectDirectory {
	return &ObjectDirectory{s.root.getChild(spoolDirectoryName)}
}

// IsRationaleSpoolFull reports whether the latest MeasureRationaleSpool found an eighth of the hot window. It does not block.
func (s *Store) IsRationaleSpoolFull() bool {
	return s.spoolBytes.Load() > s.hotBytes/partitionsPerWindow
}

// MeasureRationaleSpool updates the result of IsRationaleSpoolFull.
func (s *Store) MeasureRationaleSpool() error {
	spool, totalBytes := s.GetRationaleSpool(), uint64(0)
	keys, err := spool.List("")
	if err != nil {
		return err
	}
	for _, key := range keys {
		if info, err := spool.root.fs.Stat(spool.root.getPath(key)); err == nil {
			totalBytes += uint64(info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.spoolBytes.Store(totalBytes)
	return nil
}
