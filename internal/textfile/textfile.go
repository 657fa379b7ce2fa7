// Package textfile reads text files as editors and spreadsheets save them, and stores messages as JSON.
package textfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/durable"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var textFormatExtensions = []string{".txtpb", ".textproto", ".textpb", ".pbtxt"}

// NewReader removes a byte order mark from source, and converts to UTF-8 if the mark indicates UTF-16.
func NewReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

// ReadMessage parses a file in the protobuf JSON mapping, or in the text format if it has one of textFormatExtensions.
// Unknown fields are an error.
func ReadMessage(path string, message proto.Message) error {
	maxBytes := int64(MaxMessageBytes)
	switch message.(type) {
	case *pb.Certificate, *pb.Draft:
		maxBytes = MaxCertificateBytes
	}
	content, err := ReadFile(path, maxBytes)
	if err != nil {
		return err
	}
	unmarshal, hint := protojson.Unmarshal, ""
	if slices.Contains(textFormatExtensions, strings.ToLower(filepath.Ext(path))) {
		unmarshal = prototext.Unmarshal
	} else if !json.Valid(content) {
		hint = "; it is not JSON, and the text format needs the extension .txtpb"
	}
	if err := unmarshal(content, message); err != nil {
		// The library puts a no-break space into its errors in some builds.
		return fmt.Errorf("parse %s: %s%s", path, strings.ReplaceAll(err.Error(), "\u00a0", " "), hint)
	}
	return nil
}

// WriteMessage stores the result of FormatMessage. A new file gets the given permissions.
func WriteMessage(path string, message proto.Message, permissions os.FileMode) error {
	content, err := FormatMessage(message)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content, permissions)
}

// FormatMessage returns a message in the protobuf JSON mapping, with the field names of the schema.
func FormatMessage(message proto.Message) ([]byte, error) {
	compact, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	// protojson varies its whitespace between builds on purpose; json.Indent does not.
	var indented bytes.Buffer
	if err := json.Indent(&indented, compact, "", "  "); err != nil {
		return nil, err
	}
	return append(indented.Bytes(), '\n'), nil
}
