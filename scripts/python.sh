# Keeps .venv in step with requirements.txt. Only the tests, the demo and the benchmark need Python.

venv=$root/.venv

python_is_current() {
    [[ -x $venv/bin/python ]] && cmp -s "$root/requirements.txt" "$venv/installed-requirements.txt"
}

ensure_python() {
    python_is_current || with_lock python install_python
}

find_python() {
    local python
    for python in ${PYTHON:+"$PYTHON"} python3 python3.14 python3.13 python3.12 python3.11 python; do
        if "$python" -c 'import sys, ensurepip; sys.exit(sys.version_info < (3, 11))' 2>/dev/null; then
            echo "$python"
            return
        fi
    done
    return 1
}

install_python() {
    python_is_current && return
    local python
    say "installing the Python environment in $venv"
    if ! "$venv/bin/python" -m pip --version >/dev/null 2>&1; then
        python=$(find_python) ||
            fail "Found no Python 3.11 or later with its venv module. Install one, or point PYTHON at it."
        "$python" -m venv --clear "$venv" >&2 || fail "$python could not make $venv."
    fi
    "$venv/bin/python" -m pip install --quiet --disable-pip-version-check --no-compile -r "$root/requirements.txt" >&2 ||
        fail "pip could not install requirements.txt."
    # pip would compile on one core. Like pip, this passes over files that do not compile.
    "$venv/bin/python" -m compileall -qq -j 0 "$venv/lib" >/dev/null 2>&1 || true
    cp "$root/requirements.txt" "$venv/installed-requirements.txt"
}
