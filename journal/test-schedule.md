# The schedule of `make test`

**Problem.** `.ci/run` took 2,050 s on a new machine with 32 cores, and did not yet run the upgrade test. Its budget is 1,800 s. The stages ran one after
the other, in minutes: packages 2, linters 4, the release build 3.2 and its tests 7.3, `planted` 4.4, `asan` 7.2, `tsan` 5.3.

The CPU times below are user plus system time, each from one run on a loaded machine.

| Option | Measurement | Decision |
| --- | --- | --- |
| Run the linters and later builds beside the tests, with `SCHED_IDLE` | The release tests hold 14,000 core-seconds. The unit tests use 270, the models 110, and the cluster tests 1,700 without their detached servers | Chosen |
| Precompile the largest project header of each target too | A typical source spends 2.5 s on instantiating the containers of classes such as `Session`. The release build now takes 3,780 CPU-seconds. It had held 32 cores for 190 s, which is 6,100 | Chosen |
| Give each search for a planted bug 4 cores, and run several at once | The 94 searches took 3,300 CPU-seconds with 8 jobs. Most end within a few seeds, and then discard the seeds of the other jobs | Chosen |
| Precompile only the generated protocol headers | Ten sources took 37 s instead of 44 | Included in the second option |
| Precompiled headers for clang-tidy | Ten sources took 68 s instead of 64 | Rejected |
| `-O0` for the sanitizers | Ten sources took 33 s instead of 55 | Rejected: the simulator and the unit tests are limited by CPU time |
| Unity builds | Not measured | Rejected: equal names in two unnamed namespaces would break only that build |
| More cluster tests at once | Not measured | Rejected: they would compete with each other, and idle-priority work already fills the cores |
| Install the test packages during the first build | Not measured | Rejected: apt may replace a header that is being compiled |

The linters are the first background step because they write nothing, and so delay no `fsync` of a cluster test.

With the larger precompiled headers, building and testing `asan` and `tsan` took 13,300 CPU-seconds together. They had held 32 cores for 750 s, which is 24,000.

## Tests of known races

26 tests could only pass or skip. Eleven now run once, mostly with a stopped daemon, which can neither poll nor answer. One ended with the fix of its bug. The others
repeat their trigger with new files, and fail if it has not worked after 90 s. The old trigger of the cached zeros, a loop of `splice` and remote
truncations, showed nothing in 8 of 8 runs. Its replacement uses a local truncation, so no test on a real mount shows the remote case.

## Debian's kernel

On a loaded machine, one of two guests passed its half of the tests with `preempt=voluntary`. The other got 0.4 cores, spent several minutes in
`MappedStoresAreVisibleAfterMsyncRenameAndMunmap` with 8 MiB, and was stopped. Its processors were busy, and a `WRITE` was unanswered for over 120 s.
Alone and at a later commit, that test passed in 24 s, and in 39 s with `preempt=full`. The whole suite has not passed in one run.

The cause was the emulation of `PCLMULQDQ`: in a guest, `openssl speed` gave 9.6 MB/s for AES-128-GCM with it, and 47 MB/s without. The guests now lack that instruction, and `make test` ends with them.
Three guests with three processors each ran the tests on a machine with a load average near 90. Most took 11 to 113 s, one 241 s and one 302 s. The script omits those two, two others with
hundreds of files or pages, and the large size of `MountFileTest`.

## The limit of the schedule

At 0.4.0, a run with a warm compiler cache took 2,381 s: the release tests 964 beside 1,005 of clang-tidy, `planted` 201, `asan` 378, `tsan` 248 and Debian's kernel 309. The background steps keep the cores busy
until the sanitizers' tests, so only less CPU time, or shorter tails after that, can help. The budget of 1,800 s is not met.

| Option | Measurement | Decision |
| --- | --- | --- |
| Start the slowest unit tests first | Replaying that run's durations gives 215 s instead of 249 with `asan`, and 229 instead of 244 with `tsan` | Chosen |
| Run the simulator beside the unit tests of `asan` | It ran alone for 123 s, of which 67 with two seeds on 32 cores | Chosen |
| Run the tests of released data in parallel | They held 28 of the 32 slots for up to 170 s, waiting for one lock. Together they now take about 40 s | Chosen |
| Headers that clang 22 has precompiled for clang-tidy | Two sources took 8.2 and 10.2 CPU-seconds instead of 14.1 and 16.4. Parsing is 70% of a source's time, and `modernize-use-using` 10% | Not done. It needs a preset that builds only the headers, and the checks of macros would miss the project's precompiled ones |
| Run only the tests that start threads with `tsan` | Few unit tests do | Rejected: it also finds an inverted lock order in one thread |
| Unity builds | The design review measured half to a third of the time for eight sources | Not done. Equal names in unnamed namespaces must be renamed first |
