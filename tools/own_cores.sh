# Gives a command with real deadlines cores on which nothing else of the same run of ./test computes.

# share_cores: from now on, on_own_cores moves this shell and all that it starts.
share_cores() {
  export CANOPY_SHARING_PID=$$
  CANOPY_SHARED_CORES=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep=",")')
  export CANOPY_SHARED_CORES
}

# move_to_cores LIST PID: parents move first, so a child that starts meanwhile is born on those cores.
move_to_cores() {
  local child
  taskset --all-tasks --pid --cpu-list "$1" "$2" >/dev/null 2>&1 || return 0 # it has ended
  for child in $(cat "/proc/$2"/task/*/children 2>/dev/null); do move_to_cores "$1" "$child"; done
}

# on_own_cores COUNT COMMAND...: only one call may run at a time. Without share_cores, it only runs the command.
on_own_cores() {
  local count=$1 cores status
  shift
  if [[ -z ${CANOPY_SHARING_PID:-} ]]; then
    "$@"
    return
  fi
  IFS=, read -ra cores <<<"$CANOPY_SHARED_CORES"
  move_to_cores "$(IFS=, && echo "${cores[*]:count}")" "$CANOPY_SHARING_PID"
  # Not the condition of an `if`, where the shell would go on after a step of the command fails.
  (
    taskset --pid --cpu-list "$(IFS=, && echo "${cores[*]:0:count}")" "$BASHPID" >/dev/null
    "$@"
  ) &
  wait $! && status=0 || status=$?
  move_to_cores "$CANOPY_SHARED_CORES" "$CANOPY_SHARING_PID"
  return "$status"
}
