package node

import "golang.org/x/sys/unix"

// readBirthTimeNs returns the creation time of a file, or 0 if its file system records none.
func readBirthTimeNs(path string) int64 {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
