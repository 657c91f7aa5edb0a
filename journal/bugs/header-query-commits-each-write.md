# The query for a SQLite header committed each write of a linker

**Found by** an independent tester (a model).

**Symptom.** 3,000 writes through `O_RDWR` to a file whose start was still zero sent 6,040 requests.

**Cause.** Each such write read the first 15 bytes, and that read first committed the write.

**Fix.** The descriptor keeps the content version at which the start was zero, and compares it with the granted attributes. It reads again only after a commit. A write of the header through any descriptor is stored before it returns, so it always changes that version. The 3,000 writes now send 3 requests.

Taking a zero start for "no database" would be as fast, but SQLite writes other pages before the header when its first transaction is large.

**Test.** `WritesBeforeTheHeaderAreBuffered`. `DescriptorsFromBeforeTheHeaderStoreEachWrite` still passes.
