# The takeover of a stopped daemon of 0.3.0 started no guard

**Symptom.** A job called `rename` while its daemon of release 0.3.0 was stopped, and a rerun rewrote half of the source. The successor published that half.

**Cause.** That release saves no last contact, so the successor derived one from the upcalls that it had read. This call was still in the kernel's queue, which has no times.

**Fix.** If the predecessor does not exit within 2 s, the arrival of its last saved upcall counts as its last contact. An idle daemon has none, and the boot then counts.
`check_guard_of_unread_call` in `tests/upgrade/rolling_upgrade.py` tests that.

**Rejected.** A guard after each takeover of that release would refuse healthy calls in every upgrade.

**Open.** A daemon that is resumed or killed before the takeover leaves no evidence of its pause.
