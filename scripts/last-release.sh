#!/usr/bin/env bash
# last-release.sh [COMMIT]: prints the folder of a built checkout of that release, or of the last, for the tests of upgrades.
# It is built once, and kept. Prints nothing if the repository's history lacks that release.
# TRIXEL_EARLIER_RELEASE names a checkout to use instead of the last release.
set -euo pipefail

root=$(CDPATH='' cd -- "$(dirname -- "${BASH_SOURCE[0]}")/.." && pwd -P)
source "$root/scripts/common.sh"
commit=${1:-291af792d}
[[ $# == 0 ]] || unset TRIXEL_EARLIER_RELEASE
checkout=${TRIXEL_EARLIER_RELEASE:-$root/target/releases/$commit}

unpack() {
    [[ ! -d $checkout ]] || return 0
    mkdir -p "$checkout.partial"
    git -C "$root" archive "$commit" | tar -x -C "$checkout.partial"
    mv "$checkout.partial" "$checkout"
}

if [[ -z ${TRIXEL_EARLIER_RELEASE:-} && ! -d $checkout ]]; then
    git -C "$root" cat-file -e "$commit^{commit}" 2>/dev/null || exit 0
    with_lock "release-$commit" unpack
fi
"$checkout/trixel" --version >&2
echo "$checkout"
