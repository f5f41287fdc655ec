#!/bin/sh
# Runs the bundle's program of this name with the bundle's libraries. It changes no variable, so the
# solvers that Quorra starts keep their own. It needs no program but the shell.
# Its own variables have a prefix, since the job may have exported a `name` or a `top`.
_quorra_self=$0
[ -L "$_quorra_self" ] && _quorra_self=$(command -p readlink -f "$_quorra_self")
case $_quorra_self in */*) ;; *) _quorra_self=./$_quorra_self ;; esac
_quorra_name=${_quorra_self##*/}
_quorra_top=$(CDPATH='' cd -P "${_quorra_self%/*}/.." && pwd) || exit
_quorra_programs=$_quorra_top/libexec/quorra
_quorra_libraries=$_quorra_programs/lib:$_quorra_top/lib

# The machine's own C library is better if it is new enough, since it knows the site's accounts.
_quorra_loader=@LOADER@
if ! "$_quorra_loader" --library-path "$_quorra_libraries" --argv0 quorra "$_quorra_programs/quorra" --version >/dev/null 2>&1; then
  _quorra_loader=$_quorra_programs/glibc/${_quorra_loader##*/}
  _quorra_libraries=$_quorra_libraries:$_quorra_programs/glibc
fi
exec "$_quorra_loader" --library-path "$_quorra_libraries" --argv0 "$_quorra_top/bin/$_quorra_name" "$_quorra_programs/$_quorra_name" "$@"
