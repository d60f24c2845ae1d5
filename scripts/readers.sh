#!/usr/bin/env bash
# readers.sh install|serve: installs ecCodes, rasterio, pyhdf and xradar if need be, and then reads files with them.
# The class PythonProcess runs this.
set -euo pipefail

root=$(CDPATH='' cd -- "$(dirname -- "${BASH_SOURCE[0]}")/.." && pwd -P)
source "$root/scripts/common.sh"
source "$root/scripts/python.sh"
requirements=$root/clients/python/readers.txt

install_readers() {
    [[ -f $venv/installed ]] && return
    local python
    python=$(find_python) ||
        fail "Found no Python 3.11 or later with its venv module. Install one, or point PYTHON at it."
    say "installing the libraries that read this format in $venv, which is done once"
    "$python" -m venv --clear "$venv" >&2 || fail "$python could not make $venv."
    "$venv/bin/python" -m pip install --quiet --disable-pip-version-check --no-compile -r "$requirements" >&2 ||
        fail "pip could not install $requirements."
    touch "$venv/installed"
}

if [[ -z ${TRIXEL_READERS_PYTHON:-} ]] && ! python_is_current; then
    cache=${XDG_CACHE_HOME:-~/.cache}/trixel
    venv=$cache/readers-$(digest <"$requirements")
    [[ -f $venv/installed ]] || root=$cache with_lock readers install_readers
fi
python=${TRIXEL_READERS_PYTHON:-$venv/bin/python}
has "$python" || fail "TRIXEL_READERS_PYTHON is '$python', which is no program."
[[ $1 == install ]] && exit
# The libraries bring their own tables. Settings that are meant for another installation would change or break them.
unset "${!PROJ_@}" "${!GDAL_@}" "${!GTIFF_@}" "${!OSR_@}" "${!OGR_@}" "${!CPL_@}" "${!GRIB_@}"
for name in "${!ECCODES_@}"; do
    [[ $name == ECCODES_DIR && -n ${TRIXEL_READERS_PYTHON:-} ]] || unset "$name"
done
export PROJ_SKIP_READ_USER_WRITABLE_DIRECTORY=YES
# Nothing here multiplies matrices, and OpenBLAS would start a thread for each core.
export OPENBLAS_NUM_THREADS=1
# Archives lie on shared file systems, which often have no locks.
export HDF5_USE_FILE_LOCKING=FALSE PYTHONPATH=$root/clients/python/src
exec "$python" -P -m trixel_readers
