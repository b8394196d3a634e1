#!/usr/bin/env bash
# Counts the elections of three voters under saturating writes, 1% packet loss and one busy process
# for each core. Needs root, iproute2 and nftables. Run it under taskset to choose the cores.
#
# Usage: count_elections.sh VECGRAFT_BINARY OUTPUT_DIRECTORY SECONDS
set -euo pipefail
binary=$1 output_directory=$2 duration_s=$3
prefix=vecgraft-$$ voters=10.0.0.1:6379,10.0.0.2:6379,10.0.0.3:6379

remove_resources() {
    jobs -p | xargs -r kill -KILL
    wait 2>/dev/null
    for name in bridge 1 2 3; do ip netns delete "$prefix-$name"; done
    rm -rf "$output_directory"/data[123]
}
run_client() { ip netns exec "$prefix-bridge" "$binary" "$@" --address $voters; }
count_leaderships() { grep -o 'leadership_id: [0-9]*' "$output_directory"/voter?.log | sort -u | wc -l; }

mkdir "$output_directory"
trap remove_resources EXIT
ip netns add "$prefix-bridge"
ip -n "$prefix-bridge" link add br0 up type bridge
ip -n "$prefix-bridge" address add 10.0.0.254/24 dev br0
for index in 1 2 3; do
    namespace=$prefix-$index
    ip netns add "$namespace"
    # With segmentation offload, one drop would lose many TCP segments.
    ip -n "$namespace" link add eth0 gso_max_segs 1 type veth peer "veth$index" netns "$prefix-bridge"
    ip -n "$prefix-bridge" link set "veth$index" master br0 up
    ip -n "$namespace" address add "10.0.0.$index/24" dev eth0
    ip -n "$namespace" link set eth0 up
    ip -n "$namespace" link set lo up
    ip netns exec "$namespace" "$binary" server --bind "10.0.0.$index" --port 6379 --voters $voters \
        --cluster-name elections --insecure-no-auth --log-retention 32mb \
        --data-dir "$output_directory/data$index" 2>"$output_directory/voter$index.log" &
done
run_client init
run_client bench load --rows 50k --dimension 128 --fields
for index in 1 2 3; do
    ip netns exec "$prefix-$index" nft 'add table ip loss
        add chain ip loss input { type filter hook input priority 0; }
        add rule ip loss input numgen random mod 100 < 1 counter drop'
done
for _ in $(seq "$(nproc)"); do
    while :; do :; done &
done
initial_count=$(count_leaderships)
run_client bench write --closed-loop --turnover --audit --seconds "$duration_s"
ip netns exec "$prefix-1" nft list table ip loss | grep -o 'counter packets [0-9]*'
echo "elections: $(($(count_leaderships) - initial_count))"
