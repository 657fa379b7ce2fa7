#!/usr/bin/env bash
# Usage: save-cluster.sh DECLOG OUTPUT.tar.zst
#
# Runs a cluster with DECLOG, a build of commit f8f4870, and saves it at two stops. Needs Linux, jq and zstd.
#
#   sigterm/   8 validators in epoch 1, after configuration changes, a suspension, a resolution and a label
#   sigkill/   the same log later: 7 validators in epoch 2, killed under load at different heights
#
# Each has the cluster's directory, and what clients had verified until that stop:
#
#   observed/log.jsonl      the output of `declog log --follow --json`
#   observed/certificates/  receipts and full certificates
#   observed/stored.txt     the IDs of proposals whose storage was confirmed just before the stop
set -euo pipefail
declog=$(realpath "$1") output_path=$(realpath "$2")
# A membership change signs the validators' addresses, so the cluster has a loopback address of its own.
host=127.77.12.1 base_port=9400
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill -KILL 2>/dev/null; rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir -p observed/certificates saved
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

# submit_example EXAMPLE KEY saves both certificates, and prints the entry's index.
submit_example() {
	local command=("$declog" submit "cluster/examples/$1.json" "${config[@]}" --idempotency-key "$2" --json)
	"${command[@]}" --certificate "observed/certificates/$2-receipt.json" >/dev/null || [[ $? == [34] ]]
	{ "${command[@]}" --certificate "observed/certificates/$2-full.json" --full || [[ $? == [34] ]]; } | jq .index
}

run_load() { "$declog" bench "${config[@]}" --workload small --rate "$1" --duration "$2" >/dev/null 2>&1; }

# start_clients STOP starts load, a follower of the log, and a loop that keeps the receipt of the latest entry.
start_clients() {
	"$declog" log "${config[@]}" --follow --json >observed/log.jsonl 2>/dev/null &
	client_pids=($!)
	"$declog" bench "${config[@]}" --workload small --rate 15 --duration 1m >/dev/null 2>&1 &
	client_pids+=($!)
	sleep 2
	while true; do
		"$declog" get "$(tail -n 1 observed/log.jsonl | jq .index)" "${config[@]}" --timeout 1s --certificate latest.json &&
			mv latest.json "observed/certificates/$1-latest-receipt.json"
	done >/dev/null 2>&1 &
	client_pids+=($!)
}

store_proposals() {
	for example in commit refuse; do
		"$declog" submit "cluster/examples/$example.json" "${config[@]}" --idempotency-key "$1-stored-$example" --detach
	done >>observed/stored.txt
}

save_stop() {
	kill -KILL "${client_pids[@]}"
	wait 2>/dev/null
	mkdir "saved/$1"
	cp -r cluster observed "saved/$1"
	rm -r "saved/$1"/cluster/{cluster.json,votes.csv,nodes/*/node.log}
}

cat >scenario.toml <<'END'
[cluster]
lineage_count = 4
block_interval_ms = 60

[archive]
segment_bytes = 16384
idempotency_window_ms = 6000
hot_window_bytes = 1048576
END

# The first start only creates keys and profiles. Short intervals make the hot window evict within seconds.
start_cluster --validators 8 --load-clients 2 --base-port $base_port --scenario scenario.toml
kill -TERM $dev_pid && wait $dev_pid
rm -r cluster/nodes/*/data cluster/examples
sed -i "s/127\.0\.0\.1/$host/g" cluster/*.toml cluster/genesis.json cluster/nodes/*/node.toml
jq '.configuration.parameters += {evidence_timeout_ms: "2500", snapshot_interval_blocks: "64"}' cluster/genesis.json >genesis.json
tee cluster/genesis.json cluster/nodes/*/genesis.json <genesis.json >/dev/null

start_cluster
commit_index=$(submit_example commit genesis-commit)
submit_example refuse genesis-refusal >/dev/null
escalation_index=$(submit_example escalate genesis-escalation)
"$declog" escalations resolve "$escalation_index" --approve "${config[@]}" "${keys[@]}" --reason checked --certificate observed/certificates/resolution.json
"$declog" label "$commit_index" --valid "${config[@]}" "${keys[@]:0:2}"
"$declog" governance suspend firewall "${config[@]}" "${keys[@]:0:2}" --certificate observed/certificates/suspension.json
# These profiles outlast any run of the test.
"$declog" governance apply "${config[@]}" "${keys[@]}" --resume firewall --votes cluster/votes.csv --valid-for 876000h \
	--register-client pipeline="$("$declog" keygen pipeline.key)" --place-hold inquiry=0 --certificate observed/certificates/change.json
submit_example commit configured-commit >/dev/null
run_load 5 50s
kill -TERM $dev_pid && wait $dev_pid

# Slow judges keep proposals pending at each stop.
set_node_key min_latency_ms 700
set_node_key max_latency_ms 1000
set_node_key hot_window_bytes 1073741824
start_cluster
start_clients sigterm
store_proposals sigterm
kill -TERM $dev_pid && wait $dev_pid
save_stop sigterm

start_cluster
"$declog" member simulate --dir cluster --remove validator-07 --rotate validator-01
grep -v validator-07 cluster/votes.csv >votes.csv
"$declog" governance apply "${config[@]}" "${keys[@]}" --votes votes.csv --valid-for 876000h
submit_example commit second-epoch-commit >/dev/null
# The profile of one domain has expired in any run of the test.
grep -v -e firewall -e deletion votes.csv >access-votes.csv
"$declog" governance apply "${config[@]}" "${keys[@]}" --votes access-votes.csv --valid-for 30s
start_clients sigkill
kill -KILL "$(get_node_pid validator-05)"
sleep 1
"$declog" governance apply "${config[@]}" "${keys[@]}" --revoke-client pipeline --certificate observed/certificates/last-change.json
sleep 1.5
store_proposals sigkill
kill -KILL "$(get_node_pid validator-03)"
sleep 0.2
kill -KILL $dev_pid
save_stop sigkill

tar --create --sort=name --owner=0 --group=0 --directory saved sigterm sigkill | zstd -19 --long=27 --force -o "$output_path"
