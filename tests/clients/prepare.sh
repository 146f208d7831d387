# shellcheck shell=bash
# Sourced in this folder. Puts the Python tools on PATH, and builds the binary unless KEYFALL names one.
source tools.sh

if [ -z "${KEYFALL:-}" ]; then
    cargo build --locked --quiet -p keyfall
    export KEYFALL=$target/debug/keyfall
fi
