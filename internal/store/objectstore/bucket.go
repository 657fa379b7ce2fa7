// Package objectstore has the interface of a validator's object store, and its implementation on the S3 API.
package objectstore

import (
	"errors"
	"io"
	"io/fs"
)

// Bucket is one validator's object store. Its methods block, and are safe for concurrent use. Keys are slash-separated.
// A read of an absent object returns fs.ErrNotExist, and a read beyond its end io.ErrUnexpectedEOF.
type Bucket interface {
	// Put replaces an object atomically. It returns once the object is durable.
	Put(key string, data []byte) error
	Get(key string) ([]byte, error)
	GetRange(key string, offset, length uint64) ([]byte, error)
	// List returns the sorted keys of the objects and subdirectories in a directory, which need not exist.
	List(directoryKey string) ([]string, error)
	// ListVersions returns, by key, a text for each object in a directory that changes with its size and its content.
	ListVersions(directoryKey string) (map[string]string, error)
	Delete(key string) error
}

var ErrUnreadable = errors.New("the object store refuses a read")

var ErrCorruptObject = errors.New("object is corrupt")

func IsLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrCorruptObject)
}
