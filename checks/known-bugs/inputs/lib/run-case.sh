#!/usr/bin/env bash
# Ships a case's control input and then its trigger input to a cluster of one site, and compares the counts.
# A case defines send_input, whose $1 is "control" or "trigger", and the variables below, and then sources this file.
# shellcheck disable=SC2317 # The cases, a trap and wait_until call the functions.
: "${ranking_definitions:?}" "${expected_counts:?}"
set -u

if [ $# -ne 2 ]; then
    echo "usage: $0 PRODUCT_ROOT BASE_PORT" >&2
    exit 2
fi
edgetopk=$1/bin/edgetopk
coordinator_url=http://127.0.0.1:$2
site_url=http://127.0.0.1:$(($2 + 100))
case_directory=$(cd "$(dirname "$0")" && pwd)
temporary_directory=$(mktemp -d) || exit 2
cluster_pid=
timeout_seconds=120

stop_cluster() {
    if [ -n "$cluster_pid" ]; then
        kill "$cluster_pid" 2>/dev/null
        wait "$cluster_pid" 2>/dev/null
    fi
    rm -rf "$temporary_directory"
}
trap stop_cluster EXIT
trap 'exit 2' INT TERM

exit_with_setup_error() {
    echo "setup error: $1" >&2
    exit 2
}

send_request() {
    curl --silent --show-error --noproxy '*' --max-time 60 "$@"
}

wait_until() {
    local deadline=$((SECONDS + timeout_seconds))
    until "$@" >/dev/null 2>&1; do
        kill -0 "$cluster_pid" 2>/dev/null || exit_with_setup_error "the cluster exited: $(cat "$temporary_directory/cluster.log")"
        [ "$SECONDS" -lt "$deadline" ] || exit_with_setup_error "timeout after $timeout_seconds s in: $*"
        sleep 0.2
    done
}

ship_file() {
    "$edgetopk" ship --url "$site_url" --state-dir "$temporary_directory/state" --again "$@"
}

# Saves the answer of ranking $1 in answer.json. Succeeds if it covers the site's log up to watermark $2.
fetch_answer() {
    send_request --fail --output "$temporary_directory/answer.json" "$coordinator_url/v1/rankings/$1" &&
        jq --exit-status --argjson watermark "$2" '.sites[0].watermark >= $watermark' "$temporary_directory/answer.json"
}

# Creates the rankings of run $1, sends its input, and sets actual_counts and is_reported.
execute_run() {
    local label watermark output_file=$temporary_directory/$1.out
    for label in $(jq --raw-output 'keys[]' <<<"$ranking_definitions"); do
        send_request --fail --output /dev/null --request PUT "$coordinator_url/v1/admin/rankings/$1-$label" \
            --data "$(jq --arg name "$label" '.[$name] + {exact_counts: true}' <<<"$ranking_definitions")" ||
            exit_with_setup_error "cannot create ranking $1-$label"
        wait_until fetch_answer "$1-$label" 0
    done
    is_reported=false
    send_input "$1" >"$output_file" 2>&1 || is_reported=true
    sed "s|$case_directory/||g; s|$temporary_directory/||g; s|^|$1 output: |" "$output_file"
    if grep -Eq '[1-9][0-9,]* (rejected|skipped)|"(rejected|skipped|rejectedLogRecords)": ?"?[1-9]|"errorMessage"' "$output_file"; then
        is_reported=true
    fi
    watermark=$(send_request --fail "$site_url/v1/status" | jq --exit-status .watermark) ||
        exit_with_setup_error "cannot read the watermark from $site_url/v1/status"
    actual_counts='{}'
    for label in $(jq --raw-output 'keys[]' <<<"$ranking_definitions"); do
        wait_until fetch_answer "$1-$label" "$watermark"
        actual_counts=$(jq --compact-output --sort-keys --arg name "$label" --argjson counts "$actual_counts" \
            '$counts + {($name): (.ranking | map({key, value: .count_min}) | from_entries)}' "$temporary_directory/answer.json")
    done
}

"$edgetopk" cluster --data-dir "$temporary_directory/cluster" --sites 1 --coordinators 1 --base-port "$2" \
    >"$temporary_directory/cluster.log" 2>&1 &
cluster_pid=$!
wait_until test -s "$temporary_directory/cluster/cluster.json"

expected_counts=$(jq --compact-output --sort-keys . <<<"$expected_counts") || exit 2
expected_control_counts=$(jq --compact-output --sort-keys . <<<"${expected_control_counts:-$expected_counts}") || exit 2

execute_run control
[ "$actual_counts" = "$expected_control_counts" ] ||
    exit_with_setup_error "the control run gave $actual_counts, expected $expected_control_counts"
echo "control:  $actual_counts (correct)"

execute_run trigger
echo "expected: $expected_counts"
echo "actual:   $actual_counts"
if [ "$actual_counts" = "$expected_counts" ]; then
    echo "PASS"
    exit 0
fi
# A reported rejection is also correct, if no key has a count above its expected one.
if [ "${accepts_rejection:-false}" = true ] && [ "$is_reported" = true ] && jq --exit-status --argjson expected "$expected_counts" \
    'to_entries | all(.key as $name | .value | to_entries | all(.value <= ($expected[$name][.key] // -1)))' \
    <<<"$actual_counts" >/dev/null; then
    echo "PASS: the records that were not counted were reported"
    exit 0
fi
echo "FAIL"
exit 1
