#!/bin/sh
# Runs the bundle's program of this name with the bundle's libraries. It changes no variable, so the
# solvers that Quorra starts keep their own. It needs no program but the shell.
self=$0
[ -L "$self" ] && self=$(command -p readlink -f "$self")
case $self in */*) ;; *) self=./$self ;; esac
name=${self##*/}
top=$(CDPATH='' cd -P "${self%/*}/.." && pwd) || exit
programs=$top/libexec/quorra
libraries=$programs/lib:$top/lib

# The machine's own C library is better if it is new enough, since it knows the site's accounts.
loader=@LOADER@
if ! "$loader" --library-path "$libraries" --argv0 quorra "$programs/quorra" --version >/dev/null 2>&1; then
  loader=$programs/glibc/${loader##*/}
  libraries=$libraries:$programs/glibc
fi
exec "$loader" --library-path "$libraries" --argv0 "$top/bin/$name" "$programs/$name" "$@"
