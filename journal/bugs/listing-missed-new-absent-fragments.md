# A fragment that vanished just after its write was never rebuilt

An independent tester (a model) emptied a data directory during a conversion, and the simulator found the same in about 1 of 130 `coding` seeds. `status` was healthy with stripes that lacked a fragment.

The listing after the restart ignored fragments above the watermark, because they may have been written after it began, and no later listing followed. Such a fragment is now looked up in a second listing,
which begins after the catalog has shown it. A fragment that is not logged yet is covered by the [writer's check](stalled-conversion-logged-lost-fragments.md).

Waiting for the watermark would have been simpler, but a write to a stalled data directory holds it without a limit.

Test: `StripeFaultTest.VanishedFragmentIsRebuiltAlthoughAnEarlierWriteIsUndecided`.
