#!/usr/bin/env bash
# Usage: save-cluster.sh DECLOG OUTPUT.tar.zst
#
# Runs a cluster with DECLOG, a build of release 0.4 or 0.5, and saves it at two stops. Needs Linux, jq and zstd.
#
#   sigterm/   8 validators in epoch 2, with archived entries, an applied, a failed and an open claim, a restriction, an observed domain,
#              a resolution and a label
#   sigkill/   the same log later: epoch 3, killed under load at different heights, while a waived lineage is quarantined
#
# Each has the cluster's directory, and what clients had received until that stop:
#
#   observed/log.jsonl          the output of `declog log --follow --json`
#   observed/certificates/      receipts and full certificates
#   observed/last-receipt.json  the receipt with the highest index
#   observed/stored.txt         the IDs of proposals whose storage was confirmed just before the stop
#   observed/rationales/INDEX   the output of `declog rationale INDEX --json`, for archived and recent entries
#   observed/redacted.txt       the index of a redacted entry
set -euo pipefail
declog=$(realpath "$1") output_path=$(realpath "$2")
# A membership change signs the validators' addresses, so the cluster has a loopback address of its own.
host=127.77.12.1 base_port=9400
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill -KILL 2>/dev/null || true; rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir -p observed/{certificates,rationales} saved
config=(--config cluster/client.toml)
keys=(--key cluster/operators/operator-0.key --key cluster/operators/operator-1.key)

start_cluster() {
	: >dev.log
	"$declog" dev --dir cluster "$@" >dev.log 2>&1 &
	dev_pid=$!
	while kill -0 $dev_pid && sleep 0.1; do grep -qx ready dev.log && return; done
	cat dev.log >&2
	exit 1
}

set_node_key() { sed -i "s/^$1 = .*/$1 = $2/" cluster/nodes/*/node.toml; }

get_node_pid() { jq ".nodes[] | select(.name == \"$1\").pid" cluster/cluster.json; }

apply_change() { "$declog" governance apply "${config[@]}" "${keys[@]}" "$@"; }

# submit_example EXAMPLE KEY saves the full certificate, and prints the entry's index.
submit_example() {
	{ "$declog" submit "cluster/examples/$1.json" "${config[@]}" --idempotency-key "$2" --json --full \
		--certificate "observed/certificates/$2.json" || [[ $? == [34] ]]; } | jq .index
}

# commit_change NAME commits the example's rule for the group NAME, with evidence of its own, and prints the entry's index.
commit_change() {
	mkdir "cluster/examples/$1-evidence"
	for file in approval.json reachability.json policy-hash.json audit.jsonl; do
		sed "s/checkout/$1/g" "cluster/examples/commit-evidence/$file" >"cluster/examples/$1-evidence/$file"
	done
	sed "s/checkout/$1/g; s/commit-evidence/$1-evidence/" cluster/examples/commit.json >"cluster/examples/$1.json"
	for kind in approval reachability; do
		"$declog" attest "${config[@]}" --kind "$kind" --resource "firewall/$1" --current "cluster/examples/$1-evidence/$kind.json" >&2
	done
	submit_example "$1" "$1"
}

claim_commit() { "$declog" gate "observed/certificates/$1.json" --proposal "cluster/examples/$1.json" --allow-simulation --claim-id run "${config[@]}"; }

# save_rationales KEY submits a change of its own that the judges reject, and prints the entry's index.
save_rationales() {
	echo "$1" >cluster/examples/note.txt
	jq --arg key "$1" '.change.resource += "-" + $key | .evidence += [{file: "note.txt", kind: "audit-log"}]' cluster/examples/refuse.json >cluster/examples/variant.json
	local index
	index=$(submit_example variant "$1")
	rm cluster/examples/variant.json
	"$declog" rationale "$index" "${config[@]}" --json >"observed/rationales/$index"
	echo "$index"
}

# start_clients starts load, canaries and a follower of the log.
start_clients() {
	"$declog" log "${config[@]}" --follow --json >observed/log.jsonl 2>/dev/null &
	client_pids=($!)
	"$declog" bench "${config[@]}" --workload small --rate 10 --duration 1m >/dev/null 2>&1 &
	client_pids+=($!)
	"$declog" canary --config cluster/canary.toml --generate 4 --rate 1 >/dev/null 2>&1 &
	client_pids+=($!)
	sleep 3
}

store_proposals() {
	for example in commit refuse; do
		"$declog" submit "cluster/examples/$example.json" "${config[@]}" --idempotency-key "$1-stored-$example" --detach
	done >>observed/stored.txt
}

save_stop() {
	kill -KILL "${client_pids[@]}" 2>/dev/null || true
	wait 2>/dev/null
	mkdir "saved/$1"
	cp -r cluster observed "saved/$1"
	rm -r "saved/$1"/cluster/{cluster.json,votes.csv,nodes/*/node.log}
}

cat >scenario.toml <<'END'
[cluster]
lineage_count = 8
block_interval_ms = 60

[archive]
segment_bytes = 65536
idempotency_window_ms = 6000
hot_window_bytes = 1048576
END

# The first start only creates keys and profiles. Short intervals make the hot window evict within seconds.
start_cluster --validators 8 --load-clients 2 --base-port $base_port --scenario scenario.toml
kill -TERM $dev_pid && wait $dev_pid
rm -r cluster/nodes/*/data cluster/examples
rm -rf cluster/nodes/*/watermarks cluster/archive
sed -i "s/127\.0\.0\.1/$host/g" cluster/*.toml cluster/genesis.json cluster/nodes/*/node.toml
sed -i 's/_rate = .*/_rate = 0.0/' cluster/nodes/*/node.toml
# These profiles outlast any run of the test.
jq '.configuration.parameters += {evidence_timeout_ms: "2500", snapshot_interval_blocks: "64"} |
	.configuration.profiles[].expires_at_ms = "5000000000000"' cluster/genesis.json >genesis.json
tee cluster/genesis.json cluster/nodes/*/genesis.json <genesis.json >/dev/null
for node in cluster/nodes/*; do "$declog" format --config "$node/node.toml"; done

start_cluster
commit_index=$(commit_change applied)
claim_commit applied
"$declog" record observed/certificates/applied.json --applied --claim-id run "${config[@]}"
submit_example refuse genesis-refusal >/dev/null
save_rationales archived-rationales >/dev/null
save_rationales other-archived-rationales >/dev/null
echo 'a note that must not be served' >note.txt
jq '.change.resource += "-redacted" | .evidence = [{file: "note.txt", kind: "audit-log"}]' cluster/examples/refuse.json >redacted.json
redacted_index=$({ "$declog" submit redacted.json "${config[@]}" --json || [[ $? == [34] ]]; } | jq .index)
"$declog" redact "$redacted_index" --all-items "${config[@]}" "${keys[@]}"
echo "$redacted_index" >observed/redacted.txt
submit_example escalate open-escalation >/dev/null
escalation_index=$(submit_example escalate genesis-escalation)
"$declog" escalations resolve "$escalation_index" --approve "${config[@]}" "${keys[@]}" --reason checked --certificate observed/certificates/resolution.json
"$declog" label "$commit_index" --valid "${config[@]}" "${keys[@]:0:2}"
apply_change --register-client pipeline="$("$declog" keygen pipeline.key)" --certificate observed/certificates/change.json
"$declog" bench "${config[@]}" --workload small --rate 5 --duration 40s >/dev/null 2>&1
for name in unclaimed failed open; do commit_change $name >/dev/null; done
claim_commit failed
"$declog" record observed/certificates/failed.json --failed --claim-id run "${config[@]}"
claim_commit open
"$declog" restrictions place 'firewall/frozen*' --reason freeze "${config[@]}" "${keys[@]:0:2}"
apply_change --observe access
"$declog" bench "${config[@]}" --workload small --rate 5 --duration 3s >/dev/null 2>&1 || true
apply_change --parameter cooldown_ms=10m --certificate observed/certificates/parameters.json
sleep 5
kill -TERM $dev_pid && wait $dev_pid

# Slow judges keep proposals pending at each stop.
set_node_key min_latency_ms 700
set_node_key max_latency_ms 1000
set_node_key hot_window_bytes 1073741824
start_cluster
start_clients
"$declog" get "$(tail -n 1 observed/log.jsonl | jq .index)" "${config[@]}" --certificate observed/last-receipt.json >/dev/null
save_rationales sigterm-rationales >/dev/null
store_proposals sigterm
kill -TERM $dev_pid && wait $dev_pid
save_stop sigterm

start_cluster
"$declog" member simulate --dir cluster --rotate validator-01
start_clients
"$declog" governance waive lineage-7 --for 1h "${config[@]}" "${keys[@]}"
save_rationales sigkill-rationales >/dev/null
grep -vE '(^|,)access,' cluster/votes.csv >retained.csv
apply_change --quarantine lineage-7 --retained-votes retained.csv --outage-reserve 0 --delta 0.05 --epsilon 0.2 --certificate observed/last-receipt.json
store_proposals quarantine
sleep 2
kill -KILL "$(get_node_pid validator-07)"
store_proposals sigkill
kill -KILL "$(get_node_pid validator-03)"
sleep 0.2
kill -KILL $dev_pid
save_stop sigkill

# The reserve file of release 0.5 holds no data.
tar --create --exclude=reserve --sort=name --owner=0 --group=0 --directory saved sigterm sigkill | zstd -19 --long=27 --force -o "$output_path"
