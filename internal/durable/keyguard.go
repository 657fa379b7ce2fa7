package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
)

// maxKeyOffset bounds the bytes of a file that are searched for a key, which may follow certificates or comments.
const maxKeyOffset = 64 << 10

// ErrPrivateKey means that a write would destroy a private key.
var ErrPrivateKey = errors.New("the file holds a private key, which is never overwritten")

// privateKeyHeader matches the first line of a PEM private key, also after a byte order mark.
var privateKeyHeader = regexp.MustCompile(`(?m)^[^!-~]*-----BEGIN [A-Z0-9 ]*PRIVATE KEY-----`)

// CheckReplaceable returns an error if path, or the target of a link, is a regular file that holds a private key or cannot be read.
func CheckReplaceable(path string) error {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || info.Size() == 0) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxKeyOffset))
	if err == nil && privateKeyHeader.Match(bytes.ReplaceAll(content, []byte{0}, nil)) { // UTF-16 has a zero byte in each character.
		return fmt.Errorf("write %s: %w", path, ErrPrivateKey)
	}
	return err
}
