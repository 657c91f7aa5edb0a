# A stalled conversion logged a stripe whose disks were gone

An independent tester (a model) froze one disk during a conversion, replaced the three others, and thawed it. The conversion then logged its stripe, the replicas deleted their copies, and the files
gave `EIO`. The writer had never looked again at the disks of the fragments that it had stored minutes before.

Before it proposes a stripe or a replacement, the writer now requires each disk to be online, and its server to have the inventory id from before the write. That id changes with a restart and with each disk
that leaves. Otherwise it abandons the fragments. A short stall or a restart thus costs the repetition of the stripes in progress.

Test: `StripeFaultTest.StalledConversionLogsNoFragmentThatHasVanishedSince`.
