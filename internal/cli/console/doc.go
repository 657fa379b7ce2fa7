// Package console holds the flags, exit codes and output that several groups of commands share.
package console
