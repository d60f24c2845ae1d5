# `./trixel bench peers`. The peers have a Python environment of their own, kept with their data outside the checkout,
# so that two commits can be timed in turn without preparing either twice.

run_peers() {
    export TRIXEL_PEERS_CACHE=${TRIXEL_PEERS_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/trixel-peers}
    local requirements=$root/testing/bench/peers/requirements.txt
    local environment
    environment=$TRIXEL_PEERS_CACHE/python-$(digest <"$requirements")
    [[ -f $environment/installed ]] || root=$TRIXEL_PEERS_CACHE with_lock python install_peers
    export JAVA_HOME TRIXEL_CLASS_PATH=$bench_class_path TRIXEL_JVM_OPTIONS=$jvm_options
    PYTHONPATH=$root/testing/bench/peers:$root/testing/reference exec "$environment/bin/python" -m trixel_peers "$@"
}

install_peers() {
    [[ -f $environment/installed ]] && return
    local python
    say "installing the peers in $environment"
    python=$(find_python) ||
        fail "Found no Python 3.11 or later with its venv module. Install one, or point PYTHON at it."
    "$python" -m venv --clear "$environment" >&2 || fail "$python could not make $environment."
    "$environment/bin/python" -m pip install --quiet --disable-pip-version-check -r "$requirements" >&2 ||
        fail "pip could not install $requirements."
    touch "$environment/installed"
}
