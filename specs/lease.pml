/* Grants and session leases: one client caches one item of a partition that has two leaders in turn.
 * Comments name the functions of src/metadata/leases/ that each step stands for. README.md has the
 * bounds and the weakened variants.
 *
 * Every step may be delayed for any number of ticks, which covers stopped and frozen processes. */
#include "properties.h"

#ifndef MAX_REQUESTS
#define MAX_REQUESTS 3
#endif
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
/* Requests in flight. */
#ifndef CALL_COUNT
#define CALL_COUNT 2
#endif

/* The client's clock may miss one of any LEASE_TICKS ticks, so it gets a shorter lease. */
#ifndef LEASE_TICKS
#define LEASE_TICKS 2
#endif
#ifdef NO_DRIFT_MARGIN
#define DRIFT_TICKS 0
#else
#define DRIFT_TICKS 1
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define SUBTRACT(a, b) ((a) > (b) -> (a) - (b) : 0)
#define COUNT_DOWN(ticks) ticks = SUBTRACT(ticks, 1)
#define COUNT_UP(ticks) ticks = (ticks < LEASE_TICKS -> ticks + 1 : ticks)

mtype = { IDLE, HELD, RECALLED, RECALLING, PROPOSED, SENT, ANSWERED };

/* proto::LeaseUpdate. With one item, the latest recall stands for all. */
typedef Update {
  byte term;
  byte base_sequence;
  byte sequence;
  byte recall_sequence;
  bool has_grant;
  byte value;
  byte lease_ticks;
  bool closes_session
};

/* proto::LeaseRequest and its response. */
typedef Call {
  mtype state = IDLE;
  byte age; /* On the client's clock. */
  byte term;
  byte applied_sequence;
  bool releases_item;
  bool closes_session;
  Update response
};

typedef Leader {
  byte applied_value;
  bool has_intent;
  byte proof_age;
  byte earlier_lease_ticks;
  bool has_ended_leases;
  mtype writer = IDLE;
  /* LeaseSession */
  byte sequence;
  byte acknowledged_sequence;
  byte notified_sequence;
  byte recall_sequence;
  byte lease_ticks;
  /* GrantTable::Holder */
  mtype holder = IDLE;
  byte holder_sequence;
  byte recall_ticks
};

Leader leaders[TERM_COUNT];
byte current_term;
byte committed_value; /* In the home partition, so any client may have seen it. */
byte write_count;

Call calls[CALL_COUNT];
byte request_count;
Update notification; /* The latest one. It may arrive at any time, any number of times. */

byte client_term;
byte client_sequence;
bool is_client_session_closed;
bool is_cached;
byte cached_value;
byte client_lease_ticks;
byte ticks_until_drift;

hidden byte loop_index;
DECLARE_PROPERTY(no_stale_hit);

#define LEADER leaders[term_index]
#define CALL calls[call_index]

inline clear_update(update) {
  update.term = 0; update.base_sequence = 0; update.sequence = 0; update.recall_sequence = 0;
  update.has_grant = false; update.value = 0; update.lease_ticks = 0; update.closes_session = false
}

/* Time */

inline advance_server_clocks() {
  for (loop_index : 0 .. current_term) {
    COUNT_UP(leaders[loop_index].proof_age);
    COUNT_DOWN(leaders[loop_index].earlier_lease_ticks);
    COUNT_DOWN(leaders[loop_index].lease_ticks);
    COUNT_DOWN(leaders[loop_index].recall_ticks)
  }
  skip
}

inline advance_client_clock() {
  for (loop_index : 0 .. CALL_COUNT - 1) {
    if
    :: calls[loop_index].state != IDLE -> COUNT_UP(calls[loop_index].age)
    :: else
    fi
  }
  COUNT_DOWN(client_lease_ticks);
  COUNT_DOWN(ticks_until_drift)
}

/* The client */

inline drop_item() {
  is_cached = false;
  cached_value = 0
}

inline send_request(call_index, releases) {
  request_count++;
  CALL.state = SENT;
  CALL.term = client_term;
  CALL.applied_sequence = client_sequence;
  CALL.closes_session = is_client_session_closed;
  CALL.releases_item = releases
}

inline end_call(call_index) {
  CALL.state = IDLE; CALL.age = 0; CALL.term = 0; CALL.applied_sequence = 0;
  CALL.releases_item = false; CALL.closes_session = false;
  clear_update(CALL.response)
}

inline apply_update(update, elapsed_ticks) {
  if
  :: update.term > client_term ->
    client_term = update.term;
    client_sequence = 0;
    client_lease_ticks = 0;
    is_client_session_closed = false;
#ifndef GRANTS_SURVIVE_SESSION
    drop_item()
#endif
  :: else
  fi;
  if
  :: update.term < client_term || is_client_session_closed
  :: else ->
    if
    :: update.closes_session -> is_client_session_closed = true; drop_item()
    :: !update.closes_session && update.base_sequence <= client_sequence ->
      if
      :: update.recall_sequence > client_sequence -> drop_item()
      :: else
      fi;
      if
#ifdef OVERTAKEN_GRANT_INSTALLED
      :: update.has_grant ->
#else
      :: update.has_grant && update.sequence > client_sequence ->
#endif
        is_cached = true;
        cached_value = update.value
      :: else
      fi;
      client_sequence = MAX(client_sequence, update.sequence);
      client_lease_ticks = MAX(client_lease_ticks, SUBTRACT(update.lease_ticks, elapsed_ticks))
    :: else
    fi
  fi
}

inline receive_response(call_index) {
#ifdef LEASE_COUNTED_FROM_REPLY
  apply_update(CALL.response, 0);
#else
  apply_update(CALL.response, CALL.age);
#endif
  end_call(call_index)
}

/* A leader. It need not know that a later one exists. */

inline erase_holder(term_index) {
  LEADER.holder = IDLE;
  LEADER.holder_sequence = 0;
  LEADER.recall_ticks = 0
}

#ifdef RELEASE_IGNORES_SEQUENCE
#define IS_RELEASE_CURRENT true
#else
#define IS_RELEASE_CURRENT (LEADER.holder_sequence <= CALL.applied_sequence)
#endif

/* GrantTable::apply_request */
inline apply_request(term_index, call_index) {
  if
  :: CALL.term == term_index ->
    LEADER.acknowledged_sequence = MAX(LEADER.acknowledged_sequence, CALL.applied_sequence);
    if
    :: CALL.closes_session || (CALL.releases_item && IS_RELEASE_CURRENT) ||
       (LEADER.holder == RECALLED && LEADER.holder_sequence <= CALL.applied_sequence) ->
      erase_holder(term_index)
    :: else
    fi
  :: else
  fi
}

#if defined(GRANT_DURING_WRITE)
#define IS_GRANTABLE (!LEADER.has_intent)
#elif defined(GRANT_IGNORES_INTENT)
#define IS_GRANTABLE (LEADER.writer == IDLE)
#else
#define IS_GRANTABLE (LEADER.writer == IDLE && !LEADER.has_intent)
#endif

#ifdef GRANT_AFTER_TRANSFER
#define IS_GRANTING true
#else
#define IS_GRANTING (!LEADER.has_ended_leases)
#endif

/* LeaseIssuer::add_update */
inline answer_request(term_index, call_index, grants) {
  apply_request(term_index, call_index);
  CALL.state = ANSWERED;
  if
  :: grants ->
    LEADER.sequence++;
    erase_holder(term_index);
    LEADER.holder = HELD;
    LEADER.holder_sequence = LEADER.sequence;
    CALL.response.has_grant = true;
    CALL.response.value = LEADER.applied_value
  :: else
  fi;
  CALL.response.term = term_index;
  CALL.response.base_sequence = LEADER.acknowledged_sequence;
  CALL.response.sequence = LEADER.sequence;
#ifndef RENEWAL_PASSES_RECALL
  CALL.response.recall_sequence = LEADER.recall_sequence;
#endif
#ifdef LEASE_WITHOUT_PROOF
  LEADER.lease_ticks = LEASE_TICKS;
#else
  LEADER.lease_ticks = LEASE_TICKS - LEADER.proof_age;
#endif
  CALL.response.lease_ticks = SUBTRACT(LEADER.lease_ticks, DRIFT_TICKS)
}

/* PendingChange::add_items */
inline begin_write(term_index) {
  write_count++;
  LEADER.writer = RECALLING;
  if
#ifndef NO_RECALL
  :: LEADER.holder == HELD ->
    LEADER.sequence++;
    LEADER.recall_sequence = LEADER.sequence;
    LEADER.holder = RECALLED;
    LEADER.holder_sequence = LEADER.sequence;
    LEADER.recall_ticks = LEADER.lease_ticks;
    clear_update(notification);
    notification.term = term_index;
    notification.base_sequence = MAX(LEADER.acknowledged_sequence, LEADER.notified_sequence);
    notification.sequence = LEADER.sequence;
    notification.recall_sequence = LEADER.sequence;
    LEADER.notified_sequence = LEADER.sequence
#endif
  :: else
  fi
}

#ifdef NO_NEW_LEADER_WAIT
#define MAY_PROPOSE (LEADER.recall_ticks == 0)
#else
#define MAY_PROPOSE (LEADER.recall_ticks == 0 && LEADER.earlier_lease_ticks == 0)
#endif

/* LeaseIssuer::end_leases */
inline end_leases(term_index) {
  LEADER.has_ended_leases = true;
  clear_update(notification);
  notification.term = term_index;
  notification.closes_session = true
}

/* The successor has every committed entry. Its voters were last in contact with the old leader no
 * earlier than that leader's proof. */
inline start_term(wait_ticks) {
  leaders[current_term + 1].applied_value = leaders[current_term].applied_value;
  leaders[current_term + 1].has_intent = leaders[current_term].has_intent;
  leaders[current_term + 1].earlier_lease_ticks =
      MAX(wait_ticks, leaders[current_term].earlier_lease_ticks);
  current_term++
}

proctype run_call(byte call_index) {
end:
  do
  :: d_step { CALL.state == IDLE && request_count < MAX_REQUESTS -> send_request(call_index, false) }
  :: d_step {
      CALL.state == IDLE && request_count < MAX_REQUESTS ->
      drop_item();
      send_request(call_index, true)
    }
  :: d_step { CALL.state == ANSWERED -> receive_response(call_index) }
  :: d_step { CALL.state == ANSWERED -> end_call(call_index) } /* The response is lost. */
  od
}

proctype serve_call(byte term_index; byte call_index) {
#define HAS_ARRIVED (term_index <= current_term && CALL.state == SENT)
#define IS_CLOSING (CALL.closes_session && CALL.term == term_index)
end:
  do
  :: d_step { HAS_ARRIVED && IS_GRANTING -> answer_request(term_index, call_index, false) }
  :: d_step {
      HAS_ARRIVED && IS_GRANTING && IS_GRANTABLE -> answer_request(term_index, call_index, true)
    }
  :: d_step { /* No response, or that of a duplicate: the request may arrive again. */
      HAS_ARRIVED ->
      apply_request(term_index, call_index);
      LEADER.lease_ticks = (IS_CLOSING -> 0 : LEADER.lease_ticks)
    }
  od
}

proctype run_leader(byte term_index) {
#define HAS_MAJORITY (term_index == current_term)
#define HAS_SUCCESSOR (HAS_MAJORITY && term_index + 1 < TERM_COUNT)
end:
  do
  :: d_step { HAS_MAJORITY && LEADER.proof_age > 0 -> LEADER.proof_age = 0 }
  :: d_step {
      HAS_MAJORITY && LEADER.writer == IDLE && !LEADER.has_intent && write_count < MAX_WRITES ->
      begin_write(term_index)
    }
  :: d_step { LEADER.writer == RECALLING -> LEADER.writer = IDLE } /* The writer times out. */
  :: d_step { LEADER.writer == RECALLING && MAY_PROPOSE -> LEADER.writer = PROPOSED }
  :: d_step { /* The command is a mutation. */
      HAS_MAJORITY && LEADER.writer == PROPOSED ->
      LEADER.writer = IDLE;
      committed_value++;
      LEADER.applied_value = committed_value
    }
  :: d_step { /* The command is a prepare. */
      HAS_MAJORITY && LEADER.writer == PROPOSED -> LEADER.writer = IDLE; LEADER.has_intent = true
    }
  :: d_step { /* The home partition commits. */
      HAS_MAJORITY && LEADER.has_intent && LEADER.applied_value == committed_value ->
      committed_value++
    }
  :: d_step { /* A resolution waits for no lease. */
      HAS_MAJORITY && LEADER.has_intent ->
      LEADER.has_intent = false;
      LEADER.applied_value = committed_value
    }
  :: d_step { HAS_SUCCESSOR -> start_term(LEASE_TICKS - LEADER.proof_age) } /* An election. */
  :: d_step { HAS_SUCCESSOR && !LEADER.has_ended_leases -> end_leases(term_index) }
  :: d_step { /* The transfer of a partition that also has sessions of relays. */
      HAS_SUCCESSOR && LEADER.has_ended_leases -> start_term(LEADER.lease_ticks)
    }
#ifdef TRANSFER_BEFORE_ACKNOWLEDGEMENT
  :: d_step { HAS_SUCCESSOR && LEADER.has_ended_leases -> start_term(0) }
#else
  :: d_step { HAS_SUCCESSOR && LEADER.has_ended_leases && LEADER.lease_ticks == 0 -> start_term(0) }
#endif
  od
}

init {
  byte first, second;
  atomic {
    for (first : 0 .. CALL_COUNT - 1) { run run_call(first) }
    for (first : 0 .. TERM_COUNT - 1) {
      run run_leader(first);
      for (second : 0 .. CALL_COUNT - 1) { run serve_call(first, second) }
    }
  }
end:
  do
#ifndef NO_EXPIRY /* Without it, a search can afford more messages. */
  :: d_step { advance_server_clocks(); advance_client_clock() }
  :: d_step { ticks_until_drift == 0 -> advance_server_clocks(); ticks_until_drift = LEASE_TICKS - 1 }
#endif
  :: d_step {
      is_cached && client_lease_ticks > 0 ->
      ASSERT_PROPERTY(no_stale_hit, cached_value == committed_value)
    }
  od
}
