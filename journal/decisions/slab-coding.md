# What a cell costs between the file and its piece

## The problem

Every value travelled as float32 or float64. A packed field sent 4 bytes for its 2, and each byte costs about 4 ns in gRPC, TLS and TCP at the two ends. Rain was
sent through Zstandard, at 4.6 ns a cell to compress and 1.5 to decompress, only to squeeze out its zeros. Packed values took the general encoder, which unpacks each in
float64 to see whether it is zero or missing: 9.7 ns a cell.

## What we did

Processor time in ns a cell. The earlier figures are from a profile of a whole load. The later are of one thread, warm, over a day of each field. Both
machines were overloaded, so trust them to about 1.5 times.

| change | field | before | after |
|---|---|---|---|
| A bitmap and the other values, in place of Zstandard | rain: encoding; decoding; bytes | 4.6; 1.5; 0.51 | 0.8; 0.5; 0.60 |
| Codes of 16 bits | packed: encoding; bytes | 2.2; 4.0 | 0.7; 2.0 |
| An encoder for whole numbers | packed: cutting and encoding frames | 12.4 | 2.2 |
| Decoding a strip at a time, from slabs that are kept as they came | the node's decoding, spooling and frames: rain; packed; dense | 4.5; 3.5; 4.0 | 4.2; 3.6; 3.4 |
| Keeping which trixel has each cell from one ingest to the next | one hour of rain, cut into pieces, in ms | 117 | 45 |

- **The client finds the stored type again, from the floats.** Readers could have handed over their integers, but fill values, valid ranges and offsets all work on floats, and
  a mask that was saved as float32 gains too. The test is three loops that the JIT vectorises: to int, back to float, and `Arrays.mismatch`, which stops only at NaN or at a number that is not whole.
- **The background is whatever most of 64 samples have**, so it serves the NaN of a field over land, and the code that stands for no rain in a packed field.
- **The bitmap has two levels.** A plain one would be 0.125 bytes a cell, a fifth of the rain's.
- **The encoder of packed values unpacks three numbers, not every cell.** Unpacking is monotonic, so at most one stored number gives zero, unless the scale is absurd. Then the general encoder takes over.
- **The node says that it takes compact layers.** They are in a field of their own, so an earlier node could only have refused them, never misread them.

## What gained little

Gathering a patch's rows was the largest item in the profile, and we blamed the band of 8 MB, which no cache holds. Decoding strips of 32 rows did cut the copying to
about a third. But the total hardly moved, except for dense fields: much of the time was in the loop over runs, not in the memory. We kept it, since it also moves the decoding into the cutter's turn on a core.

## The roofline, and what is left

| ns a cell | read | slab | decode and spool | frames | pieces | verify | all |
|---|---|---|---|---|---|---|---|
| rain | 0.7 | 0.8 | 0.4 | 2.4 | 0.7 | 0.6 | 5.6 |
| mask | 0.6 | 3.4 | 1.6 | 5.6 | 1.0 | 0.6 | 12.8 |
| packed | 0.5 | 0.6 | 0.8 | 2.8 | 1.4 | 1.2 | 7.3 |
| dense | 0.5 | 0.3 | 1.2 | 2.2 | 1.6 | 1.3 | 7.1 |

One pass over float32 in the cache is about 0.1 ns a cell, and a copy through the page cache 0.3 ns a byte. That makes a floor of about 2 ns for rain and 3.5 for a dense field.
These stages are now a tenth to a fifth of a load of six copies. The rest is the transport, the disks, and in a load of under a minute the compiler.

- Frames of a sparse field could be cut from the slab's own bitmap, without ever spreading out the zeros. By the profile that would save 1 ns a cell of rain. Not built.
- A mask still goes through Zstandard, at 3.5 ns a cell to save 0.8 bytes. That is about even in processor time, and a gain on a slow link.
