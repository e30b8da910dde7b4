#!/usr/bin/env bash
# Cross-builds for 64-bit ARM. Under qemu it then runs the kernels' tests, and the package's programs, with a pooled
# run on samples that this machine's checker judges. That run is in virtual time, since qemu is too slow for deadlines.
set -euo pipefail
root=$(dirname "$(dirname "$(realpath "$0")")")
source "$root/tools/prepare.sh"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

"$root/tools/build_arm.sh" -DCANOPY_TESTS=ON >build.log || { cat build.log; exit 1; }
cmake --build "$root/build-arm" --parallel "$jobs" --target dsp_test generator_test relative_nav_test >build.log ||
  { cat build.log; exit 1; }
for deb in "$root"/build-arm/packages/*.deb; do
  dpkg-deb --field "$deb" Package Architecture Depends
  dpkg-deb --extract "$deb" package
done
canopy=$root/build/bin/canopy

# A Cortex-A53 has NEON and none of the later extensions, like the cheapest handhelds.
on_arm() { qemu-aarch64 -cpu "${cpu:-cortex-a53}" -L "$root/build-arm/sysroot" "$@"; }

# kernels MODULE [PROCESSOR]
kernels() {
  local cpu=${2:-}
  on_arm "$root/build-arm/bin/$1_test" --gtest_brief=1 --gtest_filter='*InstructionSet*' | tee "$1$cpu.out"
  grep -q 'PASSED  \] [1-9]' "$1$cpu.out"
}

pooled_run() {
  printf 'duration_s = 10\n[[venue]]\ndevices = 4\nradius_m = 30\nchurn_per_min = 0\ncn0_dbhz = [26, 30]\n' >room.toml
  on_arm package/usr/bin/canopy run room.toml --virtual --audit --out run
  "$canopy" check run
  local pooled
  pooled=$(cat run/outputs/*.jsonl | grep '"status":"fix"' | grep -c '"mode":"pooled"')
  echo "$pooled pooled fixes"
  ((pooled >= 12))
}

# The C example, built from the packages, must start a device, which then takes live samples.
library() {
  local flags
  flags=$(PKG_CONFIG_LIBDIR=package/usr/lib/pkgconfig pkg-config --cflags --libs canopy)
  aarch64-linux-gnu-gcc --sysroot "$root/build-arm/sysroot" package/usr/share/doc/canopy/examples/c/locate.c -o locate \
    -pthread $flags -Wl,--allow-shlib-undefined
  grep -m 1 -E 'searching|no_ephemeris' < <(python3 "$root/tools/play_live.py" /dev/zero "$(date +%s)" 4096000 |
    QEMU_SET_ENV=LD_LIBRARY_PATH=$scratch/package/usr/lib timeout 120 qemu-aarch64 -L "$root/build-arm/sysroot" locate \
      --id 1 --solo --data app --format ci8 --rate 2048000 --sample-delay-s 0.1 --navigation absent.rnx --position 0,0,0)
}

on_arm package/usr/bin/canopyd --version
# A Cortex-A76 has the dot product.
parts=('kernels dsp' 'kernels dsp cortex-a76' 'kernels generator' 'kernels relative_nav' pooled_run library)
pids=()
for k in "${!parts[@]}"; do
  ${parts[k]} >"$k.log" 2>&1 &
  pids+=($!)
done
status=0
for k in "${!parts[@]}"; do
  if wait "${pids[k]}"; then echo "${parts[k]}: $(tail -n 1 "$k.log")"; else cat "$k.log"; status=1; fi
done
exit "$status"
