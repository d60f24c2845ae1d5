# Sound NetCDF-4 files that were called damaged

## The problem

TROPOMI and ICESat-2 files failed with `newPosition > limit` in jHDF's `FractalHeap.getId`, though netCDF4 reads them. An object
with more than eight attributes keeps them in a fractal heap, whose blocks double in size. When an attribute is too long for the
next blocks, HDF5 skips them and leaves their addresses undefined. jHDF takes the first undefined address for the end of the list.

Its source showed two more faults in that class: it cannot descend into indirect blocks, and it fails if two attributes are over
4 KiB, as `history` and `history_json` may well be.

## The options

| option | why, or why not |
|---|---|
| A newer jHDF | 0.13.0 was the newest that we could fetch. |
| netCDF-Java 4.5.5, which we ship | It lacks superblock 3, and its heap cannot be used without its own header reader. |
| Passing over the attributes that fail | One of them may be `_FillValue` or `scale_factor`. |
| Showing jHDF a patched heap, as `NewLayouts` does for headers | It could fill the gaps, but not cure the other two faults. |
| **Finding the messages in the heap ourselves** | About 130 lines, `AttributeHeap`. jHDF still reads the B-trees and decodes each message. |

The blocks' checksums, which jHDF skips, are now verified. An attribute that jHDF cannot decode is marked, and refuses the file
only if it is asked for. A failure inside a library no longer says that the file is damaged, since we cannot know that.

## How we know that it is right

A one-off run wrote 120 files with h5py and netCDF4, with 3 to 3,000 attributes of up to 70 kB each, up to 60% of them deleted
again, and compared a hash of every name and value. 119 were equal. One was refused: it has an attribute of an opaque type in the
object's header, which jHDF decodes along with the header. `tests/answers/test_hdf5_attributes.py` keeps a case of each fault.

## What is left

Of 34 odd kinds of attribute, each tried in the header and in a heap, three refuse the file when they are in the header: opaque
types, region references and `long double`.

jHDF lists a group's members with the same faulty class. Groups of 4,000 members were read; one of 9,000, one with 190 of 300
members deleted, and one with names of 700 characters were refused, with `nccopy` as the remedy.
