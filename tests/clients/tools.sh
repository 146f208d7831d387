# shellcheck shell=bash
# Sourced in this folder. Puts the Python tools on PATH.
target=${CARGO_TARGET_DIR:-$PWD/../../target}
venv=$target/clients-venv

if ! cmp -s requirements.txt "$venv/requirements.txt"; then
    python3 -m venv --clear "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check -r requirements.txt
    cp requirements.txt "$venv"
fi
export PATH=$venv/bin:$PATH
