// plant_difference STORE: sets ^PLANTED in a stopped server's store, behind the log's back.
#include "storage/rocks/rocks_store.h"

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  larch::storage::RocksStore store(argv[1], {});
  store.write({.nodes = {{larch::Key::of("PLANTED").bytes, "1"}}, .bookmark = store.bookmark()});
}
