# Shared by ./run and ./test, which source it with $root set to the checkout.

# One compiler for each core, as far as memory allows: one can take 1.5 GB.
jobs=$(awk -v cores="$(nproc)" '/^MemTotal/ { n = int($2 / 1500000); print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
jobs=${CANOPY_JOBS:-$jobs}
# Lets copies of the checkout share compiled files.
export CCACHE_BASEDIR=$root

# install_packages GROUPS: installs what is missing of those groups of packages.txt, such as 'build|test'.
install_packages() {
  local wanted missing=() package as_root=()
  mapfile -t wanted < <(awk -v groups="^($1)$" '$1 ~ groups { print $2 }' "$root/packages.txt")
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian, so the equivalents of packages.txt are taken to be installed." >&2
    return
  fi
  for package in "${wanted[@]}"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "Install these as root, then try again: apt-get install ${missing[*]}" >&2
      exit 1
    fi
    as_root=(sudo)
  fi
  echo "Installing ${missing[*]}" >&2
  "${as_root[@]}" apt-get update -qq >&2
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 -o Dpkg::Use-Pty=0 "${missing[@]}" >&2
  # Debian starts a service with this package. The tests start their own, on loopback.
  if [[ " ${missing[*]} " == *" prometheus "* ]]; then
    "${as_root[@]}" sh -c 'invoke-rc.d prometheus stop; update-rc.d prometheus disable' >&2 || true
  fi
}

# configure FOLDER [CMAKE OPTIONS...]: a folder that exists keeps its generator and its other settings.
configure() {
  local folder=$root/$1 first=()
  shift
  if [[ ! -f $folder/CMakeCache.txt ]]; then
    first=(-G Ninja)
    if command -v ccache >/dev/null; then first+=(-DCMAKE_CXX_COMPILER_LAUNCHER=ccache); fi
  fi
  cmake -S "$root" -B "$folder" --log-level=WARNING "${first[@]}" "$@" >/dev/null
}
