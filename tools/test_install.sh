#!/usr/bin/env bash
# Installs the last commit twice, from a git URL and from its Debian packages, in a scratch folder. With the
# sources gone, each installation must run the station scenario and build the examples.
set -euo pipefail
root=$(dirname "$(dirname "$(realpath "$0")")")
source "$root/tools/prepare.sh"
source "$root/tools/own_cores.sh"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

git clone --quiet "file://$root" source
export CCACHE_BASEDIR=$scratch/source
root=$scratch/source configure build -DCANOPY_TESTS=OFF
cmake --build source/build --parallel "$jobs" >build.log || { cat build.log; exit 1; }
cmake --install source/build --prefix "$scratch/from-git" >/dev/null
cpack --config source/build/CPackConfig.cmake -B packages >/dev/null
for package in packages/*.deb; do
  dpkg-deb --field "$package" Package Depends
  dpkg-deb --extract "$package" from-deb
done
rm -rf source

# A release has no trace of the switch for safeguards, in its programs or its libraries.
if grep -rlE 'CANOPY_WITHOUT|is_safeguard_switched_off' from-git/{bin,lib} from-deb/usr/{bin,lib}; then exit 1; fi

# The package makes a running systemd load the new unit. A mock stands in for that.
dpkg-deb --control packages/canopy_*.deb control
mkdir -p mock/run/systemd/system
printf '#!/bin/sh\necho "$@"\n' | install /dev/stdin mock/systemctl
[[ -x control/postinst ]]
sed "s|/run/|$scratch/mock/run/|" control/postinst | PATH=$scratch/mock:$PATH sh -s configure | grep -x daemon-reload

grep -q "^ExecStart=$scratch/from-git/bin/canopyd" from-git/lib/systemd/system/canopyd.service
grep -q '^ExecStart=/usr/bin/canopyd' from-deb/usr/lib/systemd/system/canopyd.service

for prefix in from-git from-deb/usr; do
  promtool check config "$prefix/share/canopy/monitoring/prometheus.yml" >/dev/null
  [[ -s $prefix/share/canopy/monitoring/dashboard.json ]]
done

# The installed README names the installed scenarios, and each of its links leads to a file.
grep -q '^scenarios=/usr/share/canopy/scenarios$' from-deb/usr/share/doc/canopy/README.md
grep -oP '\]\(\K[^)#]+' from-git/share/doc/canopy/README.md | (cd from-git/share/doc/canopy && xargs ls >/dev/null)

# A project that was written for release 0.1 still finds the package.
mkdir old
cat >old/CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.25)
project(Old CXX)
find_package(Canopy 0.1 REQUIRED)
add_executable(driver driver.cpp)
target_link_libraries(driver Canopy::frontend)
END
cat >old/driver.cpp <<'END'
#include <frontend/feeder.h>
int main() { canopy::frontend::Feeder feeder(2048); }
END
printf '[[venue]]\nname = "window"\ndevices = 1\ncn0_dbhz = [33, 38]\n' >window.toml

# Both examples of libcanopy.so must fix from live samples, which are generated for the coming seconds.
try_library() {
  local prefix=$1 work=$2 start=$(($(date +%s) + 3)) pid
  local options=(--id 1 --solo --format ci8 --rate 2048000 --sample-delay-s 0.1 --navigation "$work/live.rnx"
    --position 47.6,-122.34,20)
  { date -u -d "@$start" '+start = %FT%TZ'; cat window.toml; } >"$work/live.toml"
  "$prefix/bin/canopy" generate "$work/live.toml" --out "$work/live" --seconds 30 --rate 2048000
  # Each program ends once its reader has seen a fix and gone.
  radio() { python3 "$root/tools/play_live.py" "$work/live.sigmf-data" "$start" 4096000; }
  export LD_LIBRARY_PATH=$prefix/lib
  grep -m 1 within < <(radio | "$work/c/locate" "${options[@]}" --data "$work/c.data") &
  pid=$!
  grep -m 1 '"status":"fix"' < <(radio | python3 "$prefix/share/doc/canopy/examples/python/canopy_app.py" "${options[@]}" \
    --data "$work/python.data")
  wait "$pid"
}

try_installation() {
  local project prefix=$scratch/$1 work=$scratch/${1%%/*}-work
  for project in "$prefix"/share/doc/canopy/examples/* old; do
    [[ -f $project/CMakeLists.txt ]] || continue
    cmake -S "$project" -B "$work/${project##*/}" -G Ninja -DCMAKE_PREFIX_PATH="$prefix"
    cmake --build "$work/${project##*/}"
  done
  "$prefix/bin/canopy" generate window.toml --out "$work/sky" --seconds 20 --rate 2048000
  "$work/device/embed" "$work/sky.sigmf-data" "$work/sky.rnx" 2024-03-01T08:00:00Z 47.6 -122.34 "$work/log" | grep within
  try_library "$prefix" "$work"
  "$prefix/bin/canopy" run "$prefix/share/canopy/scenarios/station.toml" --out "$work/run"
  "$prefix/bin/canopy" report "$work/run"
  # A run without a single fix breaks no promise, so passing the check is not enough.
  "$prefix/bin/canopy" check --json "$work/run" |
    python3 -c 'import json, sys; rate = json.load(sys.stdin)["good_fix_rate"]; print("good-fix rate", rate); sys.exit(rate < 0.5)'
}

try_installations() {
  local installations=(from-git from-deb/usr) pids=() status=0 k
  for k in "${!installations[@]}"; do
    try_installation "${installations[k]}" >"$k.log" 2>&1 &
    pids+=($!)
    # Two stations at once need about four cores.
    ((jobs >= 8)) || wait $! || true
  done
  for k in "${!installations[@]}"; do
    if wait "${pids[k]}"; then echo "${installations[k]}: $(tail -n 1 "$k.log")"; else cat "$k.log"; status=1; fi
  done
  return "$status"
}

on_own_cores 6 try_installations
