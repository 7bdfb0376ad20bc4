# What .ci/run and .ci/nightly share: steps that run side by side, each with a log of its own.
# A step that fails stops no other, and `report` names all that failed.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
# Nothing is built twice here, a panic names its line without debug information, and optimising
# across codegen units costs more than it saves the tests. journal/build-times.md has the figures.
export CARGO_INCREMENTAL=0 CARGO_PROFILE_DEV_DEBUG=false CARGO_PROFILE_DEV_LTO=off
unset TALLYFOLD_TOOLS
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
logs=$target/logs/$(basename "$0")
rm -rf "$logs" && mkdir -p "$logs" || exit

# How many steps run at once. Each has eight cores and 12 GiB, since tests with real clocks fail when starved.
cores=$(nproc)
memory_gib=$(awk '/^MemTotal/ {print int($2 / 1048576)}' /proc/meminfo)
slots=$((cores / 8 < memory_gib / 12 ? cores / 8 : memory_gib / 12))
slots=$((slots > 1 ? slots : 1))

# The shapes of key that tests/promises/keys.py knows.
key_shapes=(meter_time no_version text_key clustered_key meter_only scattered time_only no_key)

# step NAME [VARIABLE=VALUE...] COMMAND...: runs the command, and prints its whole log once it has ended.
step() {
    local name=$1 began=$SECONDS status=0 outcome=passed
    echo "=== ${SECONDS}s: $name begins: ${*:2}"
    # The mark comes first, so that a step that is killed counts as failed.
    touch "$logs/$name.failed"
    # Bash makes a command in the background ignore SIGINT, which some tests send.
    env --default-signal=INT,QUIT "${@:2}" </dev/null >"$logs/$name.log" 2>&1 || status=$?
    if ((status)); then outcome=FAILED; else rm "$logs/$name.failed"; fi
    {
        flock 9
        printf '%-22s %s %5d s\n' "$name" $outcome $((SECONDS - began)) >&9
        echo "=== ${SECONDS}s: $name $outcome"
        cat "$logs/$name.log"
    } 9>>"$logs/summary"
    return $status
}

# beside NAME COMMAND...: starts a step in the background, as soon as a slot is free. `wait` awaits them all.
beside() {
    while (($(jobs -rp | wc -l) >= slots)); do sleep 1; done
    step "$@" &
}

has_failed() { [[ -e $logs/$1.failed ]]; }

# Ends the run with the tail of each failed step's log, and a line for every step.
report() {
    wait
    local mark failed=()
    for mark in "$logs"/*.failed; do
        [[ -e $mark ]] || continue
        failed+=("$(basename "$mark" .failed)")
        echo "=== the end of ${mark%.failed}.log"
        tail -n 40 "${mark%.failed}.log"
    done
    echo "=== the steps, whose logs are in $logs"
    cat "$logs/summary"
    ((${#failed[@]} == 0)) || { echo "=== ${SECONDS}s: FAILED: ${failed[*]}"; exit 1; }
    echo "=== ${SECONDS}s: all passed"
    exit 0
}
