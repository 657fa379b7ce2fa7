package gateway

import (
	"log"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// V6-93: only the default logger has a queue in front of standard error.
func TestStandardErrorOfAChildGoesToTheDefaultLogger(t *testing.T) {
	var output strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&output)
	server := ServerConfig{Command: []string{"sh", "-c", "echo starting >&2"}}
	newTransport := require.Value(prepareCommandTransport(&Config{}, server))
	connection := require.Value(newTransport().Connect(t.Context())).(*childConnection)
	defer connection.Close()
	if <-connection.exited; output.String() != "starting\n" {
		t.Errorf("the default logger got %q, expected the child's standard error", output.String())
	}
}
