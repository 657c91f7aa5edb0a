# Uses of libraries outside their contracts

A review by a model listed calls that a library's documentation excludes. Each was checked against the source of RocksDB 7.8.3.

| Finding | What the source shows | Change |
| --- | --- | --- |
| `IsNotSupported` counted as corruption | A damaged footer gives `Corruption` (`table/format.cc`). On the read path of a table, `NotSupported` means a compression that the build lacks, in a block that has passed its checksum. Every server would then have quarantined an intact store | It stops the server with the cause, and keeps the store. `StoreDamageTest` still sees every flipped bit as damage |
| The table format followed the library's default | An unknown `format_version` gives `Corruption`, so going back to an older library would have looked like damage | It is fixed at 5, which all releases wrote |
| `PositionedAppend` repeated failed writes | It is only for aligned direct I/O, and must extend the file. The POSIX implementation happened to be a plain `pwrite` | The file has its own descriptor |
| `ignore_range_deletions` with `DeleteRange` | The documented effect is that erased keys can show. `KeyValueStore` states that, and no erased range is read or written again | None. Without the option, this version [reports short scans as complete](store-damage.md) |
| OpenSSL's error queue was not cleared before a call | Reproduced: an unrelated error on the thread turned a partial record into a failed connection | It is cleared first. `PartialRecordIsNoFailureAfterAnUnrelatedOpenSslError` |

One more was checked against the header of libfuse 3.14.

| Finding | What the header says | Change |
| --- | --- | --- |
| `fuse_session_custom_io` was called on a session that `fuse_session_mount` had mounted, to add flags to the reply to INIT | It is called instead of `fuse_session_mount` and `fuse_session_unmount` | One session only mounts and unmounts. A second gets a duplicate of its descriptor through `fuse_session_custom_io`, and answers the upcalls. Calling mount(2) directly was rejected, because users other than root need libfuse's protocol with `fusermount3` |
