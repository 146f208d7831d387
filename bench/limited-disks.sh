# shellcheck shell=bash
# A cluster in which every disk is a device of its own in memory, whose reads and writes the kernel
# limits. Needs root and cgroup v1's blkio.
# shellcheck source=bench/common.sh
source "$(dirname "$0")/common.sh"

GROUP=/sys/fs/cgroup/blkio/${SCRATCH##*/}
DIR=$SCRATCH/keyfall
MOUNTS=()
DEVICES=()

clean_up() {
    limit_disks 0 "${DEVICES[@]}"
    [[ ! -d $DIR ]] || "$KEYFALL" dev down --dir "$DIR"
    PIDS=()
    ((${#MOUNTS[@]} == 0)) || umount --lazy "${MOUNTS[@]}"
    MOUNTS=() DEVICES=()
    [[ ! -d $GROUP ]] || rmdir "$GROUP"
    rm -rf "${SCRATCH:?}"/*
}
trap 'clean_up; rmdir "$SCRATCH"' EXIT

# Mounts a disk at each place, and sets DEVICES to their numbers.
make_disks() {
    local place image
    mkdir "$SCRATCH/images"
    mount -t tmpfs -o size=80% tmpfs "$SCRATCH/images"
    MOUNTS=("$SCRATCH/images") DEVICES=()
    for place; do
        image=$SCRATCH/images/${#DEVICES[@]}
        truncate -s 8G "$image"
        mkfs.ext4 -q -J size=16 "$image"
        mkdir -p "$place"
        mount -o loop,discard "$image" "$place"
        MOUNTS=("$place" "${MOUNTS[@]}")
        DEVICES+=("$(mountpoint -d "$place")")
    done
}

# Runs a command under the disks' limits.
limited() {
    (echo "$BASHPID" >"$GROUP/cgroup.procs" && "$@")
}

# Takes the options of `dev up`. Sets PLACES to the disks' folders, and ENDPOINTS.
start_on_disks() {
    local nodes place
    quietly "$KEYFALL" dev up --dir "$DIR" --port "$PORT" ${CODE:+--set "code=$CODE"} "$@"
    "$KEYFALL" dev down --dir "$DIR"
    nodes=$("$KEYFALL" dev nodes --dir "$DIR" --json)
    mapfile -t PLACES < <(jq -r '.[].disks[]?' <<<"$nodes")
    for place in "${PLACES[@]}"; do mv "$place" "$place.first"; done
    make_disks "${PLACES[@]}"
    for place in "${PLACES[@]}"; do cp -a "$place.first/." "$place" && rm -r "$place.first"; done
    mkdir "$GROUP"
    limited quietly "${SERVERS[@]}" "$KEYFALL" dev up --dir "$DIR"
    read_pids
    export KEYFALL_CONFIG=$DIR/admin.toml
    ENDPOINTS=$(jq -r 'map(.s3_url // empty) | join(",")' <<<"$nodes")
}

# limit_disks MB_PER_S DEVICE...: zero lifts the limit.
limit_disks() {
    local device
    [[ -d $GROUP ]] || return 0
    for device in "${@:2}"; do
        awk -v device="$device" -v mb="$1" 'BEGIN {printf "%s %d\n", device, mb * 1e6}' | tee "$GROUP"/blkio.throttle.{read,write}_bps_device >/dev/null
    done
}
