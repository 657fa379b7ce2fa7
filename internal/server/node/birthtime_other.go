//go:build !linux

package node

// readBirthTimeNs returns 0, so only the inode number identifies a file.
func readBirthTimeNs(string) int64 { return 0 }
