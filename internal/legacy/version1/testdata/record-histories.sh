#!/usr/bin/env bash
# Usage: record-histories.sh SOURCE OUTPUT_DIRECTORY
#
# Runs the ledger's tests in a copy of SOURCE, a checkout of commit f8f4870, and records each ledger that starts at genesis.
# A file holds size-delimited messages: the Genesis, then a Block and the resulting Checkpoint for each height.
# The directory histories has a selection of at most 300 KB each, made by code coverage.
# The skipped tests write to the ledger's fields, bypass the payload or use another signature scheme.
set -euo pipefail
mkdir -p "$2"
OUTPUT_DIRECTORY=$(realpath "$2")
export OUTPUT_DIRECTORY
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp -r --no-preserve=mode "$1/." "$work_directory"
cd "$work_directory/internal/protocol/ledger"

sed -i 's/^\tverifyOnce sync.Once/&\n\tpayload []byte/; s/&Batch{/&payload: payload, /' batch.go
sed -i 's/^\tpreloadedSum uint64/&\n\thistoryPath string/; s/^\tresult.Checkpoint, l.result = l.checkpoint, nil/&\n\tl.recordBlock(batch.payload)/' ledger.go
cat >record.go <<'END'
package ledger

import (
	"os"
	"regexp"
	"runtime/debug"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (l *Ledger) recordBlock(payload []byte) {
	messages := []proto.Message{&pb.Block{Header: l.header, Payload: payload}, l.checkpoint}
	if l.header.GetHeight() == 1 {
		testName := regexp.MustCompile(`ledger\.Test(\w+)`).FindSubmatch(debug.Stack())[1]
		file := require.Value(os.CreateTemp(os.Getenv("OUTPUT_DIRECTORY"), string(testName)+"-*.binpb"))
		file.Close()
		l.historyPath, messages = file.Name(), append([]proto.Message{l.log.Genesis}, messages...)
	}
	if l.historyPath == "" {
		return
	}
	file := require.Value(os.OpenFile(l.historyPath, os.O_WRONLY|os.O_APPEND, 0))
	defer file.Close()
	for _, message := range messages {
		require.Value(protodelim.MarshalTo(file, message))
	}
}
END
go test -count 1 -run '^Test' -skip 'BeforeCountsAreHalved|FloodOfAttempts|FloodOfDissents|ResolvedAtMostOnce|Ed25519' .
