# Helpers for the launcher's other parts. They all keep to bash 3.2, and leave standard output to the command.

say() {
    printf 'trixel: %s\n' "$*" >&2
}

# Ends the launcher. The JSON is fixed text, since the message may hold any character.
fail() {
    say "$*"
    if [[ " ${arguments[*]:-} " == *" --json "* ]]; then
        echo '{"error":{"code":"INTERNAL","message":"The launcher could not start Trixel. Standard error says why."}}'
    fi
    exit 1
}

has() {
    command -v "$1" >/dev/null
}

# A short digest of standard input.
digest() {
    local sum
    if has sha256sum; then sum=$(sha256sum); else sum=$(shasum -a 256); fi
    echo "${sum:0:16}"
}

# with_lock NAME COMMAND...: one at a time in this checkout. The kernel frees the lock of a process that is killed.
with_lock() {
    mkdir -p "$root/.build" || fail "Cannot write to $root/.build."
    (
        if has flock; then flock 9; else perl -e 'flock(STDIN, 2) or die $!' <&9; fi
        "${@:2}" </dev/null
    ) 9>>"$root/.build/$1.lock"
}
