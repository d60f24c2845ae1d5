#!/usr/bin/env bash
# Prints the folder of a built checkout of the last release, for the tests of upgrades. It is built once, and kept.
# Prints nothing if the repository's history lacks that release. TRIXEL_EARLIER_RELEASE names a checkout to use instead.
set -euo pipefail

root=$(CDPATH='' cd -- "$(dirname -- "${BASH_SOURCE[0]}")/.." && pwd -P)
source "$root/scripts/common.sh"
commit=a0abe263
checkout=${TRIXEL_EARLIER_RELEASE:-$root/target/releases/$commit}

unpack() {
    [[ ! -d $checkout ]] || return 0
    mkdir -p "$checkout.partial"
    git -C "$root" archive "$commit" | tar -x -C "$checkout.partial"
    mv "$checkout.partial" "$checkout"
}

if [[ -z ${TRIXEL_EARLIER_RELEASE:-} && ! -d $checkout ]]; then
    git -C "$root" cat-file -e "$commit^{commit}" 2>/dev/null || exit 0
    with_lock last-release unpack
fi
"$checkout/trixel" --version >&2
echo "$checkout"
