# shellcheck shell=bash
# Shared by the scripts in this folder: a scratch folder, the servers, and one line of figures a load.

KEYFALL=$(realpath "${KEYFALL:-target/release/keyfall}")
SERVERS=(taskset -c "${SERVER_CPUS:-0-11}")
CLIENT=(taskset -c "${CLIENT_CPUS:-12-15}")
PORT=${PORT:-20001}
SCRATCH=$(mktemp -d "${TMPDIR:-/tmp}/keyfall-bench.XXXXXX")
PIDS=()
set -o errtrace
shopt -s inherit_errexit
trap 'echo "${BASH_SOURCE[0]}:$LINENO failed: $BASH_COMMAND" >&2' ERR
trap 'stop_servers; rm -rf "$SCRATCH"' EXIT

# Runs a command, and shows what it said only if it fails.
quietly() {
    local said
    said=$("$@" 2>&1) || { echo "$said" >&2; return 1; }
}

stop_servers() {
    ((${#PIDS[@]})) || return 0
    disown -a
    kill -KILL "${PIDS[@]}" || echo "a server had ended by itself" >&2
    for pid in "${PIDS[@]}"; do
        # The ports stay taken until the last thread has gone, which may be long after the first.
        while compgen -G "/proc/$pid/task/*/fd/*" >/dev/null; do sleep 0.1; done
    done
    PIDS=()
    rm -rf "${SCRATCH:?}"/*
    sync -f "$SCRATCH"
}

read_pids() {
    mapfile -t PIDS < <("$KEYFALL" dev nodes --dir "$SCRATCH/keyfall" --json | jq '.[].pid // empty')
}

# Sets PIDS, and TARGET to the options that aim `keyfall bench` at the cluster.
# CODE=3+3 or CODE=4+2 stores shards, and needs NODES=7 or more.
start_keyfall() {
    local nodes
    quietly "${SERVERS[@]}" "$KEYFALL" dev up --dir "$SCRATCH/keyfall" --port "$PORT" --nodes "${1:-${NODES:-5}}" \
        ${CODE:+--set "code=$CODE"}
    nodes=$("$KEYFALL" dev nodes --dir "$SCRATCH/keyfall" --json)
    read_pids
    export KEYFALL_CONFIG=$SCRATCH/keyfall/admin.toml
    "$KEYFALL" tenant create acme --json >"$SCRATCH/tenant.json"
    TARGET=(--endpoint "$(jq -r 'map(.s3_url // empty) | join(",")' <<<"$nodes")")
    TARGET+=(--credentials "$SCRATCH/tenant.json")
}

# The servers' CPU time so far, in microseconds.
server_cpu_us() {
    for pid in "${PIDS[@]}"; do cat "/proc/$pid/stat"; done |
        awk -v hz="$(getconf CLK_TCK)" '{ticks += $14 + $15} END {printf "%.0f\n", ticks * 1e6 / hz}'
}

bench() {
    "${CLIENT[@]}" "$KEYFALL" bench "$@" "${TARGET[@]}"
}

# Runs a load, and prints its report as JSON. A report may have errors, but no report is a failure.
run_load() {
    local said=$SCRATCH/said.$BASHPID
    { bench run "$@" --json 2>"$said" || true; } | grep . || { cat "$said" >&2; return 1; }
}

# measure LABEL OPTIONS...: runs a load, and prints its rate, p99 and the servers' CPU a request.
measure() {
    local before report
    before=$(server_cpu_us)
    report=$(run_load "${@:2}" --read-back 0)
    jq -r --arg name "$1" --argjson cpu $(($(server_cpu_us) - before)) '
        (.checks.wrong_answers) as $wrong | [.overall.reads, .overall.writes | select(.requests > 0)]
        | "\($name): \(map(.good_per_s) | add | round)/s, p99 \(map(.p99_ms) | max) ms, "
        + "\($cpu / (map(.requests) | add) | round) us CPU, "
        + "\(map(.errors) | add) errors, \($wrong) wrong"' <<<"$report"
}
