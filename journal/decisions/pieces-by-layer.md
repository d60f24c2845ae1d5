# Pieces by layer

## The problem

A real archive is many-level model output far beyond memory, so a job's speed is the bytes that it reads. In format 3 the blocks lay patch by patch, and the store
fetched them in parts of 512 KiB. A map of one level of 37 therefore read the whole dataset. So did `where: x > 330`, which no value passes, since a frame's bounds were inside its block.
A scan also faulted its pages in while it held a core, so on a node with one core the disk's time and the processor's added up. And a profile of the main job had a sixth of its time in opening pieces.

## The choice

[Format 4](../../docs/storage-format.md), and a scan that says what it will read. Each part serves another job, so each row of the table below is the gain of one part.

- **Blocks lie by layer**, each layer behind its own index, so opening a piece costs the same for 1 layer or 370.
- **The index has bounds.** `BoundsFilter` evaluates `where` on them by interval arithmetic, so `x * 24 > 500` is settled as `x > 20` is. The cells are still counted.
- **Within a page, owned patches come first, and the runs of steps of one rectangle lie together.** A point's bucket is one read, and a driver skips its halo.
- **Shapes are stored once a page, and interned by their bytes.** All pieces of one grid and trixel have the same, so only the first is parsed.
- **`ReadPlan`** joins the wanted blocks into ranges, asks the kernel for all of them at once, and waits before the scan takes a core. `TileReadAhead` does so for the next tiles: headers 24 tiles ahead, and blocks up to 8 tiles or 6 MiB. It rests while everything is in the page cache.

## What we did not build

- **Exact bounds.** They come from the frames' tops, which the writer has without decoding a value. So they are up to a 128th of a frame's range too wide, more for padded codes, and symmetric about zero for floats of both signs.
- **Counts of zeros and missing cells, and tagged fields for later statistics.** Nothing would read them. Two flags settle all that a condition can ask, and any addition needs the version gate anyway.
- **Smaller blocks for points.** A point's series reads the 2,048 cells of its patch, about 1,000 bytes for each value that it uses. That is 80 MB for ten years of rain, shared by all the nodes of a site.
- **Migration.** A derived piece takes its source's format. A piece of format 4 exists only once the upgrade is final, so splits, compaction and supplements need no gate, and give the same bytes on nodes whose catalogs lag. The price is that old data gains nothing.

## Wrong guesses

- We first had the store read a piece's first 4 KiB with its record's header, to save a system call. A small piece was then served from that copy after its file had been damaged, which three tests of the store caught. The piece's reader now takes those bytes in one read of its own.
- Bounds were taken from a block before its codes were padded to whole bytes. Padding coarsens a frame's top, so the verifier found frames outside their bounds. They now come from the block as it is stored.
- One `madvise(MADV_WILLNEED)` is no promise for a whole range: Linux reads at most a disk's read-ahead or largest request for one call, which can be 128 KiB. The advice now goes in parts of that size.
