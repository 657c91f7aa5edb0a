/* Concurrent directory moves: mark, then validate, with wait-die.
 * README.md lists the abstractions. Paths are relative to src/metadata/.
 *
 * transaction.pml shows that an attempt commits atomically, or never once it has ended. Here the
 * commit is one step, and its intents are resolved at any later time. */

#include "properties.h"

/* Which trees and moves are searched. See choose_scenario. */
#define RING 1
#define ANY_MOVES 2
#define MOVING_CHAIN 3
#ifndef SCENARIO
#define SCENARIO RING
#endif
#ifndef RENAME_COUNT
#define RENAME_COUNT 3
#endif
#ifndef DIRECTORY_COUNT  /* Without the root. */
#define DIRECTORY_COUNT 3
#endif
/* Attempts that end early, repeated prepares and prepares of ended attempts, together. */
#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif

DECLARE_PROPERTY(no_cycle);          /* Every directory is below the root. */
DECLARE_PROPERTY(no_false_refusal);  /* EINVAL: the move would have formed a cycle at some instant. */
DECLARE_PROPERTY(no_deadlock);       /* Without any timeout, every rename ends. */

#define ROOT 0

/* state/lock.h. Lock d is on the link of directory d. All moves to one parent have the same target
 * name, so they compete for one entry. */
#define ENTRY_LOCK(directory) (DIRECTORY_COUNT + 1 + (directory))
#define LOCK_COUNT (2 * (DIRECTORY_COUNT + 1))

/* Each field has a bit per rename. A lower bit is an older rename. */
typedef Lock {
  byte intents;        /* Of attempts in progress. */
  byte ended_intents;  /* Of attempts that have committed or aborted. */
  byte claims;         /* WaitQueue::queues_ */
}

typedef Directory {
  byte parent;            /* The stored link, which a read returns. */
  byte link_version;
  byte committed_parent;  /* The stored link once all decisions are delivered. */
}

/* What the reads of a rename are for. See leader/cycle_detector.cpp. */
mtype = { SEARCH, WAIT, READ_ROUTE, COLLECT, CONFIRM }

typedef Rename {
  byte directory;
  byte new_parent;
  bool is_target_local;  /* The home partition has the target entry, which then needs no intent. */

  /* The requests in flight, with a bit per lock. */
  short prepares;
  byte reads;
  mtype purpose;
  bool holds_locks;      /* LockUse::holds_locks */
  bool must_restart;     /* A request failed, as with Error::kConflict. */

  /* The results of the reads: AncestorSearch::nodes_, or a LinkMap. */
  byte collected_directories;
  byte parents[DIRECTORY_COUNT + 1];
  byte pending_moves[DIRECTORY_COUNT + 1];  /* 0, or the bit of the rename with an intent. */
  byte link_versions[DIRECTORY_COUNT + 1];

  bool is_running;
  bool has_seen_cycle;   /* For no_false_refusal only. */
}

Lock locks[LOCK_COUNT];
Directory directories[DIRECTORY_COUNT + 1];
Rename renames[RENAME_COUNT];
byte running_count = RENAME_COUNT;
byte remaining_faults = MAX_FAULTS;

/* Only within a d_step: backtracking does not restore them. */
hidden byte loop_index, ancestor, link_count, unvisited_count, visited_directories;
hidden byte unvisited[DIRECTORY_COUNT + 1], children[DIRECTORY_COUNT + 1];

#define SELF renames[id]

/* ---- The observer ---- */

/* Sets `ancestor` to `end`, to the root, or to a member of a cycle. */
#define COMMITTED_PARENT(directory) directories[directory].committed_parent
inline follow_committed_links(start, end) {
  ancestor = start;
  for (link_count : 1 .. DIRECTORY_COUNT) {
    ancestor = (ancestor == end -> end : COMMITTED_PARENT(ancestor))
  }
}

inline observe_tree() {
  for (loop_index : 1 .. DIRECTORY_COUNT) {
    follow_committed_links(loop_index, ROOT);
    ASSERT_PROPERTY(no_cycle, ancestor == ROOT)
  }
  for (loop_index : 0 .. RENAME_COUNT - 1) {
    follow_committed_links(renames[loop_index].new_parent, renames[loop_index].directory);
    renames[loop_index].has_seen_cycle =
        renames[loop_index].is_running &&
        (renames[loop_index].has_seen_cycle || ancestor == renames[loop_index].directory)
  }
}

/* ---- The leader of a lock's partition: WaitQueue::Waiter::get_decision ---- */

#define OLDER (BIT(id) - 1)
#define OTHER_INTENTS ((locks[lock].intents & ~BIT(id)) | locks[lock].ended_intents)
#define IS_PREPARE ((SELF.prepares & BIT(lock)) != 0)
#define IS_READ ((SELF.reads & BIT(lock)) != 0)
#define HOLDS_LOCKS SELF.holds_locks
#ifndef REPEATED_PREPARE_WAITS
#define HOLDS_THIS_LOCK (!HOLDS_LOCKS && (locks[lock].intents & BIT(id)))
#else
#define HOLDS_THIS_LOCK false
#endif
#define IS_CLAIMED_BY_OLDER (IS_PREPARE && !HOLDS_THIS_LOCK && (locks[lock].claims & OLDER))

#define MAY_PROCEED \
  ((IS_READ && SELF.purpose == SEARCH) || (!IS_CLAIMED_BY_OLDER && OTHER_INTENTS == 0))
#ifndef NO_WAIT_DIE
#define MUST_DIE (!MAY_PROCEED && HOLDS_LOCKS && (IS_CLAIMED_BY_OLDER || (OTHER_INTENTS & OLDER)))
#else
#define MUST_DIE false
#endif

inline end_request() {
  SELF.prepares = SELF.prepares & ~BIT(lock);
  SELF.reads = SELF.reads & ~BIT(lock);
  locks[lock].claims = locks[lock].claims & ~BIT(id)
}

/* operations/read_links.cpp. LinkCollector::collect continues with each parent that it has not
 * read. The second collection only has to find out whether a link has changed. */
#define CHAIN_ENDS (BIT(ROOT) | BIT(SELF.directory))
inline read_link() {
  if
  :: SELF.purpose == SEARCH ->
#ifndef VALIDATION_IGNORES_INTENTS
     SELF.pending_moves[lock] = OTHER_INTENTS;
#endif
     SELF.parents[lock] = directories[lock].parent
  :: SELF.purpose == COLLECT || SELF.purpose == READ_ROUTE ->
     SELF.collected_directories = SELF.collected_directories | BIT(lock);
     SELF.parents[lock] = directories[lock].parent;
     SELF.link_versions[lock] = directories[lock].link_version;
     SELF.reads = SELF.reads | (SELF.purpose == READ_ROUTE -> 0 :
                                BIT(SELF.parents[lock]) & ~SELF.collected_directories & ~CHAIN_ENDS)
  :: SELF.purpose == CONFIRM ->
     SELF.must_restart =
         SELF.must_restart || SELF.link_versions[lock] != directories[lock].link_version
  :: else
  fi
}

/* The requests of rename `id` for one lock. Each takes effect at any time after it was sent. */
proctype request_handler(byte id; byte lock) {
end:
  do
  :: d_step { IS_READ && MAY_PROCEED -> read_link(); end_request() }
  :: d_step { IS_PREPARE && MAY_PROCEED ->
       locks[lock].intents = locks[lock].intents | BIT(id); end_request() }
  :: d_step { (IS_PREPARE || IS_READ) && MUST_DIE -> SELF.must_restart = true; end_request() }
  :: d_step { (IS_PREPARE || IS_READ) && !MAY_PROCEED && !MUST_DIE &&
              !(locks[lock].claims & BIT(id)) ->
       locks[lock].claims = locks[lock].claims | BIT(id) }

  /* A timeout or a change of the home leader ends the attempt. */
  :: d_step { (IS_PREPARE || IS_READ) && remaining_faults > 0 ->
       remaining_faults--; SELF.must_restart = true; SELF.prepares = 0; SELF.reads = 0 }
  /* The reply to a prepare is lost, so the prepare is sent again. */
  :: d_step { IS_PREPARE && MAY_PROCEED && remaining_faults > 0 ->
       remaining_faults--;
       locks[lock].intents = locks[lock].intents | BIT(id);
       locks[lock].claims = locks[lock].claims & ~BIT(id) }
  /* A late prepare, or one of a deposed leader. */
  :: d_step { (lock == SELF.directory || lock == ENTRY_LOCK(SELF.new_parent)) &&
              (locks[lock].intents | locks[lock].ended_intents) == 0 && remaining_faults > 0 ->
       remaining_faults--; locks[lock].ended_intents = BIT(id) }

  /* TransactionApplier::resolve_intents, after a decision or an inquiry. */
  :: d_step { locks[lock].ended_intents & BIT(id) ->
       locks[lock].ended_intents = locks[lock].ended_intents & ~BIT(id);
       if
       :: lock <= DIRECTORY_COUNT && directories[lock].parent != COMMITTED_PARENT(lock) ->
          directories[lock].parent = COMMITTED_PARENT(lock);
          directories[lock].link_version++
       :: else
       fi }
  od
}

/* ---- The home leader: leader/coordinator.cpp and leader/cycle_detector.cpp ---- */

#define HAS_ALL_REPLIES (SELF.prepares == 0 && SELF.reads == 0)

inline await_replies() {
  if
  :: HAS_ALL_REPLIES && !SELF.must_restart
  :: HAS_ALL_REPLIES && SELF.must_restart -> goto restart
  fi
}

/* Coordinator::prepare_steps. The intent on the directory's link is its mark. After a restart, either
 * lock may be the contended one, which is requested alone and first. */
#define ALL_STEPS \
  (BIT(SELF.directory) | (SELF.is_target_local -> 0 : BIT(ENTRY_LOCK(SELF.new_parent))))
inline prepare_steps() {
  if
  :: !SELF.is_target_local -> first_step = 0
  :: SELF.is_target_local || has_restarted -> first_step = BIT(SELF.directory)
  :: !SELF.is_target_local && has_restarted -> first_step = BIT(ENTRY_LOCK(SELF.new_parent))
  fi;
  SELF.prepares = first_step;
  await_replies();
  SELF.holds_locks = true;
  SELF.prepares = ALL_STEPS & ~first_step;
  first_step = 0;
  await_replies()
}

inline read_links(read_purpose, objects) {
  SELF.purpose = read_purpose;
  SELF.reads = (objects) & ~CHAIN_ENDS;
  await_replies()
}

inline clear_links() {
  for (loop_index : 0 .. DIRECTORY_COUNT) {
    SELF.parents[loop_index] = ROOT;
    SELF.pending_moves[loop_index] = 0;
    SELF.link_versions[loop_index] = 0
  }
  SELF.collected_directories = 0
}

inline visit_parent(object) {
  if
  :: !(visited_directories & BIT(object)) ->
     visited_directories = visited_directories | BIT(object);
     children[object] = ancestor;
     unvisited[unvisited_count] = object;
     unvisited_count++
  :: else
  fi
}

/* AncestorSearch::traverse_cache */
inline traverse_possible_parents() {
  visited_directories = BIT(SELF.new_parent);
  unvisited[0] = SELF.new_parent;
  unvisited_count = 1;
  do
  :: unvisited_count > 0 ->
     unvisited_count--;
     ancestor = unvisited[unvisited_count];
     if
     :: !(BIT(ancestor) & CHAIN_ENDS) ->
        visit_parent(SELF.parents[ancestor]);
        for (loop_index : 0 .. RENAME_COUNT - 1) {
          if
          :: SELF.pending_moves[ancestor] == BIT(loop_index) ->
             visit_parent(renames[loop_index].new_parent)
          :: else
          fi
        }
     :: else
     fi
  :: else -> break
  od
}

/* AncestorSearch::find_route. Its cache lets it read the links in any order. A read that turns out
 * to be unnecessary has no effect, so this one reads them all. */
inline find_route() {
  read_links(SEARCH, BIT(DIRECTORY_COUNT + 1) - 1);
  d_step {
    traverse_possible_parents();
    has_route = (visited_directories & BIT(SELF.directory)) != 0;
    route = 0;
    youngest_move = 0;
    youngest_directory = ROOT;
    ancestor = SELF.directory;
    do
    :: has_route && ancestor != SELF.new_parent ->
       ancestor = children[ancestor];
       route = route | BIT(ancestor);
       if
       :: SELF.pending_moves[ancestor] > youngest_move ->
          youngest_move = SELF.pending_moves[ancestor];
          youngest_directory = ancestor
       :: else
       fi
    :: else -> break
    od;
    clear_links()
  }
}

inline follow_links() {
  d_step {
    ancestor = SELF.new_parent;
    for (link_count : 1 .. DIRECTORY_COUNT) {
      ancestor = (ancestor == SELF.directory -> ancestor : SELF.parents[ancestor])
    }
    chain_end = ancestor
  }
}

/* CycleDetector::prove_cycle. A predicted route is like one that an earlier attempt found. */
inline prove_cycle() {
  read_links(READ_ROUTE, contended_route);
  contended_route = 0;
  follow_links();
  if
  :: chain_end == SELF.directory ->
#ifndef PROOF_WITHOUT_CONFIRMATION
     SELF.purpose = CONFIRM;
     SELF.reads = SELF.collected_directories;
     HAS_ALL_REPLIES;
#endif
     if
     :: !SELF.must_restart -> ASSERT_PROPERTY(no_false_refusal, SELF.has_seen_cycle); goto finish
     :: SELF.must_restart = false  /* A link has changed, or the target exists. */
     fi
  :: else
  fi;
  skip;
  d_step { clear_links(); chain_end = ROOT; SELF.purpose = 0 }
}

/* CycleDetector::check_final_links */
inline check_final_links() {
  read_links(COLLECT, route);
  follow_links();
  if
  :: chain_end == ROOT
  :: chain_end == SELF.directory ->
#ifndef REFUSAL_WITHOUT_CONFIRMATION
     read_links(CONFIRM, SELF.collected_directories);
#endif
     ASSERT_PROPERTY(no_false_refusal, SELF.has_seen_cycle);
     goto finish
  :: else -> goto restart  /* The links, read at different instants, form a loop. */
  fi
}

/* CycleDetector::detect_cycle. It may check the final links after any number of waits, which
 * includes kMaxWaitCount. */
#ifndef NO_WAIT_DIE
#define IS_YOUNGEST (youngest_move < BIT(id))
#else
#define IS_YOUNGEST false
#endif
inline detect_cycle() {
  do
  :: find_route();
     contended_route = route;
     if
     :: !has_route -> break
     :: has_route -> check_final_links(); break
     :: youngest_move != 0 && IS_YOUNGEST -> goto restart
     :: youngest_move != 0 && !IS_YOUNGEST -> read_links(WAIT, BIT(youngest_directory))
     fi
  od
}

inline end_attempt() {
  d_step {
    for (loop_index : 0 .. LOCK_COUNT - 1) {
      locks[loop_index].ended_intents =
          locks[loop_index].ended_intents | (locks[loop_index].intents & BIT(id));
      locks[loop_index].intents = locks[loop_index].intents & ~BIT(id);
      locks[loop_index].claims = locks[loop_index].claims & ~BIT(id)
    }
    clear_links();
    SELF.purpose = 0;
    SELF.must_restart = false;
    SELF.holds_locks = false;
    first_step = 0;
    has_route = false;
    route = 0;
    youngest_move = 0;
    youngest_directory = ROOT;
    chain_end = ROOT
  }
}

/* Coordinator::run. Other renames run for any time wherever this one awaits replies. A restart
 * keeps `id`, the rename's age. */
proctype coordinator(byte id) {
  bool has_route, has_restarted;
  short first_step;
  byte route, contended_route;  /* A bit per directory. */
  byte youngest_move, youngest_directory, chain_end;
  atomic {
    d_step { SELF.is_running = true; observe_tree(); skip }
start_attempt:
#ifndef VALIDATE_BEFORE_MARK
    prepare_steps();
    detect_cycle();
#else
    detect_cycle();
    prepare_steps();
#endif
    skip;
    d_step { COMMITTED_PARENT(SELF.directory) = SELF.new_parent; observe_tree(); skip }
    goto finish;

restart:
    skip;
    end_attempt();
    has_restarted = true;
    prove_cycle();
    /* The client may give up. A deadlock of some renames then stops the whole system, instead of
     * being hidden by the endless restarts of another. */
    if
    :: goto start_attempt
    :: goto finish
    fi;

finish:
    skip;
    end_attempt();
    has_restarted = false;
    contended_route = 0;
    SELF.is_running = false;
    SELF.has_seen_cycle = false;
    running_count--
  }
}

/* ---- The scenarios ---- */

inline choose_scenario() {
#if SCENARIO == RING
  /* Each of several siblings moves below the next. Which neighbour is older matters, so the ring
   * has both directions. */
  if
  :: choice = 1
  :: choice = RENAME_COUNT - 1
  fi;
  for (id : 0 .. RENAME_COUNT - 1) {
    SELF.directory = id + 1;
    SELF.new_parent = (id + choice) % RENAME_COUNT + 1
  }
#elif SCENARIO == ANY_MOVES
  /* Every tree up to renumbering, and every move in it. */
  for (id : 1 .. DIRECTORY_COUNT) {
    select (choice : 0 .. id - 1);
    directories[id].parent = choice
  }
  for (id : 0 .. RENAME_COUNT - 1) {
    select (choice : 1 .. DIRECTORY_COUNT);
    SELF.directory = choice;
    select (choice : 0 .. DIRECTORY_COUNT);
    SELF.new_parent = choice;
    select (choice : 0 .. 1);
    SELF.is_target_local = choice
  }
#elif SCENARIO == MOVING_CHAIN
  /* While 1 moves below 3, 3 leaves its parent 2 and 2 moves below 1. A collection can then find
   * the chain 3, 2, 1 although it never existed. */
  directories[3].parent = 2;
  renames[0].directory = 1;
  renames[0].new_parent = 3;
  renames[1].directory = 2;
  renames[1].new_parent = 1;
  renames[2].directory = 3;
  renames[2].new_parent = ROOT
#endif
}

init {
  byte id, directory, choice;
  atomic {
    choose_scenario();
    choice = 0;
    for (id : 1 .. DIRECTORY_COUNT) { COMMITTED_PARENT(id) = directories[id].parent }
    for (id : 0 .. RENAME_COUNT - 1) {
      for (directory : 1 .. DIRECTORY_COUNT) { run request_handler(id, directory) }
      run request_handler(id, ENTRY_LOCK(SELF.new_parent))
    }
    for (id : 0 .. RENAME_COUNT - 1) { run coordinator(id) }
  }
  atomic {
    timeout -> ASSERT_PROPERTY(no_deadlock, running_count == 0)
  }
}
