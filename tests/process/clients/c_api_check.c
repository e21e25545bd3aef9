/* Uses each part of the C API against the cluster in $LARCH_AGENT. */
#include <assert.h>
#include <larch.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdlib.h>
#include <unistd.h>

#define TEXT larch_text

static bool same(larch_bytes a, larch_bytes b) {
  return a.data != NULL && a.size == b.size && memcmp(a.data, b.data, a.size) == 0;
}

static bool answers(larch_call* call, larch_bytes value) {
  const bool right = same(larch_value(call), value);
  return larch_finish(call) == LARCH_OK && right;
}

static void pipelined_requests_apply_in_order(larch_session* db) {
  larch_call_free(larch_set(db, LARCH_REF(TEXT("A"), TEXT("1")), TEXT("40")));
  larch_call* sum = larch_increment(db, LARCH_REF(TEXT("A"), TEXT("1")), TEXT("2"));
  larch_call_free(larch_merge(db, LARCH_REF(TEXT("A"), TEXT("x")), LARCH_REF(TEXT("A"), TEXT("1"))));
  larch_call* last = larch_order(db, LARCH_REF(TEXT("A"), TEXT("")), true);
  larch_call* data = larch_data(db, LARCH_REF(TEXT("A")));
  assert(larch_number(data) == 10 && larch_finish(data) == LARCH_OK);
  assert(same(larch_reference(last).parts[1], TEXT("x")) && larch_finish(last) == LARCH_OK);
  assert(answers(sum, TEXT("42")));
  assert(answers(larch_query(db, LARCH_REF(TEXT("A"), TEXT("1")), false), TEXT("42")));
}

/* mg-dbx twice lost values over 32 KB. */
static void long_values_come_back_whole(larch_session* db) {
  enum { kLongest = 1 << 20 };
  static char bytes[kLongest + 1];
  for (size_t at = 0; at < sizeof bytes; ++at) bytes[at] = (char)rand();
  const size_t sizes[] = {0, 32767, 32768, 65536, kLongest};
  const larch_ref node = LARCH_REF(TEXT("Long"));
  for (size_t at = 0; at < sizeof sizes / sizeof *sizes; ++at) {
    assert(larch_finish(larch_set(db, node, (larch_bytes){bytes, sizes[at]})) == LARCH_OK);
    assert(answers(larch_get(db, node), (larch_bytes){bytes, sizes[at]}));
  }
  larch_call* refused = larch_set(db, node, (larch_bytes){bytes, kLongest + 1});
  assert(strstr(larch_message(refused), "1048576") != NULL && larch_finish(refused) == LARCH_LIMIT);
  assert(answers(larch_get(db, node), (larch_bytes){bytes, kLongest}));
}

static void a_group_applies_once_and_a_walk_lists_it(larch_session* db) {
  const larch_condition absent = {.test = LARCH_ABSENT, .ref = LARCH_REF(TEXT("G"))};
  const larch_update updates[] = {
      {LARCH_SET_PIECE, LARCH_REF(TEXT("G"), TEXT("1"), TEXT("deep")), TEXT("b"), TEXT("^"), 2, 2},
      {.kind = LARCH_INCREMENT, .ref = LARCH_REF(TEXT("G"), TEXT("2")), .value = TEXT("7")}};
  larch_bytes value;
  larch_call* call = larch_atomic(db, &absent, 1, updates, 2);
  assert(larch_next_node(call, NULL, &value) && same(value, TEXT("7")) && larch_finish(call) == LARCH_OK);
  assert(larch_finish(larch_atomic(db, &absent, 1, updates, 2)) == LARCH_CONDITION_FAILED);

  larch_walk* walk = larch_walk_open(db, absent.ref, (larch_ref){NULL, 0}, LARCH_WALK_CHILDREN);
  call = larch_walk_next(walk);
  larch_walk_free(walk);
  larch_ref ref;
  assert(larch_next_node(call, &ref, &value) && same(ref.parts[1], TEXT("1")) && value.data == NULL);
  assert(larch_next_node(call, &ref, &value) && ref.count == 2 && same(value, TEXT("7")));
  assert(!larch_next_node(call, &ref, &value) && !larch_flag(call) && larch_finish(call) == LARCH_OK);
}

static void a_block_sees_its_writes_and_fails_if_what_it_read_has_changed(larch_session* db,
                                                                          larch_session* other) {
  const larch_ref slots = LARCH_REF(TEXT("S"));
  for (int disturbed = 1; disturbed >= 0; --disturbed) {
    larch_session* block = larch_atomic_block(db);
    larch_call_free(larch_set(block, LARCH_REF(TEXT("S"), TEXT("2")), TEXT("mine")));
    assert(answers(larch_query(block, slots, false), TEXT(disturbed ? "mine" : "theirs")));
    if (disturbed)
      assert(larch_finish(larch_set(other, LARCH_REF(TEXT("S"), TEXT("1")), TEXT("theirs"))) == 0);
    assert(larch_finish(larch_commit(block)) == (disturbed ? LARCH_CONFLICT : LARCH_OK));
    assert(larch_finish(larch_commit(block)) == LARCH_INVALID);
    larch_session_free(block);
  }
  assert(answers(larch_query(db, LARCH_REF(TEXT("S"), TEXT("1")), false), TEXT("mine")));
}

static void a_step_of_no_known_kind_fails_its_block(larch_session* db) {
  const larch_ref node = LARCH_REF(TEXT("U"));
  const larch_update update = {.kind = 7, .ref = node};
  const larch_condition condition = {.test = 7, .ref = node};
  for (int way = 0; way < 3; ++way) {
    larch_session* block = larch_atomic_block(db);
    larch_call_free(larch_set(block, node, TEXT("half")));
    larch_call* step =
        way == 0 ? larch_apply(block, &update) : larch_atomic(block, &condition, way - 1, &update, 2 - way);
    assert(larch_finish(step) == LARCH_INVALID);
    assert(larch_finish(larch_commit(block)) == LARCH_INVALID);
    assert(!answers(larch_get(db, node), TEXT("half")));
    larch_session_free(block);
  }
}

static void a_barrier_covers_writes_that_were_made_while_the_session_opened(larch_client* client,
                                                                            larch_session* other) {
  larch_session* db = larch_session_open(client, 60000);
  larch_session* scope = larch_deferring(db);
  const larch_ref node = LARCH_REF(TEXT("D"));
  larch_call_free(larch_set(scope, node, TEXT("early")));
  assert(larch_finish(larch_barrier(scope)) == LARCH_OK && answers(larch_get(other, node), TEXT("early")));
  larch_call* accepted = larch_set(scope, node, TEXT("late"));
  assert(larch_ready(accepted) && larch_finish(accepted) == LARCH_OK);
  assert(larch_finish(larch_barrier(scope)) == LARCH_OK && answers(larch_get(other, node), TEXT("late")));
  larch_session_free(scope);
  larch_session_free(db);
}

static void a_lock_wait_can_time_out_be_cancelled_or_be_granted(larch_session* db, larch_session* other) {
  const larch_ref name = LARCH_REF(TEXT("L"));
  assert(larch_finish(larch_lock(other, &name, 1, LARCH_SHARED, LARCH_FOREVER)) == LARCH_OK);
  assert(larch_finish(larch_lock(db, &name, 1, LARCH_EXCLUSIVE, 10)) == LARCH_LOCK_TIMEOUT);
  larch_call* wait = larch_lock(db, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER);
  larch_call* behind = larch_kill(db, LARCH_REF(TEXT("A")));
  assert(!larch_poll(wait, 10));
  larch_cancel_lock(db);
  assert(larch_finish(wait) == LARCH_CANCELLED && larch_finish(behind) == LARCH_ABORTED);
  wait = larch_lock(db, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER);
  assert(larch_finish(larch_close(other)) == LARCH_OK && larch_finish(wait) == LARCH_OK);
  assert(larch_finish(larch_unlock(other, &name, 1, LARCH_SHARED)) == LARCH_EXPIRED);
}

static void a_pipeline_stays_aborted_until_the_program_has_seen_its_lock_fail(larch_session* db) {
  const larch_ref bad = LARCH_REF(TEXT("not a name")), node = LARCH_REF(TEXT("P"));
  larch_call* lock = larch_lock(db, &bad, 1, LARCH_EXCLUSIVE, 0);
  for (int i = 0; i < 3; ++i) {
    larch_call* write = larch_set(db, node, TEXT(""));
    while (!larch_poll(write, 0)) continue;
    assert(larch_finish(write) == LARCH_ABORTED);
  }
  assert(larch_finish(lock) == LARCH_INVALID && larch_finish(larch_kill(db, node)) == LARCH_OK);
}

static void a_commit_keeps_its_place_when_every_handle_is_freed(larch_client* client) {
  const larch_ref node = LARCH_REF(TEXT("C"));
  larch_session* db = larch_session_open(client, 60000);
  larch_session* block = larch_atomic_block(db);
  larch_call_free(larch_get(block, node));
  larch_call_free(larch_set(block, node, TEXT("40")));
  larch_call_free(larch_commit(block));
  larch_call_free(larch_increment(db, node, TEXT("2")));
  larch_session_free(block);
  larch_session_free(db);
  larch_session* reader = larch_session_open(client, 60000);
  for (bool done = false; !done;) {
    larch_call* read = larch_get(reader, node);
    assert(!same(larch_value(read), TEXT("2")));
    done = answers(read, TEXT("42"));
  }
  assert(larch_finish(larch_kill(reader, node)) == LARCH_OK);
  larch_session_free(reader);
}

static void a_poll_does_not_read_a_failure(larch_session* db) {
  const larch_ref bad = LARCH_REF(TEXT("not a name")), node = LARCH_REF(TEXT("P"));
  larch_call* lock = larch_lock(db, &bad, 1, LARCH_EXCLUSIVE, 0);
  assert(larch_poll(lock, LARCH_FOREVER));
  larch_call* write = larch_set(db, node, TEXT(""));
  assert(larch_finish(lock) == LARCH_INVALID && larch_finish(write) == LARCH_ABORTED);

  larch_session* scope = larch_deferring(db);
  assert(larch_finish(larch_set(db, node, TEXT("1"))) == LARCH_OK);
  write = larch_increment(scope, node, TEXT("1000000000000000000000000000000"));
  assert(larch_poll(write, LARCH_FOREVER));
  const larch_status reported = larch_finish(larch_barrier(scope));
  assert(reported != LARCH_OK && larch_finish(write) == reported);
  const larch_ref malformed[] = {LARCH_REF(TEXT("not a name")), LARCH_REF(TEXT("A"), TEXT(""))};
  for (int i = 0; i < 2; ++i) {
    larch_call_free(larch_set(scope, malformed[i], TEXT("")));
    assert(larch_finish(larch_barrier(scope)) == LARCH_INVALID);
    larch_call_free(larch_add(scope, malformed[i], TEXT("1")));
    assert(larch_finish(larch_barrier(scope)) == LARCH_INVALID);
    assert(larch_finish(larch_set(scope, malformed[i], TEXT(""))) == LARCH_INVALID);
    assert(larch_finish(larch_barrier(scope)) == LARCH_OK);
  }
  assert(larch_finish(larch_kill(db, node)) == LARCH_OK);
  larch_session_free(scope);
}

static void require(larch_session* block, larch_test test, larch_ref ref, const char* value) {
  const larch_condition condition = {test, ref, TEXT(value)};
  const larch_update update = {
      .kind = LARCH_SET, .ref = LARCH_REF(TEXT("G"), TEXT("done")), .value = TEXT("")};
  assert(larch_finish(larch_atomic(block, &condition, 1, &update, 1)) == LARCH_OK);
}

/* The position of the condition that failed, or -1. */
static int commit(larch_session* block) {
  larch_call* call = larch_commit(block);
  const int position = larch_wait(call) == LARCH_OK ? -1 : (int)larch_number(call);
  assert(larch_finish(call) == (position < 0 ? LARCH_OK : LARCH_CONDITION_FAILED));
  larch_session_free(block);
  return position;
}

static void a_groups_conditions_see_its_blocks_earlier_writes(larch_session* db) {
  const larch_ref root = LARCH_REF(TEXT("G")), bed = LARCH_REF(TEXT("G"), TEXT("1"));
  const larch_ref count = LARCH_REF(TEXT("G"), TEXT("2")), never_set = LARCH_REF(TEXT("G"), TEXT("3"));
  larch_session* block = larch_atomic_block(db);
  require(block, LARCH_NO_VALUE, bed, "");
  larch_call_free(larch_set(block, bed, TEXT("Ada")));
  require(block, LARCH_NO_VALUE, bed, "");
  assert(commit(block) == 1);

  block = larch_atomic_block(db);
  larch_call_free(larch_set(block, bed, TEXT("Ada")));
  require(block, LARCH_HAS_VALUE, bed, "");
  require(block, LARCH_HAS_VALUE, never_set, "");
  assert(commit(block) == 1);

  assert(larch_finish(larch_set(db, count, TEXT("40"))) == LARCH_OK);
  for (int is_disturbed = 0; is_disturbed < 2; ++is_disturbed) {
    block = larch_atomic_block(db);
    larch_call_free(larch_increment(block, count, TEXT("2")));
    require(block, LARCH_EQUALS, count, is_disturbed ? "44" : "42");
    larch_call_free(larch_kill(block, bed));
    require(block, LARCH_ABSENT, bed, "");
    require(block, LARCH_EXISTS, root, "");
    const larch_condition before = {LARCH_EQUALS, count, TEXT("40")};
    if (!is_disturbed) larch_call_free(larch_atomic(block, &before, 1, NULL, 0));
    if (is_disturbed) assert(larch_finish(larch_increment(db, count, TEXT("1"))) == LARCH_OK);
    assert(larch_finish(larch_commit(block)) == (is_disturbed ? LARCH_CONFLICT : LARCH_OK));
    larch_session_free(block);
  }
  assert(larch_finish(larch_kill(db, root)) == LARCH_OK);
}

typedef struct {
  larch_session* intruder;
  int tries;
} dispensing;

static bool note_and_give_up(larch_session* block, void* context) {
  (void)context;
  larch_call_free(larch_set(block, LARCH_REF(TEXT("T"), TEXT("note")), TEXT("undone")));
  return false;
}

static bool dispense(larch_session* block, void* context) {
  dispensing* work = context;
  const larch_ref count = LARCH_REF(TEXT("T"));
  larch_call* number = larch_increment(block, count, TEXT("1"));
  larch_call_free(larch_set(block, LARCH_REF(TEXT("T"), larch_value(number)), TEXT("aspirin")));
  larch_call_free(number);
  assert(larch_finish(larch_transact(block, note_and_give_up, NULL)) == LARCH_CANCELLED);
  if (++work->tries == 1) assert(larch_finish(larch_add(work->intruder, count, TEXT("10"))) == LARCH_OK);
  return true;
}

static void a_transaction_runs_again_after_a_conflict(larch_session* db, larch_session* other) {
  dispensing work = {other, 0};
  assert(larch_finish(larch_transact(db, dispense, &work)) == LARCH_OK && work.tries == 2);
  assert(answers(larch_query(other, LARCH_REF(TEXT("T")), false), TEXT("aspirin")));
  assert(answers(larch_query(other, LARCH_REF(TEXT("T"), TEXT("11")), true), TEXT("11")));
  assert(!answers(larch_get(other, LARCH_REF(TEXT("T"), TEXT("note"))), TEXT("undone")));
  assert(larch_finish(larch_kill(db, LARCH_REF(TEXT("T")))) == LARCH_OK);
}

static bool write_under_hold(larch_session* block, void* last_status) {
  const larch_ref chart = LARCH_REF(TEXT("H"));
  const larch_status status = larch_finish(larch_hold(block, &chart, 1, LARCH_EXCLUSIVE, 10));
  *(larch_status*)last_status = status;
  return status == LARCH_OK && larch_finish(larch_set(block, chart, TEXT("mine"))) == LARCH_OK;
}

static void a_hold_keeps_a_transaction_from_anothers_lock(larch_session* db, larch_session* other) {
  const larch_ref chart = LARCH_REF(TEXT("H"));
  larch_status status = LARCH_OK;
  larch_call* outside = larch_hold(db, &chart, 1, LARCH_EXCLUSIVE, 0);
  larch_call* behind = larch_set(db, chart, TEXT("mine"));
  assert(larch_finish(outside) == LARCH_INVALID && larch_finish(behind) == LARCH_ABORTED);
  assert(larch_finish(larch_lock(other, &chart, 1, LARCH_SHARED, 0)) == LARCH_OK);
  assert(larch_finish(larch_transact(db, write_under_hold, &status)) == LARCH_CANCELLED);
  assert(status == LARCH_LOCK_TIMEOUT && !answers(larch_get(other, chart), TEXT("mine")));
  assert(larch_finish(larch_unlock_all(other)) == LARCH_OK);
  assert(larch_finish(larch_transact(db, write_under_hold, &status)) == LARCH_OK);
  assert(larch_finish(larch_lock(other, &chart, 1, LARCH_EXCLUSIVE, 0)) == LARCH_OK);
  assert(answers(larch_get(other, chart), TEXT("mine")));
  assert(larch_finish(larch_kill(other, chart)) == LARCH_OK &&
         larch_finish(larch_unlock_all(other)) == LARCH_OK);
}

static void a_barrier_covers_the_blocks_of_its_scope(larch_session* db, larch_session* other) {
  const larch_ref node = LARCH_REF(TEXT("V")), bad = LARCH_REF(TEXT("not a name"));
  larch_session* scope = larch_deferring(db);
  for (int fails = 0; fails < 2; ++fails) {
    larch_session* block = larch_atomic_block(scope);
    larch_call_free(larch_increment(block, node, TEXT("1")));
    assert(larch_finish(larch_barrier(block)) == LARCH_INVALID);
    if (fails) larch_call_free(larch_kill(block, bad));
    larch_call_free(larch_commit(block));
    larch_session_free(block);
    assert(larch_finish(larch_barrier(scope)) == (fails ? LARCH_INVALID : LARCH_OK));
    assert(answers(larch_get(other, node), TEXT("1")));
  }
  larch_session_free(scope);
  assert(larch_finish(larch_kill(db, node)) == LARCH_OK);
}

typedef struct {
  sem_t told;
  larch_call* awaited;
  larch_status status;
} notice;

static void tell(void* context) {
  notice* note = context;
  if (note->awaited != NULL) note->status = larch_finish(note->awaited);
  sem_post(&note->told);
}

static void a_notified_wait_ends_with_its_session(larch_client* client, larch_session* other) {
  const larch_ref held = LARCH_REF(TEXT("N"), TEXT("1")), busy = LARCH_REF(TEXT("N"), TEXT("2"));
  larch_session* db = larch_session_open(client, 60000);
  assert(larch_finish(larch_lock(other, &busy, 1, LARCH_EXCLUSIVE, 0)) == LARCH_OK);
  assert(larch_finish(larch_lock(db, &held, 1, LARCH_EXCLUSIVE, 0)) == LARCH_OK);
  larch_call* wait = larch_lock(db, &busy, 1, LARCH_EXCLUSIVE, LARCH_FOREVER);
  static notice note;
  sem_init(&note.told, 0, 0);
  larch_notify(wait, tell, &note);
  larch_session_free(db);
  assert(larch_finish(larch_lock(other, &held, 1, LARCH_EXCLUSIVE, 60000)) == LARCH_OK);
  sem_wait(&note.told);
  assert(larch_ready(wait) && larch_finish(wait) == LARCH_CANCELLED);
  assert(larch_finish(larch_unlock_all(other)) == LARCH_OK);
}

static void a_notify_function_may_wait_and_holds_up_no_other_call(larch_client* client,
                                                                  larch_session* other) {
  const larch_ref busy = LARCH_REF(TEXT("N"), TEXT("3")), gate = LARCH_REF(TEXT("N"), TEXT("4"));
  larch_session *db = larch_session_open(client, 60000), *third = larch_session_open(client, 60000);
  const larch_ref both[] = {busy, gate};
  assert(larch_finish(larch_lock(other, both, 2, LARCH_EXCLUSIVE, 0)) == LARCH_OK);
  static notice note;
  sem_init(&note.told, 0, 0);
  note.awaited = larch_lock(db, &busy, 1, LARCH_EXCLUSIVE, LARCH_FOREVER);
  larch_call* trigger = larch_lock(third, &gate, 1, LARCH_EXCLUSIVE, LARCH_FOREVER);
  larch_notify(trigger, tell, &note);
  assert(larch_finish(larch_unlock(other, &gate, 1, LARCH_EXCLUSIVE)) == LARCH_OK);
  while (!larch_ready(trigger)) sched_yield();
  assert(larch_finish(larch_unlock_all(other)) == LARCH_OK);
  sem_wait(&note.told);
  assert(note.status == LARCH_OK && larch_finish(trigger) == LARCH_OK);
  assert(larch_finish(larch_lock(other, &busy, 1, LARCH_EXCLUSIVE, 0)) == LARCH_LOCK_TIMEOUT);
  larch_session_free(db);
  larch_session_free(third);
}

static void do_nothing(void* context) { (void)context; }

static void ping_for_ever(void* db) {
  sleep(1);
  larch_call* call = larch_ping(db);
  larch_notify(call, ping_for_ever, db);
  larch_call_free(call);
}

static void* sleep_for_ever(void* none) {
  while (none == NULL) pause();
  return NULL;
}

static void start_sleeper(void* context) {
  (void)context;
  pthread_t sleeper = 0;
  assert(pthread_create(&sleeper, NULL, sleep_for_ever, NULL) == 0);
}

static void* count_under_lock(void* db) {
  const larch_ref name = LARCH_REF(TEXT("Doses")), below = LARCH_REF(TEXT("Doses"), TEXT("1"));
  for (int round = 0; round < 25; ++round) {
    assert(larch_finish(larch_lock(db, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER)) == LARCH_OK);
    assert(larch_finish(larch_lock(db, &below, 1, LARCH_EXCLUSIVE, 0)) == LARCH_OK);
    assert(answers(larch_increment(db, below, TEXT("1")), TEXT("1")));
    larch_call_free(larch_kill(db, below));
    larch_call_free(larch_unlock(db, &below, 1, LARCH_EXCLUSIVE));
    larch_call_free(larch_unlock(db, &name, 1, LARCH_EXCLUSIVE));
  }
  return NULL;
}

static void threads_of_one_session_take_turns(larch_session* db) {
  pthread_t threads[4];
  for (int at = 0; at < 4; ++at) assert(pthread_create(&threads[at], NULL, count_under_lock, db) == 0);
  for (int at = 0; at < 4; ++at) assert(pthread_join(threads[at], NULL) == 0);
}

static bool hold_bed(larch_session* block, void* name) {
  return larch_finish(larch_hold(block, name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER)) == LARCH_OK;
}

static void no_call_passes_a_lock_that_another_task_holds(larch_session* db) {
  larch_ref name = LARCH_REF(TEXT("Bed"));
  assert(larch_finish(larch_lock(db, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER)) == LARCH_OK);
  larch_act_for_task(1);
  assert(larch_finish(larch_transact(db, hold_bed, &name)) == LARCH_DEADLOCK);
  /* The write comes at once, while the lock waits, or when that has failed unseen. */
  for (int when = 0; when < 3; ++when) {
    larch_call* lock = larch_lock(db, &name, 1, LARCH_SHARED, when == 2 ? 1 : LARCH_FOREVER);
    if (when > 0) assert(larch_poll(lock, when == 2 ? LARCH_FOREVER : 100) == (when == 2));
    assert(larch_finish(larch_set(db, name, TEXT("taken"))) == LARCH_ABORTED);
    assert(larch_finish(lock) == (when == 2 ? LARCH_LOCK_TIMEOUT : LARCH_DEADLOCK));
  }
  larch_call* waiting = larch_lock(db, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER);
  larch_act_for_task(0);
  assert(answers(larch_increment(db, name, TEXT("1")), TEXT("1")) && !larch_poll(waiting, 0));
  assert(larch_finish(larch_unlock(db, &name, 1, LARCH_EXCLUSIVE)) == LARCH_OK);
  assert(larch_finish(waiting) == LARCH_OK && larch_finish(larch_unlock_all(db)) == LARCH_OK);
}

struct beside {
  larch_session* db;
  larch_session* rival;
  int tries;
};

static bool read_what_the_session_wrote(larch_session* block, void* context) {
  struct beside* each = context;
  const larch_ref node = LARCH_REF(TEXT("Beside"));
  larch_call* sum = larch_increment(each->db, node, TEXT("1"));
  assert(larch_wait(sum) == LARCH_OK && answers(larch_get(block, node), larch_value(sum)));
  larch_call_free(sum);
  if (++each->tries == 1) assert(larch_finish(larch_increment(each->rival, node, TEXT("1"))) == LARCH_OK);
  return larch_finish(larch_set(block, LARCH_REF(TEXT("Copy")), TEXT(""))) == LARCH_OK;
}

static void a_later_try_sees_what_its_session_has_written_beside_it(larch_session* db, larch_session* other) {
  struct beside context = {db, other, 0};
  assert(larch_finish(larch_transact(db, read_what_the_session_wrote, &context)) == LARCH_OK);
  assert(context.tries > 1);
}

/* The name says what else is left of the program. */
static void lock_and_end_thread(larch_session* db, larch_session* other, const char* global) {
  const larch_ref name = LARCH_REF(TEXT(global));
  assert(larch_finish(larch_lock(db, &name, 1, LARCH_EXCLUSIVE, LARCH_FOREVER)) == LARCH_OK);
  if (strcmp(global, "LivesInThread") == 0) {
    start_sleeper(NULL);
  } else if (strcmp(global, "Ended") != 0) {
    void (*then)(void*) = do_nothing;
    if (strcmp(global, "LivesInCallbacks") == 0) then = ping_for_ever;
    if (strcmp(global, "LivesInCallbacksThread") == 0) then = start_sleeper;
    larch_notify(larch_lock(other, &name, 1, LARCH_EXCLUSIVE, 500), then, db);
  }
  pthread_exit(NULL);
}

int main(int count, char** words) {
  larch_client* client = larch_client_open(NULL);
  larch_session* db = larch_session_open(client, 60000);
  larch_session* other = larch_session_open(client, LARCH_FOREVER);
  if (count > 1) lock_and_end_thread(db, other, words[1]);
  a_barrier_covers_writes_that_were_made_while_the_session_opened(client, other);
  a_commit_keeps_its_place_when_every_handle_is_freed(client);
  a_notified_wait_ends_with_its_session(client, other);
  a_notify_function_may_wait_and_holds_up_no_other_call(client, other);
  larch_client_free(client);
  assert(larch_finish(larch_ping(db)) == LARCH_OK && larch_session_state(db) == LARCH_STATE_LIVE);
  pipelined_requests_apply_in_order(db);
  a_pipeline_stays_aborted_until_the_program_has_seen_its_lock_fail(db);
  a_poll_does_not_read_a_failure(db);
  a_groups_conditions_see_its_blocks_earlier_writes(db);
  long_values_come_back_whole(db);
  a_group_applies_once_and_a_walk_lists_it(db);
  a_block_sees_its_writes_and_fails_if_what_it_read_has_changed(db, other);
  a_step_of_no_known_kind_fails_its_block(db);
  a_transaction_runs_again_after_a_conflict(db, other);
  a_hold_keeps_a_transaction_from_anothers_lock(db, other);
  a_barrier_covers_the_blocks_of_its_scope(db, other);
  threads_of_one_session_take_turns(db);
  no_call_passes_a_lock_that_another_task_holds(db);
  a_later_try_sees_what_its_session_has_written_beside_it(db, other);
  a_lock_wait_can_time_out_be_cancelled_or_be_granted(db, other);
  larch_session_free(other);
  larch_session_free(db);
  return 0;
}
