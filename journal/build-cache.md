# Build time with ccache

## Problem

A change of one schema or of `base/limits.h` rebuilt 70% of the objects. ccache was supported only instead of precompiled headers, so CI had turned it off.

## Options

Each figure is one run on 32 cores.

| Option | Measurement | Decision |
| --- | --- | --- |
| ccache with precompiled headers: depend mode, `pch_defines,time_macros`, and `-fno-pch-timestamp` | All targets of the release preset take 210 s and 5,200 CPU-seconds. A second checkout at the same path takes 14 s | Chosen |
| A lower optimization level for development | 30 sources took 73 s at `-O3`, 65 s at `-O1`, and 37 s with `-fsyntax-only` | Rejected: parsing and instantiation dominate |
| One header of limits per subject | A layer includes only the limits that it uses. Not measured | Chosen |

A precompiled header contains absolute paths, so checkouts share the cache only if they are built at the same path, for example through a bind mount.

A change of a schema still rebuilds most objects. Unity builds and a smaller `rpc.pb.h` in shared headers are not tried yet.
