# A repaired clock was corrected a second time

Found by an independent tester (a model).

**Symptom.** While one server was down, another's clock was set from an hour behind to the right time. In 3 of 13 trials
it then stamped files an hour ahead.

**Cause.** Offsets were relative to the wall clock at each response, and were added to the wall clock 500 ms later,
after the dead server's timeout.

**Fix.** Peers' clocks are recorded against the monotonic clock, and compared with the wall clock only when the
correction is set.

**Test.** `ClockThatIsRepairedDuringAMeasurementIsNotCorrectedAgain`.

**Cost.** None.
