#!/usr/bin/env bash
# Usage: tools/bundle.sh [BUILD [BUNDLE]]
# Copies the built programs, their libraries and the scenarios into one folder that runs from any path, on any
# Linux machine of this architecture whose glibc is at least as new as this one's.
set -euo pipefail
root=$(dirname "$(dirname "$(realpath "$0")")")
build=${1:-$root/build}
bundle=${2:-$root/bundle}

fail() {
  echo "bundle: $1" >&2
  exit 2
}

command -v patchelf >/dev/null || fail "patchelf is not installed"
[[ -x $build/bin/canopy && -x $build/bin/canopyd ]] || fail "$build has no programs: build them with ./run --version"

mkdir -p "$bundle"/{bin,lib/canopy}
cp -r "$root/scenarios" "$bundle"
install -s "$build"/lib/canopy/libcanopy_diskshim.so "$bundle/lib/canopy"
for program in canopy canopyd; do
  install -s "$build/bin/$program" "$bundle/bin"
  # An RPATH, unlike a RUNPATH, also serves the libraries' own needs.
  patchelf --force-rpath --set-rpath "\$ORIGIN/../lib/canopy" "$bundle/bin/$program"
  # glibc must match the machine's loader, so it stays behind.
  ldd "$build/bin/$program" | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|rt|pthread|mvec)\.so/ { print $3 }' |
    xargs -r -d '\n' install -m 644 -t "$bundle/lib/canopy"
done
echo "$bundle ($(du -sh "$bundle" | cut -f1))"
