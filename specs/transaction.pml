/* One mutation that spans partitions, from the client's request to the erasure of its commit record.
 * README.md lists the abstractions. Paths are relative to src/metadata/.
 *
 * The network delivers a message that was sent at any later time, any number of times, or never.
 * At some point the faults end: every message in flight is then lost, and only retransmissions and
 * inquiries can finish the work. */

#include "properties.h"

#ifndef PARTICIPANT_COUNT  /* 1 or 2, without the home partition. */
#define PARTICIPANT_COUNT 2
#endif
/* Leader changes, timeouts of attempts, duplicate requests and duplicate prepares, together. */
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#define MAX_TERMS (MAX_FAULTS + 1)
#define MAX_ATTEMPTS (MAX_FAULTS + 1)
#define NO_ATTEMPT 255

DECLARE_PROPERTY(atomicity);     /* Once a reply or a read can show the effect, every read does. */
DECLARE_PROPERTY(exactly_once);  /* Each partition applies its step once, or never after an error. */
DECLARE_PROPERTY(completion);    /* The client gets a reply; no intent or commit record remains. */

mtype = { SUCCESS, FAILURE }

/* The state machine of the home partition, as one leader has applied it, and that leader's memory. */
typedef HomeLeader {
  bool is_applied;
  mtype stored_reply;         /* state/session_table.h */
  byte commit_records;        /* state/commit_table.h: a bit per attempt. */

  bool has_ended;             /* LeaderTerm::end. A deposed leader learns of its end late. */
  byte attempts_in_progress;  /* AttemptRegistry: a bit per attempt. */
  byte acknowledgements;      /* AttemptRegistry::deliver_commit: a bit per participant. */
}

/* One attempt at one participant. Its prepares are logged at the indexes 1, 2, ... */
typedef Step {
  bool is_prepare_sent;
  bool is_reply_awaited;
  bool is_abort_sent;
  bool is_commit_sent;
  byte last_index;
  byte intents;         /* state/intent_table.h: a bit per index. */
  byte prepared_index;  /* From the reply. The plan and the commit record name this index. */
}

typedef Participant {
  bool is_applied;
  byte lock_holder = NO_ATTEMPT;
  Step steps[MAX_ATTEMPTS];
}

/* The leader of `current_term` has every committed entry, and is the only one that can commit an
 * entry or pass a read barrier. */
HomeLeader leaders[MAX_TERMS];
byte current_term;
byte proposed_attempt = NO_ATTEMPT;  /* Its entry is in the home log, but not committed yet. */
Participant participants[PARTICIPANT_COUNT];

byte attempt_count;
mtype client_reply;
byte remaining_faults = MAX_FAULTS;
bool have_faults_ended;

hidden byte log_index;  /* Only within a d_step: backtracking does not restore it. */

#define HOME leaders[current_term]
#define STEP participants[participant].steps[attempt]
#define IS_ACTIVE(term) (term <= current_term && !leaders[term].has_ended)
#define HAS_COMMIT_RECORD(term) ((leaders[term].commit_records & BIT(attempt)) != 0)
#define HAS_NO_INTENT(participant) (participants[participant].lock_holder == NO_ATTEMPT)
#define CAN_FAULT (remaining_faults > 0)
#define FOR_EACH_PARTICIPANT for (participant : 0 .. PARTICIPANT_COUNT - 1)
#define EVERY_PARTICIPANT(condition) (condition(0) && condition(PARTICIPANT_COUNT - 1))

/* Merges states that differ only in messages that can have no effect, because the step has no
 * intent and will get none. */
inline discard_dead_messages() {
  if
  :: STEP.intents == 0 && !STEP.is_prepare_sent ->
     STEP.is_abort_sent = false;
     STEP.is_commit_sent = false;
     STEP.last_index = 0;
     STEP.prepared_index = 0
  :: else
  fi
}

/* ---- The state machines: transaction_applier.cpp ---- */

#ifndef NO_STORED_REPLY
#define HAS_STORED_REPLY(term) (leaders[term].stored_reply != 0)
#else
#define HAS_STORED_REPLY(term) false
#endif

inline apply_step(partition) {
  ASSERT_PROPERTY(exactly_once, !partition.is_applied);
  partition.is_applied = true
}

/* TransactionApplier::apply_mutation, the commit point. The operation would succeed again if it ran again, as an
 * exchange of two names does, unless one of its conditions fails. */
inline apply_mutation() {
  attempt = proposed_attempt;
  if
  :: HAS_STORED_REPLY(current_term)
  :: else ->
     if
     :: HOME.stored_reply = FAILURE
     :: HOME.stored_reply = SUCCESS;
        apply_step(HOME);
        HOME.commit_records = HOME.commit_records | BIT(attempt);
        FOR_EACH_PARTICIPANT { STEP.is_commit_sent = !have_faults_ended; discard_dead_messages() }
     fi
  fi;
  proposed_attempt = NO_ATTEMPT;
  attempt = 0;
  participant = 0
}

/* TransactionApplier::prepare_step */
inline apply_prepare() {
  STEP.last_index++;
  STEP.intents = STEP.intents | BIT(STEP.last_index);
  participants[participant].lock_holder = attempt
}

/* TransactionApplier::resolve_intents: applies the intent that a commit names and drops the attempt's others. */
#ifndef COMMIT_NAMES_NO_INDEX
#define IS_NAMED(index) (index == STEP.prepared_index)
#else
#define IS_NAMED(index) true
#endif
inline apply_resolve(is_commit) {
  for (log_index : 1 .. STEP.last_index) {
    if
    :: is_commit && (STEP.intents & BIT(log_index)) && IS_NAMED(log_index) ->
       apply_step(participants[participant])
    :: else
    fi
  }
  if
  :: STEP.intents != 0 -> participants[participant].lock_holder = NO_ATTEMPT
  :: else
  fi;
  STEP.intents = 0;
  discard_dead_messages()
}

/* ---- The home leader: leader/coordinator.cpp ---- */

/* Replica::propose appends only in the attempt's term. */
#if defined(DEPOSED_LEADER_COMMITS)
#define CAN_APPEND IS_ACTIVE(term)
#elif defined(COMMIT_IN_LATER_TERM)
#define CAN_APPEND (leaders[term].has_ended == (term != current_term) && IS_ACTIVE(current_term))
#else
#define CAN_APPEND (IS_ACTIVE(term) && term == current_term)
#endif

#define IS_PREPARED(participant) (!participants[participant].steps[attempt].is_reply_awaited)
#define IS_EXPECTED_REQUEST (term == current_term && client_reply == 0)

/* AttemptRegistry::begin_attempt and Coordinator::prepare_steps */
inline begin_attempt() {
  leaders[term].attempts_in_progress = leaders[term].attempts_in_progress | BIT(attempt);
  FOR_EACH_PARTICIPANT { STEP.is_prepare_sent = true; STEP.is_reply_awaited = true }
  participant = 0
}

/* AttemptRegistry::end_attempt. The abort is sent once, and only where a prepare was answered. */
inline end_attempt() {
  leaders[term].attempts_in_progress = leaders[term].attempts_in_progress & ~BIT(attempt);
  FOR_EACH_PARTICIPANT {
    STEP.is_abort_sent = STEP.is_abort_sent ||
                         (IS_PREPARED(participant) && !HAS_COMMIT_RECORD(term) && !have_faults_ended);
    STEP.is_reply_awaited = false;
    discard_dead_messages()
  }
  participant = 0
}

/* Leader::handle_mutation. A duplicate may also arrive after the reply, or at a deposed leader. */
inline receive_request() {
  IS_ACTIVE(term) && (IS_EXPECTED_REQUEST || CAN_FAULT) && attempt_count < MAX_ATTEMPTS;
  remaining_faults = remaining_faults - !IS_EXPECTED_REQUEST;
  attempt = attempt_count;
  attempt_count++;
  if
  :: HAS_STORED_REPLY(term)  /* Coordinator::find_prerequisites finds none. */
  :: else -> begin_attempt()
  fi
}

inline propose_mutation() {
  if
  :: EVERY_PARTICIPANT(IS_PREPARED) && CAN_APPEND && proposed_attempt == NO_ATTEMPT ->
     proposed_attempt = attempt
  /* The entry of a deposed leader reaches no majority. */
  :: EVERY_PARTICIPANT(IS_PREPARED) && IS_ACTIVE(term) && term != current_term
  /* Error::kNotLeader, a timeout, or a restart because of wait-die. */
  :: term != current_term || !IS_ACTIVE(term) -> end_attempt(); goto finish
  :: term == current_term && IS_ACTIVE(term) && CAN_FAULT ->
     remaining_faults--; end_attempt(); goto finish
  fi
}

inline await_commit() {
  if
  :: IS_ACTIVE(term) && term == current_term && proposed_attempt == NO_ATTEMPT ->
     end_attempt();
     client_reply = leaders[term].stored_reply
  :: !IS_ACTIVE(term) ->  /* Error::kInterrupted: the entry may still commit. */
#ifdef ABORT_AFTER_INTERRUPTION
     end_attempt();
#endif
     skip
  fi
}

/* Coordinator::run_attempt, on the leader of one term. A leader does not run a retry beside its
 * original. Every exit without a reply makes the client retry. */
active [MAX_TERMS] proctype coordinator() {
  byte term = _pid;
  byte attempt, participant;

end:
  do
  :: atomic { receive_request() }
     atomic { propose_mutation() }
     atomic {
       await_commit();
finish:
       attempt = 0
     }
  od
}

/* Merges states that differ only in what a former leader no longer uses. */
inline discard_ended_term() {
  if
  :: leaders[term].has_ended && term != current_term ->
     leaders[term].is_applied = false;
     leaders[term].stored_reply = 0;
     leaders[term].commit_records = 0
  :: else
  fi
}

inline step_down() {
  leaders[term].has_ended = true;
  leaders[term].attempts_in_progress = 0;
  leaders[term].acknowledgements = 0;
  discard_ended_term()
}

/* An entry that has not committed by now never does. */
inline elect_leader() {
  proposed_attempt = NO_ATTEMPT;
  current_term++;
  HOME.is_applied = leaders[term].is_applied;
  HOME.stored_reply = leaders[term].stored_reply;
  HOME.commit_records = leaders[term].commit_records;
  leaders[term].acknowledgements = 0;
  discard_ended_term()
}

#ifndef FORGET_BEFORE_DELIVERY
#define CAN_FORGET_COMMIT (HOME.acknowledgements == BIT(PARTICIPANT_COUNT) - 1)
#else
#define CAN_FORGET_COMMIT (HOME.commit_records != 0 && HOME.attempts_in_progress == 0)
#endif

/* The home partition's Raft group during one term. */
active [MAX_TERMS] proctype home_log() {
  byte term = _pid - MAX_TERMS;
  byte attempt, participant;
end:
  do
  :: atomic { term == current_term && proposed_attempt != NO_ATTEMPT -> apply_mutation() }

  /* The end of AttemptRegistry::deliver_commit */
  :: d_step { term == current_term && CAN_FORGET_COMMIT ->
       HOME.commit_records = 0; HOME.acknowledgements = 0 }

  /* A leader change. The old leader notices it before or after the election. */
  :: d_step { term == current_term && IS_ACTIVE(term) && CAN_FAULT ->
       remaining_faults--; step_down() }
  :: d_step { term == current_term && !IS_ACTIVE(term) -> elect_leader() }
  :: d_step { term == current_term && IS_ACTIVE(term) && CAN_FAULT ->
       remaining_faults--; elect_leader() }
  :: d_step { term < current_term && IS_ACTIVE(term) -> step_down() }
  od
}

/* ---- The messages of one attempt at one participant: leader/participant.cpp ---- */

#define CAN_PREPARE \
  (STEP.is_prepare_sent && \
   (HAS_NO_INTENT(participant) || participants[participant].lock_holder == attempt))

inline receive_prepare_reply() {
  if
  :: STEP.is_reply_awaited -> STEP.is_reply_awaited = false; STEP.prepared_index = STEP.last_index
  :: else
  fi
}

/* AttemptRegistry::handle_inquire. The answer is a decision in flight, like any other. */
#define HAS_NEW_ANSWER(term) \
  (STEP.intents != 0 && IS_ACTIVE(term) && !(leaders[term].attempts_in_progress & BIT(attempt)) && \
   !(HAS_COMMIT_RECORD(term) -> STEP.is_commit_sent : STEP.is_abort_sent))
inline answer_inquiry(term) {
  if
  :: HAS_COMMIT_RECORD(term) -> STEP.is_commit_sent = true
  :: else -> STEP.is_abort_sent = true
  fi
}

active [MAX_ATTEMPTS * PARTICIPANT_COUNT] proctype step_handler() {
  byte attempt = (_pid - 2 * MAX_TERMS) / PARTICIPANT_COUNT;
  byte participant = (_pid - 2 * MAX_TERMS) % PARTICIPANT_COUNT;
end:
  do
  /* Participant::handle_prepare. After a fault the message remains in flight: it was duplicated,
   * or its reply was lost, for example with the participant's leader. */
  :: d_step { CAN_PREPARE -> apply_prepare(); receive_prepare_reply(); STEP.is_prepare_sent = false }
  :: d_step { CAN_PREPARE && CAN_FAULT -> remaining_faults--; apply_prepare(); receive_prepare_reply() }
  :: d_step { CAN_PREPARE && CAN_FAULT -> remaining_faults--; apply_prepare() }

  /* Participant::handle_resolve */
  :: d_step { STEP.is_abort_sent && STEP.intents != 0 -> apply_resolve(false) }
  :: d_step { STEP.is_commit_sent && STEP.intents != 0 -> apply_resolve(true) }

  /* AttemptRegistry::deliver_commit, which each leader repeats until it is acknowledged. */
  :: d_step { IS_ACTIVE(current_term) && HAS_COMMIT_RECORD(current_term) &&
              !(HOME.attempts_in_progress & BIT(attempt)) &&
              !(HOME.acknowledgements & BIT(participant)) ->
       STEP.is_commit_sent = true;
       apply_resolve(true);
       HOME.acknowledgements = HOME.acknowledgements | BIT(participant) }

  /* Participant::inquire. Only the current leader passes the read barrier. */
#ifndef NO_INQUIRY
  :: d_step { HAS_NEW_ANSWER(current_term) -> answer_inquiry(current_term) }
#endif
#ifdef INQUIRY_WITHOUT_BARRIER
  :: d_step { HAS_NEW_ANSWER(0) -> answer_inquiry(0) }
#endif
  od
}

/* ---- The observers, which know nothing of the commit point ---- */

/* Leader::read_linearizably */
#ifndef READ_IGNORES_INTENTS
#define CAN_READ(participant) HAS_NO_INTENT(participant)
#else
#define CAN_READ(participant) true
#endif
#ifndef READ_WITHOUT_BARRIER
#define READ_TERM current_term
#else
#define READ_TERM 0
#endif
#define HIDES_OLD_STATE(participant) (!CAN_READ(participant) || participants[participant].is_applied)
#define CAN_READ_OLD_STATE \
  ((IS_ACTIVE(READ_TERM) && !leaders[READ_TERM].is_applied) || !EVERY_PARTICIPANT(HIDES_OLD_STATE))

/* Holds from the first instant at which a reply or a read can show the effect. */
#define IS_UNCHANGED(participant) (!participants[participant].is_applied)
#define HAS_EFFECT (client_reply == SUCCESS || HOME.is_applied || !EVERY_PARTICIPANT(IS_UNCHANGED))

active proctype reader() {
end:
  d_step { HAS_EFFECT && CAN_READ_OLD_STATE -> ASSERT_PROPERTY(atomicity, false) }
}

inline end_faults() {
  have_faults_ended = true;
  remaining_faults = 0;
  for (attempt : 0 .. MAX_ATTEMPTS - 1) {
    FOR_EACH_PARTICIPANT {
      STEP.is_prepare_sent = STEP.is_reply_awaited;
      STEP.is_abort_sent = false;
      STEP.is_commit_sent = false;
      discard_dead_messages()
    }
  }
  skip
}

#define MATCHES_REPLY(participant) (participants[participant].is_applied == (client_reply == SUCCESS))

/* Every step makes progress, so each run ends in a state where `timeout` holds. */
init {
  byte attempt, participant;
  d_step { end_faults() }
  atomic {
    timeout ->
    ASSERT_PROPERTY(completion, client_reply != 0 && HOME.commit_records == 0 &&
                                EVERY_PARTICIPANT(HAS_NO_INTENT));
    ASSERT_PROPERTY(exactly_once, HOME.is_applied == (client_reply == SUCCESS) &&
                                  EVERY_PARTICIPANT(MATCHES_REPLY))
  }
}
