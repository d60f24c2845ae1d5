# Pieces by layer

## The problem

A real archive is many-level model output far beyond memory, so a job's speed is the bytes that it reads. In format 3 the blocks lay patch by patch, and the store
fetched them in parts of 512 KiB. A map of one level of 37 therefore read the whole dataset. So did `where: x > 330`, which no value passes, since a frame's bounds were inside its block.
A scan also faulted its pages in while it held a core, so on a node with one core the disk's time and the processor's added up. And a profile of the main job had a sixth of its time in opening pieces.

## The choice

[Format 4](../../docs/reference/storage-format.md), and a scan that says what it will read. The parts serve different jobs, so each row of the results shows mainly one of them.

- **Blocks lie by layer**, each layer behind its own index, so opening a piece costs the same for 1 layer or 370.
- **The index has bounds.** `BoundsFilter` evaluates `where` on them by interval arithmetic, so `x * 24 > 500` is settled as `x > 20` is. The cells are still counted.
- **Within a page, owned patches come first, and the runs of steps of one rectangle lie together.** A point's bucket is one read, and a driver skips its halo.
- **Shapes are stored once a page, and interned by their bytes.** All pieces of one grid and trixel have the same, so only the first is parsed.
- **`ReadPlan`** joins the wanted blocks into ranges, asks the kernel for all of them at once, and waits before the scan takes a core. `TileReadAhead` does so for the next tiles: headers 24 tiles ahead, and blocks up to 8 tiles or 6 MiB. It rests while everything is in the page cache.

## Results

`testing/bench/python/reads.py`, on one node with one processor. The machine was busy, so trust the bytes more than the times, which include a client's connecting. Megabytes came from the disk, with an empty page cache.
Differences were on. The earlier figures include 4 to 8 MB of the scrub's.

| job | format 3 | format 4 | the layer as stored | gained by |
|---|---|---|---|---|
| One level of 37 | 264 MB; 0.80 to 0.97 s | **5.8 MB**; 0.42 to 0.44 s | 5.7 MB (7.3 without differences) | blocks by layer |
| A packed field, with a condition that no value passes | 160 MB; 0.77 to 0.96 s | **0.3 MB** of headers and indexes; 0.34 to 0.36 s | 102 MB | bounds |
| A point's ten years of rain, in 913 tiles with four rectangles each | 348 MB; 1.36 to 1.41 s | **91 MB**; 0.77 to 0.92 s | 88 MB for its rectangle | exact ranges, and reading ahead |

The main job over eight days of 0.1-degree rain on such a node reads 574 MB, or 0.46 bytes a cell, and the disk gives just that. It takes 0.95 to 0.98 s warm and 1.14 to 1.28 s cold, so the disk mostly works beside the scan.
In a profile of the cold job, listing patches takes 2% of the processor time, with the headers cached. Testing bounds takes 1%. The kernel's filling of the page cache takes 19%, and mapping its pages 7%.
Advice in parts of 512 KiB or 2 MiB cost 0.27 to 0.39 ns a byte, against 0.38 to 0.45, which was too little to give up parts that every disk takes whole.

## What we did not build

- **Exact bounds.** They come from the frames' tops, which the writer has without decoding a value. So they are up to a 128th of a frame's range too wide, more for padded codes, and symmetric about zero for floats of both signs.
- **Counts of zeros and missing cells, and tagged fields for later statistics.** Nothing would read them. Two flags settle all that a condition can ask, and any addition needs the version gate anyway.
- **Smaller blocks for points.** A point's series reads the 2,048 cells of its patch, about 1,000 bytes for each value that it uses. That is 80 MB for ten years of rain, shared by all the nodes of a site.
- **Migration.** A derived piece takes its source's format. A piece of format 4 exists only once the upgrade is final, so splits, compaction and supplements need no gate, and give the same bytes on nodes whose catalogs lag. The price is that old data gains nothing.

## Wrong guesses

- We first had the store read a piece's first 4 KiB with its record's header, to save a system call. A small piece was then served from that copy after its file had been damaged, which three tests of the store caught. The piece's reader now takes those bytes in one read of its own.
- Bounds were taken from a block before its codes were padded to whole bytes. Padding coarsens a frame's top, so the verifier found frames outside their bounds. They now come from the block as it is stored.
- One `madvise(MADV_WILLNEED)` is no promise for a whole range: Linux reads at most a disk's read-ahead or largest request for one call, which can be 128 KiB. The advice now goes in parts of that size.
