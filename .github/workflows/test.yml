# Untried: this has not yet run on GitHub. It does only what a contributor does on Debian 12.
name: Test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: test-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-latest
    timeout-minutes: 240
    container:
      image: debian:12
      # The fault tests make network namespaces and mount small disks, and need orphans reaped.
      options: --privileged --init --shm-size 2g
    env:
      CMAKE_C_COMPILER_LAUNCHER: ccache
      CMAKE_CXX_COMPILER_LAUNCHER: ccache
      XDG_CACHE_HOME: /cache
      CCACHE_DIR: /cache/ccache
    steps:
      - run: apt-get update && apt-get install -y --no-install-recommends ca-certificates ccache git
      - uses: actions/checkout@v4
      - uses: actions/cache@v4 # compiled files, and which have passed clang-tidy
        with:
          path: /cache
          key: debian-12-${{ github.sha }}
          restore-keys: debian-12-
      - run: scripts/test
      - uses: actions/upload-artifact@v4
        with:
          name: site
          path: build/site
