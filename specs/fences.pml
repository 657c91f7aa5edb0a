/* Writer fences: two mounts or library clients open one file for writing, change it, and may each
 * truncate it to zero and publish it. Comments name the functions that each step stands for.
 * README.md has the bounds and the weakened variants.
 *
 * A change that has begun may stay in its mount for any time, and across a new open. Its mutation
 * is one step, because stored replies make it apply once. writers.pml covers buffered bytes. */
#include "properties.h"

#ifndef MAX_CALLS
#define MAX_CALLS 6
#endif
/* Leader changes, lost or delayed acknowledgements, and timeouts of mounts that are alive. */
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

#define MOUNT_COUNT 2
#define OTHER(m) (1 - (m))

mtype = { IDLE, WRITING, TRUNCATING };
/* The round of a truncation, which calls the other mount back. */
mtype = { UNSENT, SENT, RECEIVED, LOST, DELAYED, FINISHED };

typedef Mount {
  byte fence; /* As the mount believes. With 0, the file is not open. */
  mtype call = IDLE;
  byte named_fence;
  byte carried_release; /* The number in a FenceRelease that is queued or in the network, or 0. */
  mtype round = UNSENT;
  bool is_call_awaited; /* By the callback that this mount has received. */
  /* Only the properties read these. */
  bool precedes_truncation; /* The call began before that truncation or its callback's answer. */
  bool is_outdated;         /* That truncation has been applied. */
  bool was_revoked;
  bool is_overwritten;      /* The other mount has truncated the file during this one's fence. */
  bool is_superseded        /* It is revoked, and the content is that of a rerun. */
};

Mount mounts[MOUNT_COUNT];

/* The log. */
byte fences[MOUNT_COUNT];
byte last_number;
bool is_truncated_since_fence[MOUNT_COUNT];
bool has_failure_mark[MOUNT_COUNT];
bool is_truncated_since_mark[MOUNT_COUNT];

byte call_count;
byte fault_count;

DECLARE_PROPERTY(no_late_change);
DECLARE_PROPERTY(refusal_needs_timeout);
DECLARE_PROPERTY(failed_job_does_not_publish);
DECLARE_PROPERTY(no_deadlock);

#if defined(CHANGE_NAMES_NO_FENCE)
#define IS_FENCE_VALID(m) true
#elif defined(CHANGE_NAMES_CURRENT_FENCE)
#define IS_FENCE_VALID(m) (fences[m] == mounts[m].fence)
#else
#define IS_FENCE_VALID(m) (fences[m] == mounts[m].named_fence)
#endif
#if defined(ACKNOWLEDGEMENT_BEFORE_CHANGES)
#define CAN_ACKNOWLEDGE(m) true
#elif defined(CALLBACK_AWAITS_TRUNCATION)
#define CAN_ACKNOWLEDGE(m) (!mounts[m].is_call_awaited)
#else
/* The wait for the mount's own truncation to zero has a timeout. */
#define CAN_ACKNOWLEDGE(m) (!mounts[m].is_call_awaited || mounts[m].call == TRUNCATING)
#endif
#ifdef TRUNCATION_REVOKES_AT_ONCE
#define TIMEOUT_COST 0
#else
#define TIMEOUT_COST 1
#endif
#ifdef RELEASE_BEFORE_CHANGES
#define CAN_RELEASE(m) true
#else
#define CAN_RELEASE(m) (mounts[m].call == IDLE)
#endif
#ifdef CARRIED_RELEASE_IGNORES_NUMBER
#define IS_RELEASED(m) true
#else
#define IS_RELEASED(m) (fences[m] <= mounts[m].carried_release)
#endif
#define IS_FLUSHED(m) (mounts[m].round == FINISHED || fences[OTHER(m)] == 0)
#define IS_AWAITING_FENCE(m) (mounts[m].call == TRUNCATING && !IS_FLUSHED(m))

/* WriterFence::Change */
inline begin_call(m, type) {
  call_count++;
  mounts[m].call = type;
  mounts[m].named_fence = mounts[m].fence
}

inline end_call(m) {
  mounts[m].call = IDLE;
  mounts[m].named_fence = 0;
  mounts[m].round = UNSENT;
  mounts[m].is_call_awaited = false;
  mounts[m].precedes_truncation = false;
  mounts[m].is_outdated = false
}

/* apply_set_attributes with the size 0 */
inline truncate_file(m) {
  mounts[OTHER(m)].is_outdated = mounts[OTHER(m)].is_outdated || mounts[OTHER(m)].precedes_truncation;
  mounts[OTHER(m)].is_superseded = mounts[OTHER(m)].was_revoked;
  mounts[OTHER(m)].is_overwritten = fences[OTHER(m)] != 0;
  mounts[m].was_revoked = false;
  mounts[m].is_overwritten = false;
  mounts[m].is_superseded = false;
  is_truncated_since_fence[OTHER(m)] = fences[OTHER(m)] != 0;
  is_truncated_since_fence[m] = false;
  has_failure_mark[m] = false;
  is_truncated_since_mark[m] = false;
#ifdef TRUNCATION_CLEARS_FAILURE_MARKS
  has_failure_mark[OTHER(m)] = false;
#endif
  is_truncated_since_mark[OTHER(m)] = has_failure_mark[OTHER(m)]
}

/* put_revocation_mark, for the fence or the registration of `m`. */
inline mark_revocation(m) {
  has_failure_mark[m] = true;
#ifndef MARK_IGNORES_EARLIER_TRUNCATION
  is_truncated_since_mark[m] = is_truncated_since_mark[m] || is_truncated_since_fence[m];
#endif
  mounts[m].was_revoked = true;
  mounts[m].is_superseded = mounts[m].is_superseded || mounts[m].is_overwritten
}

inline erase_fence(m) {
  fences[m] = 0;
  is_truncated_since_fence[m] = false;
  mounts[m].is_overwritten = false
}

/* check_writer_fence, and the mutation. */
inline commit_call(m) {
  if
  :: IS_FENCE_VALID(m) && mounts[m].call == WRITING ->
     ASSERT_PROPERTY(no_late_change, !mounts[m].is_outdated)
  :: IS_FENCE_VALID(m) && mounts[m].call == TRUNCATING -> truncate_file(m)
  :: else -> ASSERT_PROPERTY(refusal_needs_timeout, fault_count > 0)
  fi;
  end_call(m)
}

/* WriterMonitor::check_file, and the rename. */
inline publish_file(m) {
  call_count++;
  if
  :: is_truncated_since_mark[m]
  :: else ->
     ASSERT_PROPERTY(failed_job_does_not_publish, !mounts[m].is_superseded);
     has_failure_mark[0] = false;
     has_failure_mark[1] = false;
     is_truncated_since_mark[OTHER(m)] = false;
     is_truncated_since_fence[0] = false;
     is_truncated_since_fence[1] = false;
     mounts[0].is_overwritten = false;
     mounts[1].is_overwritten = false;
     mounts[0].was_revoked = false;
     mounts[1].was_revoked = false;
     mounts[OTHER(m)].is_superseded = false
  fi
}

proctype run_mount(byte m) {
end:
  do
  /* WriterFence::acquire, which also replaces a revoked fence, and one whose release is late. */
  :: d_step {
       (fences[m] == 0 || mounts[m].fence == 0) && call_count < MAX_CALLS ->
       call_count++;
       last_number++;
       fences[m] = last_number;
       mounts[m].fence = last_number
     }
  :: d_step { mounts[m].fence != 0 && CAN_RELEASE(m) -> erase_fence(m); mounts[m].fence = 0 }
  /* WriterFence::wait_for_carrier */
  :: d_step {
       mounts[m].fence != 0 && CAN_RELEASE(m) && mounts[m].carried_release == 0 ->
       mounts[m].carried_release = mounts[m].fence;
       mounts[m].fence = 0
     }
  /* apply_fence_releases, at any later time. */
  :: d_step {
       mounts[m].carried_release != 0 ->
       if
       :: IS_RELEASED(m) -> erase_fence(m)
       :: else
       fi;
       mounts[m].carried_release = 0
     }
  :: d_step {
       mounts[m].fence != 0 && mounts[m].call == IDLE && call_count < MAX_CALLS ->
       begin_call(m, WRITING);
       mounts[m].precedes_truncation =
           mounts[OTHER(m)].round == SENT || mounts[OTHER(m)].round == LOST ||
           mounts[OTHER(m)].round == DELAYED
     }
  :: d_step {
       mounts[m].fence != 0 && mounts[m].call == IDLE && call_count < MAX_CALLS ->
       begin_call(m, TRUNCATING);
       mounts[OTHER(m)].precedes_truncation = mounts[OTHER(m)].call == WRITING
     }
  :: d_step { mounts[m].call != IDLE && !IS_AWAITING_FENCE(m) -> commit_call(m) }
  :: d_step { mounts[m].call == IDLE && call_count < MAX_CALLS -> publish_file(m) }
  /* WriterMonitor::await_fence_holders */
  :: d_step { IS_AWAITING_FENCE(m) && mounts[m].round == UNSENT -> mounts[m].round = SENT }
  /* WriterFence::wait_for_changes */
  :: d_step {
       mounts[OTHER(m)].round == SENT ->
       mounts[OTHER(m)].round = RECEIVED;
       mounts[m].is_call_awaited = mounts[m].call != IDLE
     }
  :: d_step {
       mounts[OTHER(m)].round == RECEIVED && CAN_ACKNOWLEDGE(m) -> mounts[OTHER(m)].round = FINISHED
     }
  /* CallbackPoller::poll_partition, if the poll with the acknowledgement is lost. */
  :: d_step {
       mounts[OTHER(m)].round == RECEIVED && CAN_ACKNOWLEDGE(m) && fault_count < MAX_FAULTS ->
       fault_count++;
       mounts[OTHER(m)].round = LOST
     }
  /* WriterMonitor::flush_before_truncation, if the acknowledgement arrives after its time limit. */
  :: d_step {
       mounts[OTHER(m)].round == RECEIVED && CAN_ACKNOWLEDGE(m) && fault_count < MAX_FAULTS ->
       fault_count++;
       mounts[OTHER(m)].round = DELAYED
     }
#ifdef DELAYED_ACKNOWLEDGEMENT_COUNTS
  :: d_step { mounts[OTHER(m)].round == DELAYED -> mounts[OTHER(m)].round = FINISHED }
#else
  :: d_step { mounts[OTHER(m)].round == DELAYED -> mounts[OTHER(m)].round = SENT }
#endif
#ifdef ACKNOWLEDGEMENT_IS_REPEATED
  :: d_step { mounts[OTHER(m)].round == LOST -> mounts[OTHER(m)].round = FINISHED }
#else
  :: d_step { mounts[OTHER(m)].round == LOST -> mounts[OTHER(m)].round = SENT }
#endif
  /* apply_revocation */
  :: d_step {
       IS_AWAITING_FENCE(m) && mounts[m].round != UNSENT &&
       fault_count + TIMEOUT_COST <= MAX_FAULTS ->
       fault_count = fault_count + TIMEOUT_COST;
       mark_revocation(OTHER(m));
       erase_fence(OTHER(m))
     }
  /* apply_revocation for a writable open, which ends only the registration. */
  :: d_step { fences[m] != 0 && fault_count < MAX_FAULTS -> fault_count++; mark_revocation(m) }
  od
}

init {
  atomic { run run_mount(0); run run_mount(1) }
  do
  /* A new leader starts each round again. */
  :: d_step {
       fault_count < MAX_FAULTS && (mounts[0].round != UNSENT || mounts[1].round != UNSENT) ->
       fault_count++;
       mounts[0].round = UNSENT;
       mounts[1].round = UNSENT
     }
  :: timeout -> break
  od;
  ASSERT_PROPERTY(no_deadlock, mounts[0].call == IDLE && mounts[1].call == IDLE)
}
