package storage

import "syscall"

// readFaults are the errors for a bad sector, for corrupt metadata, and for a wrong checksum of the file system.
var readFaults = []error{syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG}
