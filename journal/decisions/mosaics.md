# A timeless dataset from many files

## The problem

A timeless dataset was one unit from one file. Masks and elevation models of 30 m come as thousands of files, with none for open sea.

## Options

| option | |
|---|---|
| A unit for each file | Not built. It would load on many nodes at once, and replace one file at a time. But units of a grid are steps in the stream, the pieces and the catalog, and overlapping files would count cells twice. |
| **The client presents the files as one source** | No format changes. One node cuts it all, and an interruption starts again. |

The stream goes row by row, and a band of a global 30 m grid has only 12 rows. Reading those from each file would decode its chunks dozens of times, with hundreds of files open.
So 1,024 rows of a file are read at a time, into a scratch file of compressed rows. The first plan did that with whole files, but a row of large ones would leave the node waiting for longer than it allows.

Rows and columns that no file has are filled in at the files' spacing. Otherwise the cells at the edge of a gap would reach half way across it, and a join by `cell` would give sea the value of the coast.

## Figures

24 files of 3,600 cells square (311 million cells of 30 m) took 67 s to ingest into six nodes, on eight cores that other work kept busy. At that rate a global mask would take two days. None was tried.
