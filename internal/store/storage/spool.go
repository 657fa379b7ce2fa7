package storage

const spoolDirectoryName = "rationales"

// GetRationaleSpool returns the directory in which release 0.3 kept the rationales that awaited their upload. It is outside the hot window.
func (s *Store) GetRationaleSpool() *ObjectDirectory {
	return &ObjectDirectory{s.root.getChild(spoolDirectoryName)}
}
