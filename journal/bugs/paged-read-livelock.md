# A read of several extent pages never ended under steady writes

Found by an independent tester (a model).

**Symptom.** A 1 MiB `read` was blocked for 45 s while another mount updated 8 bytes 125 times a second. `read_file` of
a growing log timed out.

**Cause.** The reader fetched the chunks of one page before asking for the next, and started again if the change time
differed.

**Fix.** It lists all extents first. On its second attempt, the leader keeps the previous value of each extent that
changes in the range until the last page is read. No command depends on that, so it needs no feature version. Larger
pages would only have moved the limit, and comparing two listings does not end under overwrites. The client's other
loops:

| Loop | Why it ends |
| --- | --- |
| A read whose chunks were deleted | It fetches only new extents, and the leader then keeps the file's replaced chunks for a tenth of the orphan grace period (30 s). It used to delete them within a second, so a slower reader never finished (`SlowReaderTest`). Twice the duration of its previous attempt is added |
| A lookup whose object was replaced | After 16 attempts it returns a replaced object, which had the name during the call |
| A create of an existing name | It repeats only if others create and remove the name meanwhile |
| A rename whose source was replaced | After 8 attempts it flushes all files and needs no condition, unless a write was lost |
| A merge of mapped stores | After 100 conflicts it stores each run by itself |
| An upload of a collected chunk | Each repetition needs a stall of a whole grace period |
| A search for a lost write | It lists each directory once, and resumes after its last cookie |
| A lock request | It repeats only after an unknown outcome, or a reply that took a whole lease period |

**Test.** `ReadOfManyPagesShowsOneVersionUnderSteadyWrites`, `LookupFinishesWhileItsNameIsReplacedSteadily`,
`RenameFinishesWhileItsSourceIsReplacedSteadily`.

**Cost.** Up to 16 MiB per led partition. The two reads above took 0.3 to 0.6 s and 0.4 s.
