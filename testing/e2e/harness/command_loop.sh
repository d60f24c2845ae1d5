#!/usr/bin/env bash
# command_loop.sh FOLDER: compiles CommandLoop into that folder, and runs it on the launcher's build, with a client's heap.
set -euo pipefail

root=$(CDPATH='' cd -- "$(dirname -- "${BASH_SOURCE[0]}")/../../.." && pwd -P)
source "$root/scripts/common.sh"
source "$root/scripts/jdk.sh"
source "$root/scripts/build.sh"
find_jdk
ensure_build
"$JAVA_HOME/bin/javac" -J-XX:TieredStopAtLevel=1 -cp "$build/trixel.jar" -d "$1" \
    "$root/tools/cli/src/test/java/org/trixel/cli/CommandLoop.java"
options=("@$jvm_options" "-Dtrixel.home=$root" -Xms32m "-Xmx${TRIXEL_HEAP:-1g}" -XX:+UseParallelGC -XX:TieredStopAtLevel=1 -XX:-AOTReplayTraining)
if [[ -s $client_cache ]]; then options+=("-XX:AOTCache=$client_cache"); fi
LC_ALL=C.UTF-8 exec "$JAVA_HOME/bin/java" "${options[@]}" -cp "$build/trixel.jar:$1" org.trixel.cli.CommandLoop
