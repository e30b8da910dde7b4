#!/usr/bin/env bash
# Redraws docs/images/correlation.png and docs/images/report.png, from runs on samples.
set -euo pipefail
root=$(dirname "$(dirname "$(realpath "$0")")")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

flags=(--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
  --disable-component-update --disable-sync --hide-scrollbars --log-level=3 "--user-data-dir=$scratch/profile")
((EUID != 0)) || flags+=(--no-sandbox)

# draw SCENARIO IMAGE WIDTH,HEIGHT SCALE [FRAGMENT]
draw() {
  "$root/run" run "$root/scenarios/$1.toml" --virtual --audit --out "$scratch/$1" >/dev/null
  "$root/run" report "$scratch/$1" >/dev/null
  chromium "${flags[@]}" "--window-size=$3" "--force-device-scale-factor=$4" \
    "--screenshot=$root/docs/images/$2.png" "file://$scratch/$1/report.html${5:-}"
}

mkdir -p "$root/docs/images"
draw station correlation 1140,400 1.5 '#images-only'
draw bad-day report 1300,1695 1
