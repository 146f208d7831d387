# shellcheck shell=bash
# Shared by the scripts in this folder: a scratch folder, the servers, and one line of figures a load.

KEYFALL=$(realpath "${KEYFALL:-target/release/keyfall}")
SERVERS=(taskset -c "${SERVER_CPUS:-0-11}")
CLIENT=(taskset -c "${CLIENT_CPUS:-12-15}")
PORT=${PORT:-20001}
SCRATCH=$(mktemp -d "${TMPDIR:-/tmp}/keyfall-bench.XXXXXX")
PIDS=()
set -o errtrace
trap 'echo "${BASH_SOURCE[0]}:$LINENO failed: $BASH_COMMAND" >&2' ERR
trap 'stop_servers; rm -rf "$SCRATCH"' EXIT

stop_servers() {
    ((${#PIDS[@]})) || return 0
    disown -a
    kill -KILL "${PIDS[@]}"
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
start_keyfall() {
    local nodes
    "${SERVERS[@]}" "$KEYFALL" dev up --dir "$SCRATCH/keyfall" --port "$PORT" --nodes "${1:-${NODES:-5}}" \
        &>"$SCRATCH/log" || { cat "$SCRATCH/log" >&2; return 1; }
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

# measure LABEL OPTIONS...: runs a load, and prints its rate, p99 and the servers' CPU a request.
measure() {
    local before report
    before=$(server_cpu_us)
    report=$(bench run "${@:2}" --read-back 0 --json 2>/dev/null) || true
    jq -r --arg name "$1" --argjson cpu $(($(server_cpu_us) - before)) '
        (.checks.wrong_answers) as $wrong | [.overall.reads, .overall.writes | select(.requests > 0)]
        | "\($name): \(map(.good_per_s) | add | round)/s, p99 \(map(.p99_ms) | max) ms, "
        + "\($cpu / (map(.requests) | add) | round) us CPU, "
        + "\(map(.errors) | add) errors, \($wrong) wrong"' <<<"$report"
}
