//go:build !amd64

package batchverify

// IsSupported reports whether ConfirmBatch can confirm anything on this processor.
func IsSupported() bool { return false }

// ConfirmBatch reports true only if all entries are valid. A false result says nothing about any of them.
func ConfirmBatch([]Entry) bool { return false }
