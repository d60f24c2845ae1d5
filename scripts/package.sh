# `./trixel package`: makes the release archive, from which docs/operations/operations.md installs.

PACKAGE_USAGE='Usage: ./trixel package [-o FOLDER]    (default: target)'

# Everything but the jars, at the same paths as here. pip generates the Python client's modules from the protocol.
RELEASE_FILES=(
    trixel LICENSE README.md CHANGELOG.md deploy docs journal scripts clients/python core/protocol/src/main/protobuf
)
NOT_IN_RELEASE=(
    __pycache__ '.*_cache' src/trixel/v1 scripts/{package.sh,peers.sh,test.sh,journal_index.py,UpgradeClasses.java}
)

# Prints the archive's path.
make_archive() {
    local folder=$root/target name
    case $#:${1:-} in
        0:) ;;
        2:-o) folder=$2 ;;
        1:-h | 1:--help) echo "$PACKAGE_USAGE" && return ;;
        *) echo "$PACKAGE_USAGE" >&2 && exit 2 ;;
    esac
    TRIXEL_TRAINING=off ensure_build
    name=trixel-$(sed -n 's|^  <version>\(.*\)</version>$|\1|p' "$root/pom.xml")
    mkdir -p "$folder"
    staging=$(mktemp -d "$folder/.$name.XXXXXX")
    trap 'rm -rf "$staging"' EXIT
    mkdir -p "$staging/$name/jars"
    tar -c -f - -C "$root" "${NOT_IN_RELEASE[@]/#/--exclude=}" "${RELEASE_FILES[@]}" | tar -x -f - -C "$staging/$name"
    cp -R "$build/trixel.jar" "$build/lib" "$staging/$name/jars"
    chmod -R a+rX,go-w "$staging/$name"
    tar -c -z -f "$staging/archive" --owner=0 --group=0 --numeric-owner -C "$staging" "$name"
    mv "$staging/archive" "$folder/$name.tar.gz"
    echo "$folder/$name.tar.gz"
}
