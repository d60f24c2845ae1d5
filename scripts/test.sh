# `./trixel test`, which testing/e2e/README.md describes. Every step runs, even after one has failed.

TEST_USAGE='Usage: ./trixel test [faults | fast | order | coverage [MAVEN ARGUMENTS] | java [MAVEN ARGUMENTS] | python [PYTEST ARGUMENTS]]'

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

cores() {
    nproc 2>/dev/null || getconf _NPROCESSORS_ONLN
}

# How much runs at once (testing/e2e/harness/room.py). A federation of 15 nodes takes 18 shares: 3.6 cores and 10 GiB.
# A fifth of the cores is left as slack.
test_shares() {
    local by_cores=$(($(cores) * 4)) by_memory=$(($(memory_gib) * 18 / 10))
    echo "${TRIXEL_TEST_SHARES:-$((by_cores < by_memory ? by_cores : by_memory))}"
}

# test_workers SHARES: how many workers fit, if each needs so many shares.
test_workers() {
    local workers=$(($(test_shares) / $1))
    echo "${TRIXEL_TEST_WORKERS:-$((workers > 0 ? workers : 1))}"
}

check_java_format() {
    step "Java format (./mvnw spotless:apply mends it)" maven --quiet --fail-at-end spotless:check
}

compile_java() {
    maven --quiet --threads 1C --fail-at-end test-compile
}

test_java() {
    if (($#)); then
        check_java_format
        step "Java static checks and tests" \
            maven --threads "$(test_workers 20)" --fail-at-end -Dmaven.test.redirectTestOutputToFile verify "$@"
    else
        check_java_format
        step "Java compilation and static checks" compile_java
        ensure_python
        step "Java tests" run_scheduled -m java
    fi
}

# There are workers enough to fill the machine with small federations. Those that find no room wait for it.
run_scheduled() {
    find_maven
    TRIXEL_MAVEN=$mvn_found TRIXEL_TEST_SHARES=$(test_shares) \
        "$venv/bin/python" -m pytest --numprocesses "$(test_workers "${shares_a_worker:-5}")" "$@"
}

check_python() {
    step "Python format (ruff format mends it)" "$venv/bin/python" -m ruff format --check
    step "Python static checks" "$venv/bin/python" -m ruff check
    step "Python types" check_python_types
}

check_python_types() {
    "$venv/bin/python" clients/python/hatch_build.py &&
        "$venv/bin/python" -m mypy --config-file clients/python/pyproject.toml &&
        "$venv/bin/python" -m mypy --strict testing/bench/python/fleet.py
}

# Testing one small module fetches Surefire's own libraries, which the units' Mavens would otherwise fetch all at once.
prepare_java_tests() {
    compile_java && maven --quiet --projects testing/support -Dmaven.test.redirectTestOutputToFile surefire:test
}

# Finishes every build, so that none takes the cores from a test. $1 is a command to run meanwhile.
build_all() {
    local log=$root/.build/java-checks.log java launcher began=$SECONDS
    mkdir -p "$root/.build"
    with_lock tests prepare_java_tests >"$log" 2>&1 &
    java=$!
    # Offline, since two Mavens that fetch one library may spoil it. If it lacks one, it is repeated after the other.
    maven_offline=true ensure_build >"$root/.build/prepare.log" 2>&1 &
    launcher=$!
    ensure_python
    note_time "the Python environment" "$began"
    step "Python's modules of the protocol" "$venv/bin/python" clients/python/hatch_build.py
    export TRIXEL_TEST_PROTOCOL_IS_CURRENT=1
    "${1:-true}"
    began=$SECONDS
    wait "$launcher" || with_lock tests true
    ensure_build
    note_time "waiting for the launcher's build" "$began"
    step "Java compilation and static checks" wait "$java"
    cat "$log"
}

test_main() {
    local log=$root/.build/java-format.log format
    build_all check_python
    maven --quiet --fail-at-end spotless:check >"$log" 2>&1 &
    format=$!
    # Most of these have one node, or none.
    shares_a_worker=4 step "Java and Python tests" run_scheduled -m '' --part main
    step "Java format (./mvnw spotless:apply mends it)" wait "$format"
    cat "$log"
}

# One after the other, since two Mavens that fetch one library may spoil it.
build_releases() {
    bash scripts/last-release.sh && bash scripts/last-release.sh a0abe263
}

test_faults() {
    build_all
    step "the builds of the last two releases" build_releases
    # Or what the builds wrote would hold up the tests' own syncs.
    sync
    # There are six cores for each, and nothing else runs.
    shares_a_worker=25 step "Tests with bounds on time" run_scheduled -m '' --part timed
    step "Fault tests" run_scheduled -m '' --part faults
}

# The checks for every edit. None starts a federation or needs the launcher's build, so Python runs beside Java.
test_fast() {
    local log=$root/.build/fast-python.log python_tests forks
    # A module waits for the tests of those that it depends on, so each gets several JVMs if there are cores for them.
    forks=$(test_workers 20)
    if ((forks > 3)); then forks=3; fi
    ensure_python
    check_python
    mkdir -p "$root/.build"
    "$venv/bin/python" -m pytest --quiet --numprocesses "$(test_workers 20)" \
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
    step "Java tests with coverage" maven --threads "$(test_workers 20)" -Dmaven.test.redirectTestOutputToFile \
        --activate-profiles coverage --projects '!testing/simulation' -Dmaven.test.failure.ignore verify "$@"
    [[ -f $root/target/coverage/index.html ]] || fail "There is no coverage report."
    say "the report is $root/target/coverage/index.html, after $SECONDS s"
}

record_order() {
    local heading units
    heading=$(head -n 1 testing/e2e/order.txt)
    units=$(sort -rn .build/order-{main,timed,faults}.txt) || fail "Run './trixel test' and './trixel test faults' first."
    printf '%s\n' "$heading" "$units" >testing/e2e/order.txt
}

run_tests() {
    cd "$root"
    case ${1:-} in
        '') test_main ;;
        faults) test_faults ;;
        order)
            record_order
            return
            ;;
        fast) test_fast ;;
        coverage)
            test_coverage "${@:2}"
            return
            ;;
        java) test_java "${@:2}" ;;
        python)
            ensure_python
            ensure_build
            check_python
            step "Python tests" run_scheduled "${@:2}"
            ;;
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
