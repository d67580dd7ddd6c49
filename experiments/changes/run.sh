#!/usr/bin/env bash
# Times changes under builds of tidemark, in turns: run.sh OLD NEW. The last build's lab makes the load for all.
#
#   median  lab bench, at 60 and 1,500 changes a second
#   crowd   RATE (6,000) a second, spread over the members, beside 1,000 followers
#   routers 1,000 a second to 200 followers of every table; not run by default
#   large   60 a second beside one change of 60 MiB, with three followers at 5 MB/s
#   idle    each member's cores with 3,000 stubs, on the ports from FIRST_PORT (11000), and no work; not run by default
#   busy    large, in a table that the small changes touch; not run by default
#
# ROWS, TURNS and SEED choose what runs. CORES is for the last two rows. A turn of two builds takes about 3 minutes.
set -euo pipefail
work=$(mktemp -d)
lab=${!#} cores=${CORES:-0-5} load=${LOAD:-$work/changes} started=()
stop() {
	for pid in "${started[@]}"; do kill "$pid" && wait "$pid" || true; done 2>/dev/null
	started=()
	rm -rf "$work/cluster"
}
trap 'stop; rm -rf "$work"' EXIT
[ -x "$load" ] || go build -C "$(dirname "$0")" -o "$load" .
"$lab" lab gen --out "$work/fleet" --seed "${SEED:-1}" --scale "${SCALE:-0.1}" --servers 12 --duration 1s --rate 300 --stats=false >/dev/null 2>&1
awk 'NR%40==0' "$work/fleet/placement.jsonl" >"$work/sample"

# start runs a store and three routers. The servers are external, so no load is confirmed.
start() {
	taskset -c "$cores" "$1" up --dir "$work/cluster" --servers 0 --routers 3 >/dev/null 2>&1 &
	started=($!)
	until [ -f "$work/cluster/cluster.json" ]; do kill -0 $!; sleep 0.1; done
	stores=$(jq -r '[.stores[].url] | join(",")' "$work/cluster/cluster.json")
	"$1" import --external --stores "$stores" "$work/fleet/placement.jsonl" >/dev/null 2>&1
}
write() { taskset -c "$cores" "$load" -stores "$stores" -sample "$work/sample" "$@"; }
# total sums a metric over the members.
total() { for url in ${stores//,/ }; do curl -s "$url/metrics"; done | awk -v name="$1" '$1 == name {sum += $2} END {print sum + 0}'; }

median() {
	"$lab" lab bench --binary "$1" --seed "${SEED:-1}" --scale 0.1 --routers 4 --rate 10000 --changes 60,1500 --duration 15s 2>/dev/null |
		jq -j '"at \(.change_rate), ms: p50 \(.change_p50_ms)  p99 \(.change_p99_ms)  violations \(.violations)  stolen cores \(.stolen_cores);  "'
}
crowd() {
	start "$1"
	taskset -c "$cores" "$lab" lab follow --stores "$stores" --followers 1000 --tables quiet --rate 0.2 --for 600s >/dev/null 2>&1 &
	started=($! "${started[@]}")
	until [ "$(total tidemark_feedserver_subscribers)" -ge 1003 ]; do kill -0 $!; sleep 0.5; done
	sleep 2
	local before
	before=$(total process_cpu_seconds_total)
	write -rate "${RATE:-6000}" | tr -d '\n'
	echo "  members' CPU $(jq -n "$(total process_cpu_seconds_total) - $before | round") s"
}
routers() {
	start "$1"
	taskset -c "$cores" "$lab" lab follow --stores "$stores" --followers 200 --rate 1000 --for 6s --json 2>/dev/null | jq -c .
}
idle() {
	GOMAXPROCS=8 "$1" up --dir "$work/cluster" --servers 0 --routers 1 >/dev/null 2>&1 &
	started=($!)
	until [ -f "$work/cluster/cluster.json" ]; do kill -0 $!; sleep 0.1; done
	stores=$(jq -r '[.stores[].url] | join(",")' "$work/cluster/cluster.json")
	for first in $(seq "${FIRST_PORT:-11000}" 125 $((${FIRST_PORT:-11000} + 2999))); do
		GOMAXPROCS=1 "$1" lab stubs --dir "$work/cluster/$first" --unsynced --stores "$stores" --identity "$(jq -r .identity "$work/cluster/cluster.json")" \
			$(seq "$first" $((first + 124)) | sed 's/.*/s&=127.0.0.1:&/') >/dev/null 2>&1 &
		started=($! "${started[@]}")
		sleep 0.04
	done
	until [ "$(curl -s "${stores%%,*}/v1/servers" | grep -o '"up"' | wc -l)" -ge 3000 ]; do kill -0 $!; sleep 0.5; done
	sleep 3
	local before
	before=$(total process_cpu_seconds_total)
	sleep 10
	echo "cores a member $(jq -n "($(total process_cpu_seconds_total) - $before) / 30 * 1000 | round / 1000")"
}
large() {
	start "$1"
	write -rate 60 -writers 600 -for 10s -large 60 -links 0,5000000,5000000,5000000 "${@:2}"
}
busy() { large "$1" -busy; }

for _ in $(seq "${TURNS:-1}"); do
	for row in ${ROWS:-median crowd large}; do
		for build in "$@"; do
			"$row" "$build" >"$work/line"
			echo "$row $(basename "$build") (load $(cut -d' ' -f1 /proc/loadavg)): $(cat "$work/line")"
			stop
		done
	done
done
