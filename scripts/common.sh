# shellcheck shell=bash
# What ./run and .ci/run share. They run from the top of the repository.

PYTHON=/usr/bin/python3 # Debian's own, which sees Debian's packages.

# A compiler can take two gigabytes.
default_jobs() {
  local cores by_memory
  cores=$(nproc)
  by_memory=$(awk '/^MemTotal/ { print int($2 / 2000000) + 1 }' /proc/meminfo)
  echo $((cores < by_memory ? cores : by_memory))
}
JOBS=${JOBS:-$(default_jobs)}

# install_packages SECTION... of packages.txt
install_packages() {
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian, so nothing is installed. packages.txt lists what is needed." >&2
    return
  fi
  local package missing=() as_root=(env DEBIAN_FRONTEND=noninteractive)
  while read -r package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done < <(awk -v wanted=" $* " '/^\[/ { on = index(wanted, " " substr($1, 2, length($1) - 2) " "); next }
                                on && /^[a-z0-9]/ { print $1 }' packages.txt)
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}"
  ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# configure FOLDER CMAKE_OPTION...
configure() {
  local generator=()
  [[ -f $1/CMakeCache.txt ]] || generator=(-G Ninja)
  cmake -B "$1" "${generator[@]}" --log-level=WARNING "${@:2}"
}

# Ninja configures again when it must.
configure_once() { [[ -f build/build.ninja ]] || configure build; }

# run_ctest FOLDER CTEST_OPTION...
run_ctest() {
  ctest --test-dir "$1" -j "$JOBS" --output-on-failure --no-tests=error --timeout 1500 "${@:2}"
}

# run_pytest FOLDER PYTEST_OPTION... Each test runs a cluster, which takes under a core on average, and up to five.
# `loadgroup` hands tests out singly, so that no worker is left with a row of long ones.
run_pytest() {
  LARCH_BINARY=$PWD/$1/larch "$PYTHON" -m pytest -n $((JOBS / 2 > 2 ? JOBS / 2 : 2)) --dist loadgroup "${@:2}"
}
