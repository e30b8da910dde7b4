#!/usr/bin/env bash
# Cross-builds the programs for 64-bit ARM in build-arm/, and their Debian packages in build-arm/packages/.
# Arguments are passed to CMake.
set -euo pipefail
root=$(dirname "$(dirname "$(realpath "$0")")")
source "$root/tools/prepare.sh"
build=$root/build-arm
sysroot=$build/sysroot

# Several of the libraries cannot be installed for two processors at once, so those for ARM are only unpacked, with
# package lists of their own. The machine's packages stay as they are.
unpack_libraries() {
  local state=$build/apt package link
  rm -rf "$state" "$sysroot"
  mkdir -p "$state"/{lists,archives}/partial "$sysroot"
  touch "$state/status"
  local apt=(apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o Dir::State="$state"
    -o Dir::State::status="$state/status" -o Dir::Cache="$state" -o APT::Sandbox::User="$(id -un)")
  "${apt[@]}" update
  "${apt[@]}" install --yes --download-only --no-install-recommends libc6-dev libstdc++6 "$@"
  for package in "$state"/archives/*.deb; do
    dpkg-deb --extract "$package" "$sysroot"
    dpkg-deb --info "$package" shlibs 2>/dev/null >>"$sysroot/shlibs" || true
  done
  find "$sysroot" -type l -lname '/*' | while read -r link; do ln -sfn "$sysroot$(readlink "$link")" "$link"; done
  rm -rf "$state"
  echo "$*" >"$sysroot/unpacked"
}

# The packages that hold the libraries which the programs load. dpkg-shlibdeps knows only installed ones.
dependencies() {
  readelf --dynamic "$build"/bin/canopy{,d} | sed -nE 's/.*NEEDED.*\[(.*)\.so\.(.*)\]/\1 \2 /p' | sort -u |
    while IFS= read -r library; do grep -F "$library" "$sysroot/shlibs" | grep -v '^udeb:' | cut -d ' ' -f 3-; done |
    sort -u | paste -sd ,
}

install_packages 'build|arm'
mapfile -t libraries < <(awk '$1 ~ /^(build|test)$/ && $2 ~ /-dev$/ { print $2 }' "$root/packages.txt")
[[ $(cat "$sysroot/unpacked" 2>/dev/null) == "${libraries[*]}" ]] || unpack_libraries "${libraries[@]}"

configure build-arm --toolchain "$root/cmake/arm64.cmake" -DCANOPY_TESTS=OFF "$@"
cmake --build "$build" --parallel "$jobs" --target programs
rm -rf "$build/packages"
cpack --config "$build/CPackConfig.cmake" -B "$build/packages" -D CPACK_COMPONENTS_ALL='programs;development' \
  -D CPACK_DEBIAN_PROGRAMS_PACKAGE_SHLIBDEPS=OFF -D CPACK_DEBIAN_PROGRAMS_PACKAGE_DEPENDS="proj-data,$(dependencies)" >/dev/null
ls "$build"/packages/*.deb
