"""Every filter, codec and chunk layout that docs/reference/files.md lists gives back the numbers that were written.

A file holds many variables, each with a random type and shape of chunk. A job gives each cell its own group.
"""

import ctypes
import itertools
import warnings

import eccodes
import h5py
import hdf5plugin
import netCDF4
import numcodecs
import numpy as np
import pytest
import zarr

from harness.cluster import trixel
from harness.files import HOURS
from trixel_reference import Refused

pytestmark = pytest.mark.usefixtures("one_jvm")

# Otherwise h5py may take netCDF4's plugins, which are linked to another copy of the HDF5 library.
hdf5plugin.register(force=True)

YEAR = ["2016-01-01", "2017-01-01"]
AXES = {"time": HOURS, "lat": "degrees_north", "lon": "degrees_east"}
TYPES = ["i1", "u1", "<i2", ">u2", "<i4", ">i4", "<u4", "<i8", ">u8", "<f2", "<f4", ">f4", "<f8", ">f8"]
BLOSC = ["blosclz", "lz4", "lz4hc", "zlib", "zstd"]
FILTERS = {
    "none": {},
    "deflate": {"compression": "gzip"},
    "lzf": {"compression": "lzf"},
    "zstd": hdf5plugin.Zstd(),
    "lz4": hdf5plugin.LZ4(),
    "lz4_blocks": hdf5plugin.LZ4(nbytes=100),
    **{f"blosc_{name}": hdf5plugin.Blosc(name, shuffle=index % 3) for index, name in enumerate(BLOSC)},
    **{f"snappy_{shuffle}": hdf5plugin.Blosc("snappy", 1 + 4 * shuffle, shuffle) for shuffle in range(3)},
    **{
        f"bits_{name}_{block}": hdf5plugin.Bitshuffle(block, name)
        for name, block in itertools.product(["none", "lz4", "zstd"], [0, 24])
    },
}
# In the latest format, each of these has a chunk index of its own kind.
LAYOUTS = ["single", "early", "fixed", "roomy", "growing", "sideways", "tree", "plain_edges"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def check(mirror, name, path, written):
    """`written` has the values of each variable, with NaN for missing."""
    mirror.cluster.call("dataset", "create", name, like=path, variables=",".join(written), zarr_fill="data").succeeded()
    mirror.cluster.call("ingest", name, path).succeeded()
    steps, rows, columns = next(iter(written.values())).shape
    job = {
        "from": name,
        "time": [YEAR[0], str(np.datetime64(YEAR[0]) + np.timedelta64(steps, "h")) + ":00:00"],
        "region": {"south": 0, "north": rows, "west": 0, "east": columns},
        "group": {"degrees": 1, "time": "hour"},
        "compute": {variable: f"max({name}.{variable})" for variable in written},
    }
    with netCDF4.Dataset(mirror.run(job)["output"]) as result:
        read = {variable: result[variable][...].filled(np.nan) for variable in written}
    assert not [each for each in written if not np.array_equal(read[each], written[each], equal_nan=True)]


def axis(name, length):
    return np.arange(length) + (0.0 if name == "time" else 0.5)


def grid(path, shape, **options):
    file = h5py.File(path, "w", **options)
    for (name, units), length in zip(AXES.items(), shape, strict=True):
        file.create_dataset(name, data=axis(name, length)).attrs["units"] = units
    return file


def numbers(random, shape, dtype):
    """From numbers that compress well to those that do not compress at all."""
    dtype = np.dtype(dtype)
    if dtype.kind == "f":
        return random.normal(280, 3, shape).round(random.choice([0, 9])).astype(dtype)
    spread = int(random.choice([2, 12, min(np.iinfo(dtype).max, 2**52)]))
    return random.integers(-spread if dtype.kind == "i" else 0, spread, shape).astype(dtype)


def chunks_of(random, shape):
    return tuple(int(random.integers(1, length + 1)) for length in shape)


def layout_options(random, shape, layout):
    settings = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    chunks = shape if layout == "single" else chunks_of(random, shape)
    if layout == "early":
        settings.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    unlimited = {"growing": [0], "sideways": [random.integers(1, 3)], "tree": [0, 2]}.get(layout, [])
    room = random.integers(0, 9, 3) * (layout in ("roomy", "growing", "sideways"))
    limits = [None if index in unlimited else shape[index] + room[index] for index in range(3)]
    return {"chunks": chunks, "maxshape": limits, "dcpl": settings}


def with_plain_edges(file, name, like):
    """h5py has no name for this option, and would undo it in setting the chunks."""
    settings = like.id.get_create_plist()
    assert ctypes.CDLL(h5py.h5p.__file__).H5Pset_chunk_opts(ctypes.c_int64(settings.id), 2) == 0
    return h5py.Dataset(h5py.h5d.create(file.id, name.encode(), like.id.get_type(), like.id.get_space(), settings))


@pytest.mark.parametrize("libver", ["earliest", "v110", "latest"])
def test_every_filter_in_every_layout(mirror, tmp_path, libver):
    random = np.random.default_rng(list(libver.encode()))
    shape = tuple(int(random.integers(*ends)) for ends in [(3, 7), (20, 30), (30, 45)])
    written = {}
    with grid(tmp_path / "a.h5", shape, libver=libver if libver == "latest" else (libver, "v110")) as file:
        for (filter_name, filters), layout in itertools.product(FILTERS.items(), LAYOUTS):
            name, values = f"{filter_name}_{layout}", numbers(random, shape, random.choice(TYPES))
            options = dict(filters) | layout_options(random, shape, layout)
            if filters:
                options |= {"shuffle": random.random() < 0.4, "fletcher32": random.random() < 0.3}
            if layout == "plain_edges":
                array = with_plain_edges(file, name, file.create_dataset(None, shape, values.dtype, **options))
            else:
                array = file.create_dataset(name, shape, values.dtype, fillvalue=7, **options)
            if layout != "plain_edges" and random.random() < 0.4:
                part = tuple(slice(*sorted(random.choice(length + 1, 2, replace=False))) for length in shape)
                array[part] = values[part]
            else:
                array[...] = values
            written[name] = array[...].astype("f8")
        # Attributes that come later push other messages out of a header's first block.
        for name in written:
            file[name].attrs.update({f"note_{index}": np.bytes_("n" * 40) for index in range(random.integers(9))})
    check(mirror, libver, tmp_path / "a.h5", written)


@pytest.mark.parametrize("libver", ["v110", "latest"])
def test_large_indices_with_gaps_and_small_chunks(mirror, tmp_path, libver):
    random, shape, written = np.random.default_rng(1), (6, 40, 50), {}
    # With so much room, the extensible array's later blocks have pages.
    limits = {"fixed": shape, "growing": (None, 40, 50), "paged": (None, 300, 400), "tree": (None, None, 50)}
    with grid(tmp_path / "a.h5", shape, libver=(libver, libver)) as file:
        for (kind, limit), compression in itertools.product(limits.items(), [None, "lzf"]):
            name, values = f"{kind}_{compression}", numbers(random, shape, "f4")
            options = {"chunks": (1, 1, 1 + (kind == "tree")), "maxshape": limit, "compression": compression}
            array = file.create_dataset(name, shape, "f4", fillvalue=np.nan, **options)
            array[1], array[4, 10:30] = values[1], values[4, 10:30]
            written[name] = array[...]
        # 17 plain bytes and a repeat of 3 take as much room as the 20 numbers that they stand for.
        array = file.create_dataset("own_size", shape, "u1", chunks=(1, 4, 5), compression="lzf")
        array.id.write_direct_chunk((0, 0, 0), bytes([16, *range(100, 117), 1 << 5, 9]))
        written["own_size"] = array[...]
    check(mirror, f"gaps_{libver}", tmp_path / "a.h5", written)


@pytest.mark.parametrize("version", [2, 3])
def test_every_zarr_codec(mirror, tmp_path, version):
    random, shape, written = np.random.default_rng(version), (5, 21, 34), {}
    codecs = zarr.codecs
    if version == 2:
        compressors = [None, numcodecs.Zlib(), numcodecs.GZip(), numcodecs.Zstd(checksum=True)]
        compressors += [numcodecs.Blosc(name, shuffle=index % 3) for index, name in enumerate(BLOSC)]
        layouts = [{}, {"order": "F"}, {"filters": [numcodecs.Shuffle(1)]}, {"filters": [numcodecs.Zlib()]}]
    else:
        compressors = [None, codecs.GzipCodec(), [codecs.Crc32cCodec(), codecs.ZstdCodec(), codecs.Crc32cCodec()]]
        compressors += [[codecs.ZstdCodec(), codecs.GzipCodec()], *(codecs.BloscCodec(cname=name) for name in BLOSC)]
        turned = {"filters": [codecs.TransposeCodec(order=(2, 0, 1))]}
        layouts = [{}, turned, {"shards": 2}, turned | {"shards": 3}]
    group = zarr.open_group(tmp_path / "a.zarr", mode="w", zarr_format=version)

    def add(name, values, dimensions, attributes, **options):
        if version == 2:
            options |= {"fill_value": None, "attributes": attributes | {"_ARRAY_DIMENSIONS": dimensions}}
        else:
            options |= {"dimension_names": dimensions, "attributes": attributes}
        with warnings.catch_warnings(action="ignore"):
            group.create_array(name, shape=values.shape, dtype=values.dtype, **options)[...] = values

    for (name, units), length in zip(AXES.items(), shape, strict=True):
        add(name, axis(name, length), [name], {"units": units})
    for index, (compressor, layout) in enumerate(itertools.product(compressors, layouts)):
        values = numbers(random, shape, random.choice(TYPES))
        chunks = tuple(max(length, 3) for length in chunks_of(random, shape))
        shards = {"shards": tuple(length * layout["shards"] for length in chunks)} if "shards" in layout else {}
        add(f"v{index}", values, list(AXES), {}, chunks=chunks, compressors=compressor, **layout | shards)
        written[f"v{index}"] = values.astype("f8")
    check(mirror, f"zarr{version}", tmp_path / "a.zarr", written)


def test_what_is_not_listed_is_refused(tmp_path):
    shape = (2, 30, 40)
    others = {
        "bzip2": hdf5plugin.BZip2(),
        "blosc2": hdf5plugin.Blosc2(),
        "scale_offset": {"scaleoffset": 0},
        "listed": {},
    }
    with grid(tmp_path / "a.h5", shape) as file:
        for name, options in others.items():
            file.create_dataset(name, data=np.ones(shape, "i4"), **options)
    assert trixel("inspect", tmp_path / "a.h5").succeeded().stdout.count("h5repack") == len(others) - 1

    with grid(tmp_path / "b.h5", shape) as file:
        file.create_dataset("x", data=np.ones(shape, "i4"), external=[(tmp_path / "x.bin", 0, h5py.h5f.UNLIMITED)])
    assert "rewrite" in trixel("inspect", tmp_path / "b.h5").failed().lower()


def test_labels_are_read_through_the_filters(mirror, tmp_path):
    def ensemble(name, labels, **options):
        with grid(tmp_path / f"{name}.h5", (2, 3, 4)) as file:
            file.create_dataset("member_id", data=labels, chunks=(2,), shuffle=True, **options)
            file.create_dataset("x", data=np.ones((5, 2, 3, 4))).attrs["coordinates"] = "member_id"
        return tmp_path / f"{name}.h5"

    labels = [f"r{index}i1p1f1_of_a_model" for index in range(5)]
    free = ensemble("free", labels, dtype=h5py.string_dtype(), compression="gzip")
    mirror.cluster.call("dataset", "create", "members", like=free).succeeded()
    fixed = ensemble("fixed", np.array(labels, "S"), **hdf5plugin.Zstd())
    mirror.cluster.call("ingest", "members", fixed).succeeded()
    mirror.cluster.call("ingest", "members", ensemble("others", np.array(labels[::-1], "S"))).failed()


def unfilled(path, **variables):
    """Each variable has only the first of five records, or the first and the last, and is not filled beforehand."""
    with netCDF4.Dataset(path, "w") as file:
        for (name, units), length in zip(AXES.items(), (5, 2, 3), strict=True):
            file.createDimension(name, None if name == "time" else length)
            file.createVariable(name, "f8", [name])[:] = axis(name, length)
            file[name].units = units
        for name, (dtype, steps, records, attributes) in variables.items():
            variable = file.createVariable(name, dtype, list(AXES), fill_value=False, chunksizes=(steps, 2, 3))
            variable[records] = 80
            variable.setncatts(attributes)
    return path


def test_what_was_never_written_is_missing(mirror, tmp_path):
    marked = {"missing_value": np.int16(-9)}
    variables = {
        "short": ("f4", 1, [0], {}),
        "within_a_chunk": ("f8", 4, [0], {}),
        "gap": ("f4", 1, [0, 4], {}),
        "marked": ("i2", 2, [0], marked),
        "marked_gap": ("i2", 1, [0, 4], marked),
    }
    mirror.load("unfilled", unfilled(tmp_path / "a.nc", **variables))
    compute = {name: f"count(unfilled.{name})" for name in variables}
    counts = mirror.check({"from": "unfilled", "time": YEAR, "compute": compute})["expected"].values
    assert counts == {name: 6 * len(variable[2]) for name, variable in variables.items()}

    unmarked = unfilled(tmp_path / "b.nc", **variables | {"marked": ("i2", 2, [0], {})})
    assert "Give it a missing_value" in mirror.cluster.call("ingest", "unfilled", unmarked).failed()
    with pytest.raises(Refused):
        mirror.reference.ingest("unfilled", unmarked)


def test_a_grib_field_may_have_no_values(mirror, tmp_path):
    packings = ["grid_jpeg", "grid_simple", "grid_complex", "grid_complex_spatial_differencing"]
    with (tmp_path / "a.grib2").open("wb") as file:
        for step, packing in enumerate([packings[0], *packings]):
            message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
            values = np.linspace(270, 290, eccodes.codes_get(message, "numberOfPoints"))
            eccodes.codes_set_values(message, values)
            keys = {"dataDate": 20160101, "step": step, "packingType": packing, "bitsPerValue": 12, "bitmapPresent": 1}
            for key, value in keys.items():
                eccodes.codes_set(message, key, value)
            eccodes.codes_set_values(message, np.full_like(values, 9999) if step else values)
            eccodes.codes_write(message, file)
            eccodes.codes_release(message)
    mirror.load("empty", tmp_path / "a.grib2")
    (variable,) = mirror.reference.dataset("empty").schema.variables
    report = mirror.check({"from": "empty", "time": YEAR, "compute": {"n": f"count(empty.{variable})"}})
    assert report["expected"].values["n"] == len(values)
