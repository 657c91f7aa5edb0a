# Bugs found by the mount workload and the property tests

## A write from outside the file's group kept its setgid bit

- **Symptom.** The property test shrank a difference from ext4 to two calls: root creates a file with mode 02666, and a user outside its group
  writes to it. ext4 on Linux 7.3 clears the bit, and TetherFS kept it.
- **Cause.** The servers cleared setgid only together with group execution. Linux also clears it if the writer is not in the file's group.
- **Fix.** The servers and the model apply that rule to writes, truncations and changes of owner. The property test then found the opposite
  difference: the mount sent writes without supplementary groups, so a member lost the bit. It now sends them for a file that was opened with
  setgid. `WriteFromOutsideTheGroupClearsSetgidWithoutGroupExecution` covers both.
- **Why tests missed it.** The model had the same rule as the servers, and no test with this mode used a real file system as its oracle.
