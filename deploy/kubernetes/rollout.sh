#!/usr/bin/env bash
# Restarts the pods whose StatefulSet has changed, one at a time and in the order of docs/operations/upgrade.md. It can be repeated.
# Usage: rollout.sh [KUBECTL_FLAG...], such as --namespace logvec
set -euo pipefail
kubectl=(kubectl "$@")

get_field() { "${kubectl[@]}" get "$1" --ignore-not-found --output "jsonpath=$2"; }

# Prints the pods that the StatefulSet $1 should have, also those that do not exist.
list_pods() {
  local replica_count index
  replica_count=$(get_field "statefulset/$1" '{.spec.replicas}') || return
  for ((index = 0; index < replica_count; index++)); do echo "$1-$index"; done
}

# Waits until all the named pods are ready in one pass. A terminating pod is not ready.
wait_until_ready() {
  local pod reported_pod=""
  while true; do
    for pod in "$@"; do
      if [ "$(get_field "pod/$pod" '{.metadata.deletionTimestamp}{.status.conditions[?(@.type=="Ready")].status}')" != True ]; then
        [ "$pod" = "$reported_pod" ] || echo "Waiting until $pod is ready."
        reported_pod=$pod
        sleep 1
        continue 2
      fi
    done
    return
  done
}

# Prints the StatefulSets whose pods have the role $1.
list_statefulsets() {
  get_field statefulsets '{range .items[*]}{.spec.template.metadata.labels.app}/{.spec.template.metadata.labels.role} {.metadata.name}{"\n"}{end}' |
    sed -n "s|^logvec/$1 ||p"
}

required_pods=""
for role in log query compactor; do
  statefulsets=$(list_statefulsets "$role")
  [ -n "$statefulsets" ] || { echo "No StatefulSet has pods with the labels app=logvec and role=$role." >&2; exit 1; }
  pods=""
  for statefulset in $statefulsets; do
    generation=$(get_field "statefulset/$statefulset" '{.metadata.generation}')
    "${kubectl[@]}" wait "statefulset/$statefulset" --for "jsonpath={.status.observedGeneration}=$generation" >/dev/null
    pods+=$(list_pods "$statefulset")$'\n'
  done
  required_pods+=$pods
  # Pods that are not ready come first, so that this script can also undo a change that broke them.
  ordered_pods=$(for pod in $pods; do
    echo "ready=$(get_field "pod/$pod" '{.status.conditions[?(@.type=="Ready")].status}') $pod"
  done | LC_ALL=C sort | cut -d ' ' -f 2)
  for pod in $ordered_pods; do
    revision=$(get_field "statefulset/${pod%-*}" '{.status.updateRevision}')
    pod_revision=$(get_field "pod/$pod" '{.metadata.labels.controller-revision-hash}')
    if [ -n "$pod_revision" ] && [ "$pod_revision" != "$revision" ]; then
      # shellcheck disable=SC2046
      wait_until_ready $(grep -Fxv "$pod" <<<"$required_pods")
      "${kubectl[@]}" delete pod "$pod"
      wait_until_ready "$pod"
    fi
  done
done
echo "Every pod is up to date."
