# `./trixel test [java [MAVEN ARGUMENTS] | python [PYTEST ARGUMENTS]]`. Every step runs, even after one has failed.

WORKERS_FOR_BOTH=4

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

# A run of the Java half mostly waits for timeouts, so a large machine has room for it beside the Python half.
test_both() {
    if (($(test_workers) < WORKERS_FOR_BOTH)); then
        test_java
        test_python
        return
    fi
    local log=$root/.build/java-tests.log failures=$root/.build/java-tests.failed java
    mkdir -p "$root/.build"
    say "the Java half runs meanwhile; its output follows at the end, and is in $log"
    echo "Java half" >"$failures"
    # In a process group of its own, so that all of it can be ended with this script.
    set -m
    (test_java && printf %s "$failed_steps" >"$failures") >"$log" 2>&1 </dev/null &
    java=$!
    set +m
    trap "kill -- -$java 2>/dev/null" EXIT
    test_python
    wait "$java" || true
    trap - EXIT
    cat "$log"
    [[ ! -s $failures ]] || failed_steps+="${failed_steps:+, }$(cat "$failures")"
}

run_tests() {
    cd "$root"
    case ${1:-} in
        '') test_both ;;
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
