# `./trixel test`, which testing/e2e/README.md describes. Every step runs, even after one has failed.

TEST_USAGE='Usage: ./trixel test [fast | coverage [MAVEN ARGUMENTS] | java [MAVEN ARGUMENTS] | python [PYTEST ARGUMENTS]]'

failed_steps=''
step_times=''

step() {
    say "$1"
    local began=$SECONDS
    "${@:2}" || failed_steps+="${failed_steps:+, }$1"
    note_time "$1" "$began"
}

note_time() {
    step_times+=$(printf '\n%6d s  %s' $((SECONDS - $2)) "$1")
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

# Most of a large machine would stand idle, since a module waits for the tests of those that it depends on.
is_large_machine() {
    (($(test_workers) >= 8))
}

test_java() {
    local options=(--threads "$(test_workers)" -Dmaven.test.redirectTestOutputToFile --fail-at-end)
    if is_large_machine; then
        # The second is the simulation's. The last two are the catalog's, whose tests mostly wait.
        options+=(-Dtest.forks=3 -Djvms=8 -Djunit.jupiter.execution.parallel.config.fixed.{parallelism,max-pool-size}=8)
    fi
    step "Java format (./mvnw spotless:apply mends it)" maven --quiet spotless:check
    step "Java static checks and tests" maven "${options[@]}" verify "$@"
}

# For the background. Offline, since two Mavens that fetch one library may spoil it. test_python repeats what fails.
prepare_python_tests() {
    local maven_offline=true
    mkdir -p "$root/.build"
    exec >"$root/.build/prepare.log" 2>&1
    ensure_python
    ensure_build
}

check_python() {
    step "Python format (ruff format mends it)" "$venv/bin/python" -m ruff format --check
    step "Python static checks" "$venv/bin/python" -m ruff check
}

test_python() {
    local began=$SECONDS
    wait
    ensure_python
    ensure_build
    note_time "waiting for the Python environment and the launcher's build" "$began"
    check_python
    step "Python tests" "$venv/bin/python" -m pytest --numprocesses "$(test_workers)" --durations 15 "$@"
}

# The checks for every edit. None starts a federation or needs the launcher's build, so Python runs beside Java.
test_fast() {
    local log=$root/.build/fast-python.log python_tests forks
    # A module waits for the tests of those that it depends on, so each gets several JVMs if there are cores for them.
    forks=$(test_workers)
    if ((forks > 3)); then forks=3; fi
    ensure_python
    check_python
    mkdir -p "$root/.build"
    "$venv/bin/python" -m pytest --quiet --numprocesses "$(test_workers)" \
        testing/reference/tests testing/e2e/documents testing/e2e/faults/test_checker*.py >"$log" 2>&1 &
    python_tests=$!
    step "Java format (./mvnw spotless:apply mends it), static checks, architecture and quick tests" \
        maven --threads 1C --fail-at-end -Dmaven.test.redirectTestOutputToFile -D{test.forks,forkCount}="$forks" \
        -Dsurefire.excludesFile="$root/testing/slow-tests.txt" test spotless:check
    step "Python tests of the reference, the documents and the checker (begun with Java's)" wait "$python_tests"
    cat "$log"
}

# Leaves out the simulation, which runs rewritten copies of the classes, in JVMs of their own. The probes slow down the
# tests, so one that fails here does not stop the report.
test_coverage() {
    rm -rf "$root"/target/coverage "$root"/*/*/target/jacoco.exec
    step "Java tests with coverage" maven --threads "$(test_workers)" -Dmaven.test.redirectTestOutputToFile \
        --activate-profiles coverage --projects '!testing/simulation' -Dmaven.test.failure.ignore verify "$@"
    [[ -f $root/target/coverage/index.html ]] || fail "There is no coverage report."
    say "the report is $root/target/coverage/index.html, after $SECONDS s"
}

run_tests() {
    cd "$root"
    case ${1:-} in
        '')
            if is_large_machine; then prepare_python_tests & fi
            test_java
            test_python
            ;;
        fast) test_fast ;;
        coverage)
            test_coverage "${@:2}"
            return
            ;;
        java) test_java "${@:2}" ;;
        python) test_python "${@:2}" ;;
        *)
            echo "$TEST_USAGE"
            [[ $1 == --help || $1 == -h ]] && return
            exit 2
            ;;
    esac
    say "$SECONDS s in all:$step_times"
    [[ -z $failed_steps ]] || fail "failed: $failed_steps"
    say "all checks passed in $SECONDS s"
}
