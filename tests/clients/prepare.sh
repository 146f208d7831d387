# shellcheck shell=bash
# Sourced in this folder. Puts the Python tools on PATH, and builds the binary unless KEYFALL names one.
target=${CARGO_TARGET_DIR:-$PWD/../../target}
venv=$target/clients-venv

if ! cmp -s requirements.txt "$venv/requirements.txt"; then
    python3 -m venv --clear "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check -r requirements.txt
    cp requirements.txt "$venv"
fi
if [ -z "${KEYFALL:-}" ]; then
    cargo build --locked --quiet -p keyfall
    export KEYFALL=$target/debug/keyfall
fi
export PATH=$venv/bin:$PATH
