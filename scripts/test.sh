# `./trixel test [java [MAVEN ARGUMENTS] | python [PYTEST ARGUMENTS]]`. Every step runs, even after one has failed.

failed_steps=''

step() {
    say "$1"
    "${@:2}" || failed_steps+="${failed_steps:+, }$1"
}

memory_gib() {
    local bytes limit
    bytes=$(sysctl -n hw.memsize 2>/dev/null || echo $(($(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE))))
    limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
    if [[ $limit =~ ^[0-9]+$ ]] && ((limit < bytes)); then bytes=$limit; fi
    echo $((bytes >> 30))
}

# A worker may run a federation of 15 JVMs, so it gets 4 cores and 10 GiB.
test_workers() {
    local cores workers by_memory
    cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
    workers=$((cores / 4))
    by_memory=$(($(memory_gib) / 10))
    if ((by_memory < workers)); then workers=$by_memory; fi
    echo "${TRIXEL_TEST_WORKERS:-$((workers > 0 ? workers : 1))}"
}

test_java() {
    step "Java format (mvn spotless:apply mends it)" maven --quiet spotless:check
    step "Java static checks and tests" maven --threads "$(test_workers)" -Dmaven.test.redirectTestOutputToFile \
        --fail-at-end verify "$@"
}

test_python() {
    ensure_python
    ensure_build
    step "Python format (ruff format mends it)" "$venv/bin/python" -m ruff format --check
    step "Python static checks" "$venv/bin/python" -m ruff check
    step "Python tests" "$venv/bin/python" -m pytest --numprocesses "$(test_workers)" --durations 15 "$@"
}

run_tests() {
    cd "$root"
    case ${1:-} in
        '')
            test_java
            test_python
            ;;
        java) test_java "${@:2}" ;;
        python) test_python "${@:2}" ;;
        *)
            echo "Usage: ./trixel test [java [MAVEN ARGUMENTS] | python [PYTEST ARGUMENTS]]"
            [[ $1 == --help || $1 == -h ]] && return
            exit 2
            ;;
    esac
    [[ -z $failed_steps ]] || fail "failed: $failed_steps"
    say "all checks passed in $SECONDS s"
}
