/* Registered writers: two mounts write one file, and each runs one writable open, truncation or
 * publication. Comments name the functions of src/metadata/writers/ that each step stands for.
 * README.md has the bounds and the weakened variants.
 *
 * A mutation of a writer is one step, because stored replies make it apply once. Callbacks and
 * acknowledgements stay in the network until the next one replaces them, so each may be late, lost
 * or repeated. */
#include "properties.h"

#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
/* Leader changes, crashes, refused commits, and timeouts of writers that are alive. */
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

#define MOUNT_COUNT 2
/* The kinds of unstored bytes, and of callbacks. One for PAGES covers both. */
#define BUFFER 0
#define PAGES 1
#define COVERED_BYTES(kind) (BIT(BUFFER) | BIT(kind))

mtype = { IDLE, WAITING, FLUSHED, DONE, OPEN, TRUNCATION, PUBLICATION };

/* proto::WriterCallback. The number 0 means none. */
typedef Callback {
  byte term;
  byte number
};

/* One per kind of callback. */
typedef Channel {
  Callback sent;
  Callback received;
  byte awaited_bytes;
  Callback acknowledged
};

typedef Writer {
  byte registration; /* As the writer believes. */
  byte truncation_version;
  byte unstored_bytes;
  bool has_unreported_loss;
  bool has_crashed;
  Channel channels[2];
  /* Only the properties read these two. */
  bool has_lost_bytes;  /* Since the last truncation. */
  bool is_superseded    /* A truncation followed the revocation of `registration`. */
};

/* The cells of one session in WriterTable. */
typedef Cells {
  byte registration;
  byte index;
  byte abandoned_registration
};

/* CallbackRounds::Round */
typedef Round {
  byte number;
  byte remaining_sessions;
  byte finished_number
};

typedef Operation {
  mtype state = IDLE;
  mtype purpose;
  /* BarrierStart */
  bool has_start;
  byte start_number;
  byte start_index;
  /* Only the properties read these: what each writer held, or had lost, at the invocation. */
  byte earlier_bytes[MOUNT_COUNT];
  bool has_earlier_loss[MOUNT_COUNT]
};

Writer writers[MOUNT_COUNT];
Operation operations[MOUNT_COUNT];

/* The log. */
Cells cells[MOUNT_COUNT];
byte applied_index;
byte truncation_version;
bool is_incomplete;

/* The leader's memory. */
byte term;
byte last_number;
Round rounds[2];

byte write_count;
byte fault_count;
bool has_replaced_registration;
bool has_conflict; /* Only the properties read this: an open or a truncation has started. */
hidden byte i, j;

DECLARE_PROPERTY(only_registered_writers);
DECLARE_PROPERTY(barrier_order);
DECLARE_PROPERTY(complete_publication);
DECLARE_PROPERTY(publishable_rerun);
DECLARE_PROPERTY(loss_needs_conflict);
DECLARE_PROPERTY(no_deadlock);

#define IS_REGISTERED(m) \
  (writers[m].registration != 0 && cells[m].registration == writers[m].registration)
#define HAS_OWN_MARK(m) \
  (writers[m].registration != 0 && cells[m].abandoned_registration == writers[m].registration)
#define IS_RUNNING(m) (operations[m].state == WAITING || operations[m].state == FLUSHED)
/* The kernel blocks the write-backs of a file while it truncates it. */
#define CAN_STORE(m, kind) \
  (!writers[m].has_crashed && (writers[m].unstored_bytes & BIT(kind)) != 0 && \
   !(kind == PAGES && IS_RUNNING(m) && operations[m].purpose == TRUNCATION))
#define IS_SAME_CALLBACK(a, b) (a.term == b.term && a.number == b.number)

#ifdef TRUNCATION_WAITS_FOR_PAGES
#define KIND(m) PAGES
#else
#define KIND(m) (operations[m].purpose == TRUNCATION -> BUFFER : PAGES)
#endif
#define HAS_EARLIER_REGISTRATION(m, other) \
  (cells[other].registration != 0 && cells[other].index <= operations[m].start_index)
#ifdef EARLIER_CALLBACK_ENDS_BARRIER
#define HAS_FINISHED_ROUND(m) (rounds[KIND(m)].finished_number != 0)
#else
#define HAS_FINISHED_ROUND(m) (rounds[KIND(m)].finished_number > operations[m].start_number)
#endif
#ifdef NO_TRUNCATION_BARRIER
#define SKIPS_BARRIER(m) (operations[m].purpose == TRUNCATION)
#else
#define SKIPS_BARRIER(m) false
#endif
#define IS_FLUSHED(m) \
  (SKIPS_BARRIER(m) || HAS_FINISHED_ROUND(m) || \
   (!HAS_EARLIER_REGISTRATION(m, 0) && !HAS_EARLIER_REGISTRATION(m, 1)))
#ifdef ONE_ROUND_PER_FILE
#define CAN_START_ROUND(m) (rounds[BUFFER].number == 0 && rounds[PAGES].number == 0)
#else
#define CAN_START_ROUND(m) (rounds[KIND(m)].number == 0)
#endif

/* CallbackRounds::finish_callback */
inline remove_session(m, kind) {
  rounds[kind].remaining_sessions = rounds[kind].remaining_sessions & ~BIT(m);
  if
  :: rounds[kind].number != 0 && rounds[kind].remaining_sessions == 0 ->
     rounds[kind].finished_number = rounds[kind].number;
     rounds[kind].number = 0
  :: else
  fi
}

inline erase_registration(m) {
  cells[m].registration = 0;
  cells[m].index = 0;
  remove_session(m, BUFFER);
  remove_session(m, PAGES)
}

/* The writer no longer holds `bytes`, because they are stored or lost. */
inline remove_bytes(m, bytes, is_lost) {
  for (i : 0 .. MOUNT_COUNT - 1) {
    operations[i].has_earlier_loss[m] = operations[i].has_earlier_loss[m] ||
        (is_lost && !writers[m].is_superseded && (operations[i].earlier_bytes[m] & bytes) != 0);
    operations[i].earlier_bytes[m] = operations[i].earlier_bytes[m] & ~bytes
  }
  for (i : BUFFER .. PAGES) {
    writers[m].channels[i].awaited_bytes = writers[m].channels[i].awaited_bytes & ~bytes
  }
  writers[m].unstored_bytes = writers[m].unstored_bytes & ~bytes;
  writers[m].has_unreported_loss = writers[m].has_unreported_loss || is_lost;
  writers[m].has_lost_bytes = writers[m].has_lost_bytes || (is_lost && !writers[m].is_superseded)
}

/* apply_writer_update with REGISTER */
inline register_writer(m) {
  applied_index++;
#ifdef REPLACEMENT_RENEWS_INDEX
  cells[m].index = applied_index;
#else
  cells[m].index = (cells[m].registration == 0 -> applied_index : cells[m].index);
#endif
  cells[m].registration = applied_index;
  writers[m].registration = applied_index;
  writers[m].truncation_version = truncation_version;
  writers[m].is_superseded = false
}

inline accept_write(m, kind) {
  write_count++;
#ifndef WRITE_BEFORE_REGISTRATION
  if
  :: writers[m].registration == 0 -> register_writer(m)
  :: else
  fi;
#endif
  writers[m].unstored_bytes = writers[m].unstored_bytes | BIT(kind);
  ASSERT_PROPERTY(only_registered_writers, writers[m].registration != 0)
}

/* check_writer_update with KEEP */
inline commit_bytes(m, kind) {
  if
#ifdef REVOKED_WRITER_COMMITS
  :: true ->
#else
  :: IS_REGISTERED(m) ->
#endif
     ASSERT_PROPERTY(only_registered_writers, IS_REGISTERED(m));
     writers[m].truncation_version = truncation_version;
     remove_bytes(m, BIT(kind), false)
  :: else ->
     ASSERT_PROPERTY(loss_needs_conflict, has_conflict);
     remove_bytes(m, BIT(kind), true)
  fi
}

/* Removes the writer's registration, or the mark that its revocation has left. */
inline end_registration(m) {
  if
  :: IS_REGISTERED(m) -> erase_registration(m)
  :: else -> cells[m].abandoned_registration = (HAS_OWN_MARK(m) -> 0 : cells[m].abandoned_registration)
  fi;
  writers[m].registration = 0;
  writers[m].truncation_version = 0;
  writers[m].has_unreported_loss = false;
  writers[m].is_superseded = false
}

/* apply_writer_update with REPORT_LOSS. The writer drops what it still holds. */
inline report_loss(m) {
  j = writers[m].unstored_bytes;
  remove_bytes(m, j, true);
  if
#if defined(LATE_LOSS_BLOCKS_RERUN)
  :: true ->
#elif defined(LOSS_NEEDS_TRUNCATION_VERSION)
  :: IS_REGISTERED(m) || writers[m].truncation_version == truncation_version ->
#else
  :: IS_REGISTERED(m) || HAS_OWN_MARK(m) || writers[m].truncation_version == truncation_version ->
#endif
     ASSERT_PROPERTY(publishable_rerun, !writers[m].is_superseded);
     is_incomplete = true
  :: else
  fi;
  end_registration(m)
}

/* apply_revocation */
inline revoke_writer(m) {
#ifndef NO_ABANDONED_MARK
  cells[m].abandoned_registration = cells[m].registration;
#endif
  erase_registration(m)
}

/* CallbackRounds::start_round, and the polls that deliver its callbacks. */
inline start_round(kind) {
  last_number++;
  for (i : 0 .. MOUNT_COUNT - 1) {
    if
    :: cells[i].registration != 0 ->
       rounds[kind].remaining_sessions = rounds[kind].remaining_sessions | BIT(i);
       writers[i].channels[kind].sent.term = term;
       writers[i].channels[kind].sent.number = last_number
    :: else
    fi
  }
  rounds[kind].number = last_number
}

inline start_operation(m, new_purpose) {
  operations[m].state = WAITING;
  operations[m].purpose = new_purpose;
  has_conflict = has_conflict || new_purpose != PUBLICATION;
  for (i : 0 .. MOUNT_COUNT - 1) {
    operations[m].earlier_bytes[i] =
        writers[i].unstored_bytes & (new_purpose == TRUNCATION -> BIT(BUFFER) : COVERED_BYTES(PAGES));
    operations[m].has_earlier_loss[i] = writers[i].has_lost_bytes
  }
  skip /* The exit of a loop must not leave a d_step. */
}

inline forget_start(m) {
  operations[m].has_start = false;
  operations[m].start_number = 0;
  operations[m].start_index = 0
}

inline end_operation(m) {
  operations[m].state = DONE;
  operations[m].purpose = 0;
  for (i : 0 .. MOUNT_COUNT - 1) {
    operations[m].earlier_bytes[i] = 0;
    operations[m].has_earlier_loss[i] = false
  }
  forget_start(m)
}

/* WriterMonitor::check_file, once the file is flushed. */
inline check_marks(m) {
  if
  :: operations[m].purpose == PUBLICATION &&
     (cells[0].abandoned_registration != 0 || cells[1].abandoned_registration != 0) ->
     end_operation(m)
  :: else -> operations[m].state = FLUSHED
  fi
}

/* WriterTable::clear_marks */
inline truncate_file() {
  truncation_version++;
  is_incomplete = false;
  for (i : 0 .. MOUNT_COUNT - 1) {
    cells[i].abandoned_registration = 0;
    writers[i].has_lost_bytes = false;
    writers[i].is_superseded = writers[i].registration != 0 && !IS_REGISTERED(i);
    for (j : 0 .. MOUNT_COUNT - 1) { operations[j].has_earlier_loss[i] = false }
  }
}

/* WriterMonitor::has_timed_out_session and handle_timeouts. A timeout may expire for a live writer too. */
#define CAN_TIME_OUT(m, other) \
  (operations[m].state == WAITING && operations[m].has_start && !IS_FLUSHED(m) && \
   (rounds[KIND(m)].remaining_sessions & BIT(other)) != 0 && \
   (writers[other].has_crashed || fault_count < MAX_FAULTS))
/* With `is_round_shared`, the writable open of a third client waits for the same round. */
inline handle_timeout(m, other, is_round_shared) {
  fault_count = fault_count + !writers[other].has_crashed;
  if
#ifndef FAILED_PUBLICATION_REVOKES
  :: operations[m].purpose == PUBLICATION ->
     if
     :: is_round_shared -> has_conflict = true; revoke_writer(other)
     :: else -> end_operation(m)
     fi
#endif
  :: else -> revoke_writer(other)
  fi
}

/* The operation's log entry, or the return of an open. Either may follow a change of leader. */
inline commit_operation(m) {
  for (i : 0 .. MOUNT_COUNT - 1) {
    ASSERT_PROPERTY(barrier_order, operations[m].earlier_bytes[i] == 0 || !IS_REGISTERED(i));
    ASSERT_PROPERTY(complete_publication,
        operations[m].purpose != PUBLICATION || is_incomplete ||
        (!operations[m].has_earlier_loss[i] &&
         (operations[m].earlier_bytes[i] == 0 || writers[i].is_superseded)))
  }
  if
  :: operations[m].purpose == TRUNCATION -> truncate_file()
  :: else
  fi;
  end_operation(m)
}

inline change_leader() {
  term++;
  for (i : BUFFER .. PAGES) {
    rounds[i].number = 0;
    rounds[i].remaining_sessions = 0;
    rounds[i].finished_number = 0
  }
  for (i : 0 .. MOUNT_COUNT - 1) { forget_start(i) }
  last_number = 0
}

#define CHANNEL writers[m].channels[kind]
#ifdef ACKNOWLEDGEMENT_IGNORES_TERM
#define IS_CURRENT_TERM(callback) true
#else
#define IS_CURRENT_TERM(callback) (callback.term == term)
#endif
#ifdef ACKNOWLEDGEMENT_BEFORE_LOSS_REPORT
#define CAN_ACKNOWLEDGE(m) true
#else
#define CAN_ACKNOWLEDGE(m) (!writers[m].has_unreported_loss)
#endif
#ifdef RELEASE_AFTER_LOSS
#define CAN_RELEASE(m) true
#else
#define CAN_RELEASE(m) (!writers[m].has_unreported_loss)
#endif

/* The steps of mount `m` and of the leader for one kind of bytes and callbacks. */
proctype run_channel(byte m; byte kind) {
end:
  do
  :: d_step {
       !writers[m].has_crashed && !writers[m].has_unreported_loss && write_count < MAX_WRITES ->
       accept_write(m, kind)
     }
  :: d_step { CAN_STORE(m, kind) -> commit_bytes(m, kind) }
  /* The disk is full. */
  :: d_step {
       CAN_STORE(m, kind) && fault_count < MAX_FAULTS ->
       fault_count++;
       remove_bytes(m, BIT(kind), true)
     }
  :: d_step {
       !writers[m].has_crashed && !IS_SAME_CALLBACK(CHANNEL.sent, CHANNEL.received) ->
       CHANNEL.received.term = CHANNEL.sent.term;
       CHANNEL.received.number = CHANNEL.sent.number;
       CHANNEL.awaited_bytes = writers[m].unstored_bytes & COVERED_BYTES(kind)
     }
  :: d_step {
       !writers[m].has_crashed && !IS_SAME_CALLBACK(CHANNEL.received, CHANNEL.acknowledged) &&
       CHANNEL.awaited_bytes == 0 && CAN_ACKNOWLEDGE(m) ->
       CHANNEL.acknowledged.term = CHANNEL.received.term;
       CHANNEL.acknowledged.number = CHANNEL.received.number
     }
  /* CallbackRounds::handle_poll */
  :: d_step {
       (rounds[kind].remaining_sessions & BIT(m)) != 0 && IS_CURRENT_TERM(CHANNEL.acknowledged) &&
       CHANNEL.acknowledged.number == rounds[kind].number ->
       remove_session(m, kind)
     }
  od
}

proctype run_mount(byte m) {
end:
  do
  :: d_step {
       !writers[m].has_crashed && writers[m].registration != 0 &&
       writers[m].unstored_bytes == 0 && CAN_RELEASE(m) ->
       end_registration(m)
     }
  :: d_step { !writers[m].has_crashed && writers[m].has_unreported_loss -> report_loss(m) }
  :: d_step {
       !writers[m].has_crashed && !has_replaced_registration && IS_REGISTERED(m) ->
       has_replaced_registration = true;
       register_writer(m)
     }
  :: d_step {
       !writers[m].has_crashed && writers[m].registration != 0 && !IS_RUNNING(m) &&
       fault_count < MAX_FAULTS ->
       fault_count++;
       writers[m].has_crashed = true
     }
  :: d_step { operations[m].state == IDLE -> start_operation(m, OPEN) }
  :: d_step { operations[m].state == IDLE -> start_operation(m, TRUNCATION) }
  :: d_step { operations[m].state == IDLE -> start_operation(m, PUBLICATION) }
  /* WriterMonitor::find_start: the first transmission that reaches this leader. */
  :: d_step {
       operations[m].state == WAITING && !operations[m].has_start ->
       operations[m].has_start = true;
       operations[m].start_number = last_number;
       operations[m].start_index = applied_index
     }
  :: d_step {
       operations[m].state == WAITING && operations[m].has_start && !IS_FLUSHED(m) &&
       CAN_START_ROUND(m) ->
       j = KIND(m);
       start_round(j)
     }
  :: d_step {
       operations[m].state == WAITING && operations[m].has_start && IS_FLUSHED(m) -> check_marks(m)
     }
  :: d_step { CAN_TIME_OUT(m, 0) -> handle_timeout(m, 0, false) }
  :: d_step { CAN_TIME_OUT(m, 0) -> handle_timeout(m, 0, true) }
  :: d_step { CAN_TIME_OUT(m, 1) -> handle_timeout(m, 1, false) }
  :: d_step { CAN_TIME_OUT(m, 1) -> handle_timeout(m, 1, true) }
  :: d_step { operations[m].state == FLUSHED -> commit_operation(m) }
  od
}

init {
  atomic {
    run run_mount(0); run run_channel(0, BUFFER); run run_channel(0, PAGES);
    run run_mount(1); run run_channel(1, BUFFER); run run_channel(1, PAGES)
  }
  do
  :: d_step { fault_count < MAX_FAULTS && last_number != 0 -> fault_count++; change_leader() }
  :: timeout -> break
  od;
  ASSERT_PROPERTY(no_deadlock, !IS_RUNNING(0) && !IS_RUNNING(1))
}
