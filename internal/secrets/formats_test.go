package secrets

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// The reader of a zip member has the methods of a zlib reader, but expects no header.
func TestZlibStreamIsScannedAfterATruncatedZipArchive(t *testing.T) {
	for number := range 20 { // A sync.Pool may drop a reader.
		var archive, stream bytes.Buffer
		zipWriter, zlibWriter := zip.NewWriter(&archive), zlib.NewWriter(&stream)
		require.Value(fmt.Fprintln(require.Value(zipWriter.Create("note.txt")), "note", number))
		require.NoError(t, zipWriter.Close())
		require.NoError(t, ScanContent(archive.Bytes()[:archive.Len()-30])) // It lacks the directory.

		require.Value(fmt.Fprintf(zlibWriter, "DB_PASSWORD=example-value\n%0200d", number))
		require.NoError(t, zlibWriter.Close())
		require.ErrorContains(t, ScanContent(stream.Bytes()), "holds a credential")
	}
}
