package history

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const faultLine = `{"fault":{"name":"partition","start_ms":1,"heal_ms":2}}`

func TestFilesAreMerged(t *testing.T) {
	recordedPath, editedPath := filepath.Join(t.TempDir(), "recorded"), filepath.Join(t.TempDir(), "edited")
	writer, err := Create(recordedPath)
	require.NoError(t, err)
	submission := &Submission{Key: "a", ProposalID: Digest{1}, Result: Decided, Receipt: &Receipt{Index: 7, LeafHash: Digest{2}}}
	writer.WriteRecord(Record{Submission: submission})
	require.NoError(t, writer.Close())
	if _, err := Create(recordedPath); !os.IsExist(err) {
		t.Errorf("Create on an existing file returned %v", err)
	}
	require.NoError(t, os.WriteFile(editedPath, []byte(byteOrderMark+faultLine+"\r\n\r\n"), 0o600))
	actual, err := ReadFiles(os.Open, recordedPath, editedPath)
	expected := &History{Submissions: []*Submission{submission}, Faults: []*Fault{{Name: "partition", StartMs: 1, HealMs: 2}}}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ReadFiles returned %+v and %v, expected %+v", actual, err, expected)
	}
}

func TestMalformedRecordsAreErrors(t *testing.T) {
	for _, line := range []string{faultLine[:20], `{"fault":{"heal":2}}`, `{"read":{"leaf_hash":"00"}}`} {
		if err := new(History).decodeRecords(strings.NewReader(faultLine + "\n" + line)); err == nil || !strings.HasPrefix(err.Error(), "record 2:") {
			t.Errorf("error for %s is %v, expected one that names record 2", line, err)
		}
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(faultLine)
	f.Add(`{"read":{"index":1,"leaf_hash":"` + Digest{}.String() + `","inclusion_proof":["AA=="]}}`)
	f.Fuzz(func(t *testing.T, content string) {
		var h History
		if err := h.decodeRecords(strings.NewReader(content + "\n" + faultLine)); err == nil && len(h.Faults) == 0 {
			t.Error("the last record was dropped without an error")
		}
	})
}
