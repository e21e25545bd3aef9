/* Does the jobs of time_features.py through the C API. */

#include <larch.h>
#include <stdio.h>
#include <stdlib.h>

typedef struct Job {
  size_t size;
  size_t answer;
} Job;

static char filler[1 << 20];

static larch_call* must(larch_call* call) {
  if (larch_wait(call) == LARCH_OK) return call;
  fprintf(stderr, "%s\n", larch_message(call));
  exit(1);
}

static larch_bytes number(char text[static 24], size_t value) {
  return (larch_bytes){text, (size_t)snprintf(text, 24, "%zu", value)};
}

static bool count(larch_session* block, void* context) {
  Job* job = context;
  char subscript[24];
  char value[24];
  job->answer = 0;
  for (size_t node = 1; node <= job->size; ++node) {
    const larch_ref ref = LARCH_REF(larch_text("Count"), number(subscript, node));
    larch_call* got = must(larch_get(block, ref));
    const size_t sum = strtoul(larch_value(got).data, NULL, 10) + 1;
    larch_call_free(got);
    larch_call_free(must(larch_set(block, ref, number(value, sum))));
    job->answer += sum;
  }
  return true;
}

static void load(larch_session* db, size_t size) {
  larch_session* deferring = larch_deferring(db);
  char subscript[24];
  for (size_t node = 1; node <= size; ++node) {
    const larch_ref ref = LARCH_REF(larch_text("Nodes"), number(subscript, node));
    larch_call_free(must(larch_set(deferring, ref, (larch_bytes){filler, 40})));
  }
  larch_call_free(must(larch_barrier(deferring)));
  larch_session_free(deferring);
}

static size_t walk(larch_session* db) {
  size_t bytes = 0;
  larch_walk* nodes = larch_walk_open(db, LARCH_REF(larch_text("Nodes")), (larch_ref){NULL, 0}, 0);
  for (bool more = true; more;) {
    larch_call* page = must(larch_walk_next(nodes));
    larch_ref ref;
    for (larch_bytes value; larch_next_node(page, &ref, &value);) bytes += value.size;
    more = larch_flag(page);
    larch_call_free(page);
  }
  larch_walk_free(nodes);
  return bytes;
}

static size_t do_job(larch_session* db, const char* name, size_t size) {
  Job job = {size, 0};
  if (strcmp(name, "transaction") == 0) {
    larch_call_free(must(larch_transact(db, count, &job)));
  } else if (strcmp(name, "set") == 0) {
    larch_call_free(must(larch_set(db, LARCH_REF(larch_text("Value")), (larch_bytes){filler, size})));
  } else if (strcmp(name, "get") == 0) {
    larch_call* got = must(larch_get(db, LARCH_REF(larch_text("Value"))));
    job.answer = larch_value(got).size;
    larch_call_free(got);
  } else if (strcmp(name, "load") == 0) {
    load(db, size);
  } else if (strcmp(name, "walk") == 0) {
    job.answer = walk(db);
  }
  return job.answer;
}

int main(void) {
  larch_client* client = larch_client_open(NULL);
  if (client == NULL) {
    fprintf(stderr, "%s\n", larch_open_error());
    return 1;
  }
  larch_session* db = larch_session_open(client, 30000);
  memset(filler, 'v', sizeof filler);
  char name[16];
  for (size_t size = 0; scanf("%15s %zu %*s", name, &size) == 2 && size <= sizeof filler; fflush(stdout))
    printf("%zu\n", do_job(db, name, size));
  larch_session_free(db);
  larch_client_free(client);
  return 0;
}
