/* Buffered appends under an exclusive registration: two mounts append to one file and read its size.
 * writers.pml has the delivery of callbacks. Here a holder may end its burst at any time, which
 * covers every callback, and a call that meets an exclusive registration waits for its end.
 * README.md has the bounds and the weakened variants. */
#include "properties.h"

#ifndef MAX_APPENDS
#define MAX_APPENDS 6
#endif
/* Timeouts of a holder that is alive. */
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
bool is_suspended;

/* The size that each mount has cached under a grant, plus 1, or 0. */
byte grants[MOUNT_COUNT];

byte append_count;
byte fault_count;
/* Only the properties read this: the appends that have returned, less those of revoked holders. */
byte returned_count;
/* Also only for the properties: how many of those were buffered at the suspension. */
byte suspended_count;
/* The mounts with an unbuffered append in progress, and whether one has ever started. */
byte waiting_mounts;
bool has_conflict;

DECLARE_PROPERTY(append_at_end);
DECLARE_PROPERTY(visible_appends);
DECLARE_PROPERTY(loss_needs_conflict);

#define IS_HOLDER(m) ((holders & BIT(m)) != 0)

inline recall_grants() {
  grants[0] = 0;
  grants[1] = 0
}

inline end_exclusivity(m) {
  is_suspended = is_suspended && !IS_HOLDER(m);
  suspended_count = (is_suspended -> suspended_count : 0);
  holders = holders & ~BIT(m)
}

#ifdef QUERY_REVOKES
#define CAN_REVOKE true
#else
#define CAN_REVOKE (waiting_mounts != 0)
#endif
#ifdef SUSPENSION_ADMITS_CHANGES
#define CAN_CHANGE (holders == 0 || is_suspended)
#else
#define CAN_CHANGE (holders == 0)
#endif

/* FileWriter::run, and the leader's timeouts. */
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
          size = mounts[m].end_offset;
          suspended_count = 0
       :: else ->
          ASSERT_PROPERTY(loss_needs_conflict, has_conflict);
          mounts[m].burst = ENDING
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
       end_exclusivity(m);
       mounts[m].end_offset = 0;
       mounts[m].burst = ABSENT
     }
  :: d_step {
       IS_HOLDER(m) && CAN_REVOKE && fault_count < MAX_FAULTS ->
       fault_count++;
       end_exclusivity(m);
       returned_count = returned_count - mounts[m].buffered_count
     }
  /* The timeout of a query. That of the holder is shorter, and has ended its burst. */
  :: d_step {
       IS_HOLDER(m) && !is_suspended && fault_count < MAX_FAULTS ->
       fault_count++;
#ifndef BURST_SURVIVES_EXPIRY
       mounts[m].burst = ENDING;
#endif
       is_suspended = true;
       suspended_count = mounts[m].buffered_count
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
  :: d_step {
       append_count < MAX_APPENDS && !IS_HOLDER(m) ->
       append_count++;
       waiting_mounts = waiting_mounts | BIT(m);
       has_conflict = true
     }
     CAN_CHANGE;
     d_step {
#ifndef ONLY_LEADER_CHECKS_HOLDER
       CAN_CHANGE ->
#endif
       waiting_mounts = waiting_mounts & ~BIT(m);
       recall_grants();
       size++;
       returned_count++
     }
  :: d_step {
#ifndef READ_IGNORES_HOLDER
       holders == 0 || is_suspended ->
#endif
       ASSERT_PROPERTY(visible_appends, size + suspended_count == returned_count)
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
