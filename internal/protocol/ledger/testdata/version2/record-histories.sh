#!/usr/bin/env bash
# Usage: record-histories.sh SOURCE OUTPUT_DIRECTORY [TEST_PATTERN]
#
# Runs scenarios_test.go in a copy of SOURCE, a checkout of commit d22e779, and records each ledger. Needs zstd.
# A file holds size-delimited messages: the Genesis, then a Block and the resulting Checkpoint for each height,
# and an EpochProof before the first block of each later epoch.
# With the TEST_PATTERN '^Test' it also records that commit's own tests, whose histories are too large to keep.
# The skipped tests write to the ledger's fields or bypass the harness.
set -euo pipefail
mkdir -p "$2"
OUTPUT_DIRECTORY=$(realpath "$2")
export OUTPUT_DIRECTORY
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp -r --no-preserve=mode "$1/." "$work_directory"
cp "$(dirname "$0")/scenarios_test.go" "$work_directory/internal/protocol/ledger"
cd "$work_directory/internal/protocol/ledger"

# The last expression lets the harness continue after an entry that the verifier of that commit refuses.
sed -i 's/BlockHeader{Version: signing.FormatVersion, Epoch: genesis.Epoch/BlockHeader{Version: 2, Epoch: c.Log.GetEpoch()/
	s/^\tresult := h.ledger.Execute(header, batch)/&\n\th.recordMessages(\&pb.Block{Header: header, Payload: payload}, result.Checkpoint)/
	s/^\tentries  *\[\]Entry/&\n\thistoryPath string/
	s/^\t\tif err != nil {/\t\tif false {/' harness_test.go
skip_pattern='BeforeCountsAreHalved|FloodOf|ResolvedAtMostOnce|WithoutWideningBudget|KeyIsDecidedOnce|DecidesOnce|ForgottenKeys'
skip_pattern+='|PerChangeAreLimited|BlockRemovesFirst|OneHourPerDay'
go test -count 1 -run "${3:-^TestScenario}" -skip "$skip_pattern" .
zstd --quiet --force --rm -19 -T4 "$OUTPUT_DIRECTORY"/*.binpb
