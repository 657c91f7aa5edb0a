/* `host evict` and `host readmit`, beside one rename of the evicted host. The rename's home is
 * partition 0. Partition 1 has its file, and a lock of the same host.
 *
 * Each partition is a linearizable log, so leader changes show only as repeated requests, delayed
 * proposals and the recovery of a staged attempt. parallel_commit.pml has that recovery in full. */
#include "properties.h"

#ifndef MAX_TRANSMISSIONS
#define MAX_TRANSMISSIONS 3
#endif

#define PARTITION_COUNT 2
#define HOME 0
#define PARTICIPANT 1

mtype = { ABSENT, SUCCESS, REFUSAL };
mtype = { IDLE, PREPARING, STAGED };

/* The cluster map. An eviction and a readmission each raise the host's epoch: 1 is evicted. */
byte map_epoch;
bool has_eviction_returned;

/* The logs. */
byte epochs[PARTITION_COUNT];
mtype stored_reply = ABSENT;
mtype attempt = IDLE;
byte attempt_epoch;
bool has_intent;
bool is_renamed;
bool is_lock_released;

/* By the epoch that they name: requests in the network, and in the home leader's proposal queue. */
byte request_counts[3];
byte proposal_counts[3];

/* The client. */
byte client_epoch;
byte transmission_count;
bool holds_lock_lease = true;

DECLARE_PROPERTY(no_change_after_eviction);
DECLARE_PROPERTY(truthful_reply);
DECLARE_PROPERTY(lock_exclusion);
DECLARE_PROPERTY(completion);

#define IS_REFUSED(epoch) (epochs[HOME] > epoch)
#ifdef ONLY_LEADER_CHECKS
#define IS_REFUSED_IN_LOG(epoch) false
#else
#define IS_REFUSED_IN_LOG(epoch) IS_REFUSED(epoch)
#endif
#ifdef COMMIT_SKIPS_CHECK
#define IS_REFUSED_AT_COMMIT false
#else
#define IS_REFUSED_AT_COMMIT IS_REFUSED_IN_LOG(attempt_epoch)
#endif
#ifdef RETRY_NAMES_NEW_EPOCH
#define NAMED_EPOCH client_epoch
#else
#define NAMED_EPOCH 0 /* That of the start of the call. */
#endif
#if defined(EVICTION_IGNORES_STAGING)
#define IS_EVICTION_COMPLETE (epochs[HOME] > 0 && epochs[PARTICIPANT] > 0)
#elif defined(EVICTION_RETURNS_AFTER_MAP)
#define IS_EVICTION_COMPLETE true
#else
#define IS_EVICTION_COMPLETE (epochs[HOME] > 0 && epochs[PARTICIPANT] > 0 && attempt != STAGED)
#endif

/* The client may receive any reply that a leader sends. */
bool has_sent_success;
bool has_sent_refusal;

inline send_reply(reply) {
  has_sent_success = has_sent_success || reply == SUCCESS;
  has_sent_refusal = has_sent_refusal || reply == REFUSAL
}

inline commit_rename() {
  ASSERT_PROPERTY(no_change_after_eviction, !has_eviction_returned);
  is_renamed = true
}

inline end_attempt(reply) {
  stored_reply = reply;
  attempt = IDLE;
  attempt_epoch = 0;
  has_intent = false;
  send_reply(reply)
}

/* The mutation's first log entry, or the start of its prepares. */
inline apply_proposal(epoch) {
  if
#ifdef CHECK_PRECEDES_STORED_REPLY
  :: IS_REFUSED(epoch) -> send_reply(REFUSAL)
#endif
  :: stored_reply != ABSENT -> send_reply(stored_reply)
  :: stored_reply == ABSENT && attempt != IDLE
  :: stored_reply == ABSENT && attempt == IDLE && IS_REFUSED_IN_LOG(epoch) -> end_attempt(REFUSAL)
  :: stored_reply == ABSENT && attempt == IDLE && !IS_REFUSED_IN_LOG(epoch) ->
     if
     :: commit_rename(); end_attempt(SUCCESS)
     :: attempt = PREPARING; attempt_epoch = epoch
     :: attempt = STAGED; attempt_epoch = epoch
     fi
  fi
}

proctype deliver_requests(byte epoch) {
end:
  do
  :: d_step { request_counts[epoch] > 0 -> request_counts[epoch]-- }
  :: d_step {
       request_counts[epoch] > 0 ->
       request_counts[epoch]--;
#ifdef ONLY_LEADER_CHECKS
       proposal_counts[epoch] = proposal_counts[epoch] + !IS_REFUSED(epoch)
#else
       proposal_counts[epoch]++
#endif
     }
  :: atomic { proposal_counts[epoch] > 0 -> proposal_counts[epoch]--; apply_proposal(epoch) }
  od
}

active proctype run_transaction() {
end:
  do
  /* With a staging record, this intent is the commit point. */
  :: d_step {
       attempt != IDLE && !has_intent ->
       has_intent = true;
       if
       :: attempt == STAGED -> commit_rename()
       :: else
       fi
     }
  :: d_step { attempt == STAGED && has_intent -> send_reply(SUCCESS) }
  :: d_step {
       attempt == STAGED && has_intent ->
#ifdef EVICTION_ABORTS_STAGING
       if
       :: IS_REFUSED(attempt_epoch) -> end_attempt(REFUSAL)
       :: else -> end_attempt(SUCCESS)
       fi
#else
       end_attempt(SUCCESS)
#endif
     }
  :: d_step { attempt == STAGED && !has_intent -> attempt = PREPARING }
  :: d_step { attempt == PREPARING && has_intent && IS_REFUSED_AT_COMMIT -> end_attempt(REFUSAL) }
  :: d_step {
       attempt == PREPARING && has_intent && !IS_REFUSED_AT_COMMIT ->
       commit_rename();
       end_attempt(SUCCESS)
     }
  /* A timeout or a leader change. */
  :: d_step { attempt == PREPARING -> attempt = IDLE; attempt_epoch = 0; has_intent = false }
  od
}

active proctype check_replies() {
end:
  atomic {
    (has_sent_refusal && is_renamed) || (has_sent_success && !is_renamed) ->
    ASSERT_PROPERTY(truthful_reply, false)
  }
}

inline follow_map(partition) {
  epochs[partition] = map_epoch;
#ifdef EVICTION_RELEASES_LOCKS
  is_lock_released = is_lock_released || partition == PARTICIPANT
#endif
}

init {
  atomic { run deliver_requests(0); run deliver_requests(2) }
  do
  :: d_step {
       transmission_count < MAX_TRANSMISSIONS && holds_lock_lease ->
       /* The home partition must refuse what outlives a lock. */
       ASSERT_PROPERTY(lock_exclusion, !is_lock_released || IS_REFUSED(NAMED_EPOCH));
       transmission_count++;
       request_counts[NAMED_EPOCH]++
     }
  :: d_step { map_epoch == 0 -> map_epoch = 1 }
  :: d_step { epochs[HOME] < map_epoch -> follow_map(HOME) }
  :: d_step { epochs[PARTICIPANT] < map_epoch -> follow_map(PARTICIPANT) }
  :: d_step { map_epoch == 1 && !has_eviction_returned && IS_EVICTION_COMPLETE -> has_eviction_returned = true }
  :: d_step { map_epoch == 1 && has_eviction_returned -> map_epoch = 2 }
  :: d_step { map_epoch == 2 && client_epoch == 0 -> client_epoch = 2 }
  /* The ordinary timeout, after the host has stopped renewing its lease. */
  :: d_step { map_epoch == 1 && holds_lock_lease -> holds_lock_lease = false; is_lock_released = true }
  :: timeout -> break
  od;
  ASSERT_PROPERTY(completion, has_eviction_returned && attempt == IDLE)
}
