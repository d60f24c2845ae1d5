#!/usr/bin/env bash
# Compiles CommandLoop, once for each build, and runs it on the launcher's build, with a client's heap.
set -euo pipefail

root=$(CDPATH='' cd -- "$(dirname -- "${BASH_SOURCE[0]}")/../../.." && pwd -P)
source "$root/scripts/common.sh"
source "$root/scripts/jdk.sh"
source "$root/scripts/build.sh"
find_jdk
ensure_build
loop=$root/tools/cli/src/test/java/org/trixel/cli/CommandLoop.java
classes=$build/loop-$(digest <"$loop")

compile_loop() {
    [[ -d $classes ]] && return
    "$JAVA_HOME/bin/javac" -J-XX:TieredStopAtLevel=1 -cp "$build/trixel.jar" -d "$classes.new" "$loop"
    mv "$classes.new" "$classes"
}

[[ -d $classes ]] || with_lock loop compile_loop
options=("@$jvm_options" "-Dtrixel.home=$root" -Xms32m "-Xmx${TRIXEL_HEAP:-1g}" -XX:+UseParallelGC -XX:TieredStopAtLevel=1 -XX:-AOTReplayTraining)
if [[ -s $client_cache ]]; then options+=("-XX:AOTCache=$client_cache"); fi
LC_ALL=C.UTF-8 exec "$JAVA_HOME/bin/java" "${options[@]}" -cp "$build/trixel.jar:$classes" org.trixel.cli.CommandLoop
