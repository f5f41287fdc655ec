# shellcheck shell=bash
# Shared by the other scripts. Sets $root, the top of the source tree.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)

say() { printf '== %s\n' "$*" >&2; }

# How many files to compile at once. The largest take about 1 GB each.
compile_jobs() {
  awk -v cores="$(nproc)" \
    '/MemAvailable/ { fit = int($2 / 1e6); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' \
    /proc/meminfo
}

# Installs whichever Debian packages of scripts/packages/$1.txt are missing.
install_packages() {
  local package missing=() as_root=()
  if ! command -v dpkg-query >/dev/null; then
    say "This is not Debian: install the equivalents of scripts/packages/$1.txt yourself"
    return
  fi
  local installed
  installed=$(dpkg-query -W -f '${db:Status-Status} ${Package}\n')
  while read -r package; do
    grep -qxF "installed $package" <<<"$installed" || missing+=("$package")
  done <"$root/scripts/packages/$1.txt"
  ((${#missing[@]})) || return 0

  say "Installing missing packages: ${missing[*]}"
  ((EUID == 0)) || as_root=(sudo)
  local apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq
    -o DPkg::Lock::Timeout=600)
  "${apt[@]}" update >&2
  "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >&2 </dev/null
  if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
    say "Stopping the etcd service that its package started: Quorra starts its own"
    "${as_root[@]}" systemctl disable --now etcd >&2
  fi
}

# Brings node_modules up to date with package-lock.json.
install_npm_packages() {
  local installed=$root/node_modules/.installed
  cmp -s "$root/package-lock.json" "$installed" && return
  command -v npm >/dev/null || install_packages npm
  say "Installing the packages of package.json"
  npm --prefix "$root" ci --ignore-scripts --no-audit --no-fund --loglevel=error >&2
  cp "$root/package-lock.json" "$installed"
}
