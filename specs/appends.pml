/* Buffered appends under an exclusive registration: two mounts append to one file and read its size.
 * writers.pml has the delivery of callbacks. Here a holder may end its burst at any time, which
 * covers every callback, and a call that meets an exclusive registration waits for its end.
 * README.md has the bounds and the weakened variants. */
#include "properties.h"

#ifndef MAX_APPENDS
#define MAX_APPENDS 6
#endif
/* Revocations of a holder that is alive. */
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

#define MOUNT_COUNT 2

/* AppendBurst::State. An update is applied in one step, and its reply arrives in a later one. */
mtype = { ABSENT, GRANTED, HELD, ENDING };

typedef Mount {
  mtype burst = ABSENT;
  byte end_offset;     /* Of the file, with the buffered appends. */
  byte buffered_count
};

Mount mounts[MOUNT_COUNT];

/* The log. Each append has one byte. */
byte size;
byte holders; /* A bit for each exclusive registration. */

/* The size that each mount has cached under a grant, plus 1, or 0. */
byte grants[MOUNT_COUNT];

byte append_count;
byte fault_count;
/* Only the properties read this: the appends that have returned, less those of revoked holders. */
byte returned_count;

DECLARE_PROPERTY(append_at_end);
DECLARE_PROPERTY(visible_appends);

#define IS_HOLDER(m) ((holders & BIT(m)) != 0)

inline recall_grants() {
  grants[0] = 0;
  grants[1] = 0
}

/* FileWriter::run, and the leader's revocation. */
proctype run_writer(byte m) {
end:
  do
  /* apply_writer_update with ACQUIRE */
  :: d_step {
#ifdef SECOND_HOLDER
       mounts[m].burst == ABSENT ->
#else
       mounts[m].burst == ABSENT && holders == 0 ->
#endif
#ifndef ACQUISITION_KEEPS_GRANTS
       recall_grants();
#endif
       holders = holders | BIT(m);
       mounts[m].end_offset = size;
       mounts[m].burst = GRANTED
     }
  :: d_step { mounts[m].burst == GRANTED -> mounts[m].burst = HELD }
  :: d_step { mounts[m].burst == GRANTED || mounts[m].burst == HELD -> mounts[m].burst = ENDING }
  :: d_step {
       mounts[m].buffered_count > 0 ->
       if
       :: IS_HOLDER(m) ->
          ASSERT_PROPERTY(append_at_end, size + mounts[m].buffered_count == mounts[m].end_offset);
          recall_grants();
          size = mounts[m].end_offset
       :: else -> mounts[m].burst = ENDING
       fi;
       mounts[m].buffered_count = 0
     }
  /* apply_writer_update with END or RELEASE */
  :: d_step {
#ifdef END_BEFORE_COMMIT
       mounts[m].burst == ENDING ->
#else
       mounts[m].burst == ENDING && mounts[m].buffered_count == 0 ->
#endif
       holders = holders & ~BIT(m);
       mounts[m].end_offset = 0;
       mounts[m].burst = ABSENT
     }
  :: d_step {
       IS_HOLDER(m) && fault_count < MAX_FAULTS ->
       fault_count++;
       holders = holders & ~BIT(m);
       returned_count = returned_count - mounts[m].buffered_count
     }
  od
}

proctype run_application(byte m) {
end:
  do
  :: d_step {
       append_count < MAX_APPENDS && mounts[m].burst == HELD ->
       append_count++;
       mounts[m].end_offset++;
       mounts[m].buffered_count++;
       returned_count = returned_count + IS_HOLDER(m)
     }
  /* An unbuffered append: the leader's check, and then the log entry. */
  :: d_step { append_count < MAX_APPENDS && holders == 0 -> append_count++ }
     d_step {
#ifndef ONLY_LEADER_CHECKS_HOLDER
       holders == 0 ->
#endif
       recall_grants();
       size++;
       returned_count++
     }
  :: d_step {
#ifndef READ_IGNORES_HOLDER
       holders == 0 ->
#endif
       ASSERT_PROPERTY(visible_appends, size == returned_count)
     }
  /* GrantSelector::grant_object, which also runs for the replies to other requests. */
  :: d_step {
#ifndef GRANT_IGNORES_HOLDER
       holders == 0 ->
#endif
       grants[m] = size + 1
     }
  :: d_step { grants[m] != 0 -> ASSERT_PROPERTY(visible_appends, grants[m] - 1 == returned_count) }
  od
}

init {
  atomic {
    run run_writer(0); run run_application(0);
    run run_writer(1); run run_application(1)
  }
}
