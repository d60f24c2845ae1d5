# The peer to beat, at release 0.3.0 and now

`a0abe263` and `5868cea1f` ran in turn, three times each, on 8 of a virtual machine's 32 EPYC cores (family 25, AVX2, so 256-bit vectors). It ran nothing else.
The peer is Dask with a numba kernel that decodes Zarr's chunks itself.

```
./trixel bench peers --only trixel,direct --jobs main,real,dense,packed,hourly --warm-up 8 --json
```

Nothing failed, and all of Trixel's answers had the exact bits. Each figure is one run's median, and the runs are in their order.

| | job | 0.3.0 | new |
|---|---|---|---|
| **Times as fast as the peer** | `main` | 0.76, 0.88, 1.39 | 1.14, 1.17, 0.78 |
| | `real` | 1.73, 1.77, 1.63 | 1.68, 2.29, 1.52 |
| | `dense` | 0.81, 1.51, 1.10 | 1.01, 1.06, 0.97 |
| | `packed` | 0.61, 0.75, 0.84 | 0.77, 1.09, 0.78 |
| | `hourly` | 0.24, 0.37, 0.31 | 0.30, 0.30, 0.27 |
| Trixel, ms | `main` | 118, 98, 67 | 72, 92, 120 |
| | `real` | 74, 62, 59 | 56, 50, 63 |
| | `dense` | 140, 98, 108 | 108, 120, 118 |
| | `packed` | 150, 139, 103 | 111, 121, 112 |
| | `hourly` | 480, 333, 337 | 369, 396, 368 |
| The peer, ms | `main` | 90, 86, 94 | 82, 108, 93 |
| | `real` | 128, 110, 95 | 94, 115, 95 |
| | `dense` | 114, 148, 119 | 109, 126, 115 |
| | `packed` | 92, 105, 87 | 85, 132, 87 |
| | `hourly` | 117, 125, 104 | 112, 119, 98 |
| Trixel's processor seconds | `main` | 0.78, 0.68, 0.44 | 0.47, 0.61, 0.69 |
| | `real` | 0.45, 0.43, 0.42 | 0.36, 0.31, 0.37 |
| | `dense` | 1.04, 0.78, 0.77 | 0.77, 0.85, 0.84 |
| | `packed` | 1.07, 0.99, 0.75 | 0.76, 0.85, 0.75 |
| | `hourly` | 3.35, 2.40, 2.50 | 2.59, 2.78, 2.47 |
| Seconds that the machine's cores waited for its host | | 10, 2, 0 | 0, 3, 20 |

**No job's median ratio lies outside the old release's range.** Trixel is level with the peer on `main` and `dense`, ahead on `real`, behind on `packed`, and takes over three times as long on `hourly`.
Only `real` shows a gain. It took less processor time in every new run than in any old one (medians of 0.36 and 0.43 s). Its median time, 56 ms for 62, is just under the old range.

The noise is large: the peer's code is the same in all six runs, and its time on one job varies by up to half. On `main`, each commit's worst run was the one that waited most for the host.
`each-cell`, `196-polygons`, `quantile` and the other jobs were not run.
