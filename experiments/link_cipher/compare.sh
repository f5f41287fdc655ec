#!/usr/bin/env bash
# Usage: compare.sh BUILD OPENSSL SODIUM BENCHMARK [OPTION...]
# Runs a benchmark once for each variant, all at the same time. BUILD was made with variants.patch,
# the folder OPENSSL has only libssl.so.3 and libcrypto.so.3 of OpenSSL 3.5, and SODIUM is a
# libsodium.so of 1.0.19 or later. VARIANTS may hold a pattern for the labels to run.
set -euo pipefail
root=$(dirname "$0")/../..
build=$1 openssl=$2 benchmark=("$root/bench/$4.py" "${@:5}")
# Another OpenSSL would otherwise read the settings in its own prefix, and not the site's.
export OPENSSL_CONF=/usr/lib/ssl/openssl.cnf QUORRA_SODIUM=$3
export QUORRA_BUILD=$build PYTHONPATH=$build/python:$root/tests

# run LABEL VARIANT LIBRARIES [OPTION...]
run() {
  [[ $1 =~ ${VARIANTS:-.} ]] || return 0
  echo "$1 $(QUORRA_VARIANT=$2 LD_LIBRARY_PATH=$build/lib${3:+:$3} \
    /usr/bin/python3 "${benchmark[@]}" "${@:4}" | tail -n 1)"
}
run openssl-3.0 openssl "" &
run ipsec-mb "" "" &
run aegis aegis "" &
run records-3.5 openssl "$openssl" &
run tls-3.5 tls "$openssl" &
run avx2-openssl-3.0 openssl "" --avx2 &
run avx2-ocb "" "" --avx2 &
wait
