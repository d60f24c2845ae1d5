# B32: an ingest stream kept its unknown fields

**How it showed.** Nine open streams, 47 MB in all, stopped a node of 1 GiB. Each message was padded with 400,000 protobuf fields of unknown numbers.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** Protobuf keeps unknown fields, at some hundred bytes each. A message's memory is reserved only until the next is asked for, but the handler keeps the first ones until the ingest ends.
A request that is passed on to other nodes took its unknown fields along, too.

**Fix.** Every client's request is parsed without its unknown fields (`KnownFieldsMarshaller`).

**Test.** `test_open_streams_do_not_keep_their_unknown_fields`, in `testing/e2e/hostile/test_exhausted_heaps.py`.

**Cost.** None is known. Nodes ignored those fields before.

**An independent attempt** padded known fields instead: a source's `experiment` and `reader_options`, and a slab's Zstandard frame. A node of 1 GiB outlived 150 such streams of each kind.
