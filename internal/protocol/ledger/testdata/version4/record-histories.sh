#!/usr/bin/env bash
# Usage: record-histories.sh SOURCE OUTPUT_DIRECTORY [MAX_KIB]
#
# Runs the ledger's tests in a copy of SOURCE, a checkout of release 0.4 or 0.5, and records each ledger in the format of
# ../version2/record-histories.sh. It keeps the histories of at most MAX_KIB compressed (default 48). Needs zstd.
# The skipped tests write to the ledger's fields or bypass the harness.
set -euo pipefail
mkdir -p "$2"
OUTPUT_DIRECTORY=$(realpath "$2") recorder_path=$(realpath "$(dirname "$0")/../version2/scenarios_test.go")
export OUTPUT_DIRECTORY
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp -r --no-preserve=mode "$1/." "$work_directory"
cd "$work_directory/internal/protocol/ledger"

{
	echo 'package ledger'
	printf 'import "%s"\n' fmt os path/filepath strings google.golang.org/protobuf/{encoding/protodelim,proto} \
		github.com/pilgrim-cloud/declog/{internal/require,signing/signingtest}
	sed -n '/^func (h \*harness) recordMessages/,/^}/p' "$recorder_path"
} >recorder_test.go
sed -i 's/^\tresult := h.ledger.Execute(header, batch)/&\n\th.recordMessages(\&pb.Block{Header: header, Payload: payload}, result.Checkpoint)/
	s/^\tentries  *\[\]Entry/&\n\thistoryPath string/' harness_test.go
sed -i 's/^func (h \*harness) enterNextEpoch.*/&\n\th.recordMessages(\&pb.EpochProof{Membership: h.ledger.GetNextMembership(), Certificate:\
h.CertifyHeader(\&pb.BlockHeader{Version: h.blockVersion, Epoch: h.Log.GetEpoch(), Checkpoint: h.ledger.GetCheckpoint()})})/' epoch_test.go
skip_pattern='RangeThatItsRetrySearches|ForgottenKeys|CooldownOfItsEpoch|FloodOf|BeforeCountsAreHalved|KeyIsDecidedOnce'
skip_pattern+='|DecidesOnce|BlockRemovesFirst|RevokedExpiry|WithoutWideningBudget|WaiverOfARemovedLineage'
# Parallel subtests could choose the same file name.
go test -count 1 -parallel 1 -skip "$skip_pattern" .
find "$OUTPUT_DIRECTORY" -name '*.binpb' -size +8M -delete
zstd --quiet --force --rm -15 -T4 "$OUTPUT_DIRECTORY"/*.binpb
find "$OUTPUT_DIRECTORY" -name '*.zst' -size "+${3:-48}k" -delete
