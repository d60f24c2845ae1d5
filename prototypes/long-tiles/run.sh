#!/bin/bash
# run.sh BUILD WORK cut | more SERIES... | CASE...    BUILD is the folder of release 0.3.0's trixel.jar. Needs JAVA_HOME. JVM adds options. See Mixed.java for cases.
set -euf
here=$(dirname "$0") build=$1 work=$2; shift 2
java=("$JAVA_HOME/bin/java" "@$build/../../scripts/jvm.options" "-Djava.library.path=$build/lib/META-INF/native" --add-modules jdk.incubator.vector
  -Xms2g -Xmx4g -XX:+UseSerialGC -cp "$build/trixel.jar:$work/classes" "-Dwork=$work" ${JVM:-})
if [ "$1" = cut ]; then
  "$JAVA_HOME/bin/javac" -proc:none -cp "$build/trixel.jar" -d "$work/classes" "$here/Series.java" "$here/Mixed.java"
  "${java[@]}" Series {mask,monthly,daily,old,six,fine,sst}:2x4 daily:0x64:plain monthly:0x16384:plain &
  "${java[@]}" -Dtrixel.differences=true Series monthly:0x{1024,16384} daily:{1x16,0x64,0x1024} {six,fine,sst}:{1x16,0x64}
  wait
elif [ "$1" = more ]; then
  shift
  "$JAVA_HOME/bin/javac" -proc:none -cp "$build/trixel.jar" -d "$work/classes" "$here/Series.java" "$here/Mixed.java"
  "${java[@]}" Series "$@"
else
  "${java[@]}" Mixed "$@"
fi
