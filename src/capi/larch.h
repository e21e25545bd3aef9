/* The C API of Larch.
 *
 * Each request returns at once with a larch_call, never null, which the caller must free. A session's
 * requests take effect exactly once and in order, so to pipeline them is just to make several before waiting.
 * They leave when one of them is polled, waited for or freed, and else within 100 ms. Arguments are copied.
 * Any thread may use a client or a session, but only one at a time a call or a walk. A forked child must open
 * its own client. */
#ifndef LARCH_H
#define LARCH_H

/* NOLINTBEGIN: this is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct larch_client larch_client;
typedef struct larch_session larch_session;
typedef struct larch_call larch_call;
typedef struct larch_walk larch_walk;

/* Unless it is LARCH_OK or LARCH_OUTCOME_UNKNOWN, the request changed nothing. But writes before a failed
 * barrier may have applied, and a lock is gone once its unlock is sent. */
typedef enum larch_status {
  LARCH_OK = 0,
  LARCH_INVALID = 2,          /* A bad reference or argument. */
  LARCH_LIMIT = 3,            /* Over a limit, or a sum that can't be stored exactly. */
  LARCH_CONDITION_FAILED = 4, /* larch_number() is the condition's position. */
  LARCH_LOCK_TIMEOUT = 5,
  LARCH_CANCELLED = 6,
  LARCH_DEADLOCK = 7,
  LARCH_ABORTED = 8, /* Made behind a lock that failed, before the program had read that. */
  LARCH_EXPIRED = 9, /* The session's lease ran out, or it was closed. Its locks are gone. */
  LARCH_UNKNOWN_SESSION = 10,
  LARCH_VIEW_LOST = 11,       /* The instant that a walk was reading is no longer kept. */
  LARCH_UNAVAILABLE = 12,     /* The time ran out, or the disks are full. It did not apply, so retry. */
  LARCH_OUTCOME_UNKNOWN = 13, /* The time ran out, and the request may have applied or may yet. */
  LARCH_CONFLICT = 14,        /* What a transaction read has changed. Run it again. */
  LARCH_DENIED = 15           /* The agent's rights don't permit it. */
} larch_status;

#define LARCH_FOREVER (-1) /* For any timeout. */

typedef struct larch_bytes {
  const char* data;
  size_t size;
} larch_bytes;

static inline larch_bytes larch_text(const char* text) {
  larch_bytes bytes = {text, strlen(text)};
  return bytes;
}

/* A global's name, with no caret, and then its subscripts. A number is its canonical text. */
typedef struct larch_ref {
  const larch_bytes* parts;
  size_t count;
} larch_ref;

/* LARCH_REF(larch_text("PAT"), larch_text("7")) lasts until the end of the enclosing block. Not for C++. */
#define LARCH_REF(...)                             \
  ((larch_ref){(const larch_bytes[]){__VA_ARGS__}, \
               sizeof((larch_bytes[]){__VA_ARGS__}) / sizeof(larch_bytes)})

/* Whether the text is a canonical number, and so sorts as one when it is a subscript. */
bool larch_is_number(larch_bytes text);

/* ---- Clients and sessions ---- */

/* One connection, for any number of sessions. `agents` is socket paths separated by commas,
 * or null for $LARCH_AGENT. On failure it returns null, and larch_open_error() says why. */
larch_client* larch_client_open(const char* agents);
const char* larch_open_error(void);           /* Why this thread last got null. */
void larch_client_free(larch_client* client); /* Its sessions carry on. */

/* Returns at once, and the session's requests wait for it to open. A request that has had no answer for
 * `timeout_ms`, beyond a lock's own wait, ends as LARCH_UNAVAILABLE or LARCH_OUTCOME_UNKNOWN. */
larch_session* larch_session_open(larch_client* client, int64_t timeout_ms);
void larch_session_free(larch_session* session); /* Closes it, without waiting. */

larch_call* larch_ping(larch_session* session);  /* Ends when the session is open. */
larch_call* larch_close(larch_session* session); /* Frees every lock, after the earlier requests. */
void larch_abandon(larch_session* session);      /* Stops renewing, so the locks end with the lease. */

typedef enum larch_state {
  LARCH_STATE_OPENING,
  LARCH_STATE_LIVE,
  LARCH_STATE_IN_DOUBT, /* The lease may have run out, so locks may be lost. */
  LARCH_STATE_EXPIRED,
  LARCH_STATE_CLOSED
} larch_state;
larch_state larch_session_state(const larch_session* session);
uint64_t larch_session_id(const larch_session* session); /* 0 while opening. */
/* Copies the cluster's id, which is empty while opening, as snprintf() would, and returns its length. */
size_t larch_session_cluster(const larch_session* session, char* buffer, size_t size);
/* Tells operators whom the session works for, from its next call on. It never waits. Gives LARCH_LIMIT for
 * over 64 bytes, and LARCH_INVALID in a forked child. */
larch_status larch_set_label(larch_session* session, larch_bytes label);

/* ---- Requests. Each comment names the functions that give the answer. ---- */

larch_call* larch_get(larch_session* session, larch_ref ref);  /* larch_value */
larch_call* larch_data(larch_session* session, larch_ref ref); /* larch_number: 0, 1, 10 or 11 */
/* larch_reference: the next sibling. The last subscript may be empty, to start at either end. */
larch_call* larch_order(larch_session* session, larch_ref ref, bool reverse);
/* larch_reference and larch_value: the next node with a value in the same global. */
larch_call* larch_query(larch_session* session, larch_ref ref, bool reverse);

larch_call* larch_set(larch_session* session, larch_ref ref, larch_bytes value);
larch_call* larch_kill(larch_session* session, larch_ref ref);
larch_call* larch_increment(larch_session* session, larch_ref ref, larch_bytes by); /* larch_value */
/* An increment with no sum. In a block it reads nothing, so it meets no conflict. */
larch_call* larch_add(larch_session* session, larch_ref ref, larch_bytes by);
larch_call* larch_merge(larch_session* session, larch_ref destination, larch_ref source);

typedef enum larch_update_kind {
  LARCH_SET,
  LARCH_SET_PIECE,
  LARCH_SET_EXTRACT,
  LARCH_INCREMENT,
  LARCH_KILL,
  LARCH_ZKILL
} larch_update_kind;

typedef struct larch_update {
  larch_update_kind kind;
  larch_ref ref;
  larch_bytes value;     /* Or an increment's amount. */
  larch_bytes delimiter; /* Of the pieces. */
  int64_t first;         /* The pieces or bytes to replace, counted from 1. */
  int64_t last;
} larch_update;

larch_call* larch_apply(larch_session* session, const larch_update* update);

typedef enum larch_test {
  LARCH_EQUALS,
  LARCH_HAS_VALUE,
  LARCH_NO_VALUE,
  LARCH_EXISTS, /* It has a value or descendants. */
  LARCH_ABSENT
} larch_test;

typedef struct larch_condition {
  larch_test test;
  larch_ref ref;
  larch_bytes value;
} larch_condition;

/* Applies every update if every condition holds, and else none. larch_next_node: each increment's sum. */
larch_call* larch_atomic(larch_session* session, const larch_condition* conditions, size_t condition_count,
                         const larch_update* updates, size_t update_count);

typedef enum larch_lock_mode { LARCH_EXCLUSIVE, LARCH_SHARED } larch_lock_mode;

/* Locks all of the names or none. larch_number: a fencing number, above any earlier conflicting holder's.
 * larch_flag: the last holder's session expired, so its work may be half done. */
larch_call* larch_lock(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode,
                       int64_t timeout_ms);
larch_call* larch_unlock(larch_session* session, const larch_ref* names, size_t count, larch_lock_mode mode);
/* As larch_unlock, for names that a call is known to have been granted. So it is never taken for the unlock
 * of a later call that fails, and never ends as LARCH_ABORTED. In a block it is for the latest grant that has
 * not been undone. */
larch_call* larch_give_back(larch_session* session, const larch_ref* names, size_t count,
                            larch_lock_mode mode);
/* Frees the caller's locks, or if it has none, those of the session's other threads. */
larch_call* larch_unlock_all(larch_session* session);
/* Threads that share a session exclude each other. For coroutines, call this whenever one runs, with a number
 * of its own below 2^63: the thread's calls are then that task's. Zero makes them the thread's again. */
void larch_act_for_task(uint64_t task);
/* Ends the earliest unanswered lock as LARCH_CANCELLED, unless its outcome is already decided. After
 * larch_close(), it ends every lock ahead of that. */
void larch_cancel_lock(larch_session* session);
void larch_cancel(larch_session* session, const larch_call* lock); /* The same, for this lock. */

/* ---- Transactions. ---- */

/* Runs `work` on a block's handle, and commits if it returns true. If it returns false, nothing applies, and
 * the call ends as LARCH_CANCELLED. After a conflict it waits for its turn and runs `work` again, up to 100
 * times in all. Given a block's handle, it runs `work` once, as a level. It returns when all that is over. */
larch_call* larch_transact(larch_session* session, bool (*work)(larch_session* block, void* context),
                           void* context);

/* A handle on the same session, for one transaction. Its writes and unlocks are held back, and its reads and
 * walks see them. A write that fails also fails the commit. larch_atomic() on it adds conditions and updates.
 * A group's conditions see the earlier updates, but with no update of its own it tests the database before
 * the block. Free it with larch_session_free(), which rolls it back unless it has ended. */
larch_session* larch_atomic_block(larch_session* session);
/* As larch_lock, in larch_transact(), until the transaction ends. It mostly costs no round trip, and gives no
 * fencing number: the commit tests that the names are free. Only a later try waits, or is warned.
 * If it times out or deadlocks, the whole transaction fails. */
larch_call* larch_hold(larch_session* block, const larch_ref* names, size_t count, larch_lock_mode mode,
                       int64_t timeout_ms);
/* LARCH_CONFLICT if anything that it read has changed. larch_next_node: each increment's sum. */
larch_call* larch_commit(larch_session* block);

typedef enum larch_block_step {
  LARCH_BEGIN_LEVEL,
  /* Ends the innermost level. If a write has failed in it, so does this, and so does the level around it
   * unless you read this result before you end that one. */
  LARCH_KEEP_LEVEL,
  LARCH_UNDO_LEVEL, /* Ends it, undoes its writes and lock calls, and forgets its failures. */
  LARCH_CHECK,      /* LARCH_CONFLICT if anything that the block has read has changed. */
  LARCH_COMMIT,
  LARCH_ROLL_BACK,
  LARCH_RETRY,  /* Starts the block afresh, once it has a turn at what it needed before. */
  LARCH_GIVE_UP /* A check and a rollback in one. */
} larch_block_step;
larch_call* larch_step(larch_session* block, larch_block_step step);

/* ---- Deferred writes. ---- */

/* A handle on the same session, to be freed with larch_session_free(). On it, a set, kill or unlock is mostly
 * answered at once, and then LARCH_OK means only that it was accepted. Tell nobody of it before a barrier. */
larch_session* larch_deferring(larch_session* session);
/* LARCH_OK once every write made so far on such handles is on two disks, but for those whose failure has been
 * read from their calls, and groups whose conditions failed. Give it the deferring handle, and it reports
 * only the failures of that one's writes. */
larch_call* larch_barrier(larch_session* session);

/* ---- Walks: a subtree as it was at one instant, page by page ---- */

enum {
  LARCH_WALK_CHILDREN = 1, /* Each child of the root, in place of each node with a value. */
  LARCH_WALK_REVERSE = 2,
  LARCH_WALK_NO_VALUES = 4
};

/* A root with no parts is the whole database. `after` has no parts, or is the node to start after. */
larch_walk* larch_walk_open(larch_session* session, larch_ref root, larch_ref after, unsigned flags);
/* Only after the last page has ended. larch_next_node: its nodes. larch_flag: more may follow. */
larch_call* larch_walk_next(larch_walk* walk);
void larch_walk_free(larch_walk* walk);

/* ---- Answers. All but the first four wait for the call to end. Bytes last until it is freed. ---- */

/* Whether the answer is at hand, as it is at once for a cached read, and after a poll or a notification has
 * told of the end. This takes no lock and sends nothing. */
bool larch_ready(const larch_call* call);
/* Whether the call has ended, after waiting at most this long for it. Its result is still unread. */
bool larch_poll(larch_call* call, int64_t timeout_ms);
/* Once for a call. The function runs when it ends, even if freed by then: at once, or on the client's thread
 * for such functions. It may wait for other calls, which delays only the next function. */
void larch_notify(larch_call* call, void (*ended)(void* context), void* context);
void larch_call_free(larch_call* call); /* The request itself carries on. */

larch_status larch_wait(larch_call* call);
larch_status larch_finish(larch_call* call); /* Waits and frees. */
const char* larch_message(larch_call* call); /* The cause of a failure, or "". */
larch_bytes larch_value(larch_call* call);   /* `data` is null if there is none, and else ends with a NUL. */
uint64_t larch_number(larch_call* call);
bool larch_flag(larch_call* call);
larch_ref larch_reference(larch_call* call); /* With no parts at the end. */
/* False after the last. The reference lasts until the next one, and the value has no NUL after it. */
bool larch_next_node(larch_call* call, larch_ref* ref, larch_bytes* value);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */
#endif
