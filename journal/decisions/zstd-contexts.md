# Zstandard contexts belong to threads

## Problem

In a profile of 40 seeds from 7,000,000,001 on b91df8d7, `ZSTD_createDCtx` had 3,431 of 12,786 samples. The library's static methods create and free
a context per call. They served each block of a compressed segment or an archive, and each compressed log entry.

## Options

| option | verdict |
| --- | --- |
| A context per owner, as the links had | Every owner needs a `Cleaner`, since a simulated crash closes nothing. The archive's methods are static. |
| A context per thread, in `ZstdFrames` | Chosen. It replaces three ways to hold a context. Snapshots keep theirs, which serve a whole batch. |

## Gain

The median of three loops of 3,000 calls, on a busy virtual machine with AMD EPYC cores, so only the ratios count:

| frame | operation | context per call | context per thread |
| --- | --- | --- | --- |
| 1 KiB | Decompress | 29 µs | 3 µs |
| 1 KiB | Compress | 32 µs | 10 µs |
| 16 KiB | Decompress | 30 µs | 19 µs |
| 16 KiB | Compress | 68 µs | 51 µs |

The 40 seeds took 5.1 s of CPU each instead of 6.9 s, with compilation and the profiler. The effect on resends and on an outage's backlog was not measured.

The rest of that profile is flat, except for 14% in lookups of the order history.
