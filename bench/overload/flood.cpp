// Offers calls at a fixed rate, whatever the cluster does, from sessions that each hold a lock throughout.
// Prints a line of JSON. Exits 1 if a call fails, is applied out of turn, or a session ends.

#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "client/async_client.h"
#include "net/loop.h"

namespace larch {
namespace {

constexpr int64_t kWritesPerCheck = 16;

struct Options {
  std::string kind;
  int sessions = 100;
  size_t depth = 256;
  double rate = 1e9;
  size_t bytes = 1000;
  double warm_up = 1;
  double seconds = 5;
};

void require(bool holds, const std::string& complaint) {
  if (!holds) throw std::runtime_error(complaint);
}

void require_ok(const Result& result) { require(result.ok(), "a call failed: " + result.value.value_or("")); }

class Flood {
 public:
  explicit Flood(Options options) : options_(std::move(options)), sources_(options_.sessions) {}

  void run() {
    for (size_t number = 0; number < sources_.size(); ++number) open(sources_[number], number);
    if (options_.kind == "pages") write_a_page(sources_.front());
    run_until_answered();

    began_ = BootClock::now();
    measured_from_ = began_ + duration_of(options_.warm_up);
    ends_ = measured_from_ + duration_of(options_.seconds);
    loop_.every(1ms, [this] { offer(); });
    loop_.after(ends_ - began_, [this] { loop_.stop(); });
    loop_.run();

    for (Source& source : sources_) {
      // Only a session that was never expired can be closed.
      source.session->execute(CloseSession{}, counted(source, require_ok));
    }
    run_until_answered();
    fmt::print(R"({{"calls_per_s": {:.0f}, "longest_wait_ms": {}, "doubts": {}}})"
               "\n",
               answered_ / options_.seconds, longest_wait_ / 1ms, doubts_);
  }

 private:
  struct Source {
    std::unique_ptr<AsyncSession> session;
    int64_t number = 0;
    int64_t made = 0;
    size_t unanswered = 0;
  };

  // Each process has its own subtree, so that several can run together.
  template <class... Subscripts>
  static Key key(Subscripts... subscripts) {
    return Key::of("ZBFLOOD", int64_t{::getpid()}, subscripts...);
  }

  void open(Source& source, int64_t number) {
    source.number = number;
    source.session = client_.open(
        {.on_state = [this](SessionState state) { doubts_ += state == SessionState::in_doubt ? 1 : 0; }});
    source.session->execute(Lock{{key(number)}}, counted(source, require_ok));
    source.session->execute(Update{Kill{key(number)}}, counted(source, require_ok));
  }

  void write_a_page(Source& source) {
    for (int64_t node = 0; node * options_.bytes <= kPageBytes; ++node) {
      source.session->execute(Update{Set{key("page", node), value_}}, counted(source, require_ok));
    }
  }

  // An offer that finds its session `depth` calls behind is dropped, which bounds this program's own memory.
  void offer() {
    const Instant now = BootClock::now();
    if (now >= ends_) return;
    const auto due =
        static_cast<uint64_t>(std::chrono::duration<double>(now - began_).count() * options_.rate);
    for (size_t full = 0; offered_ < due && full < sources_.size(); ++offered_) {
      Source& source = sources_[offered_ % sources_.size()];
      full = source.unanswered < options_.depth ? 0 : full + 1;
      if (full == 0) call(source);
    }
    offered_ = due;
  }

  void call(Source& source) {
    const int64_t turn = source.made++;
    AsyncSession& session = *source.session;
    if (options_.kind == "pages") {
      session.read(Page{.root = key("page")}, counted(source, [](const Result& page) {
                     require_ok(page);
                     require(page.nodes.packed.size() >= kPageBytes / 2, "a page was cut short");
                   }));
    } else if (options_.kind == "gets") {
      session.read(Get{key(source.number)}, counted(source, require_ok));
    } else if (turn % kWritesPerCheck != 0) {
      session.execute(Update{Set{key(source.number, turn % kWritesPerCheck), value_}},
                      counted(source, require_ok));
    } else {
      session.execute(Update{Increment{key(source.number)}}, counted(source, [turn](const Result& sum) {
                        require_ok(sum);
                        require(sum.value == std::to_string(turn / kWritesPerCheck + 1),
                                "a write was lost, repeated or out of turn");
                      }));
    }
  }

  template <class Check>
  Callback counted(Source& source, Check check) {
    ++source.unanswered;
    ++unanswered_;
    return [this, &source, check, made = BootClock::now()](const Result& result) {
      check(result);
      --source.unanswered;
      if (--unanswered_ == 0 && awaiting_answers_) loop_.stop();
      const Instant now = BootClock::now();
      if (now >= measured_from_ && now < ends_) ++answered_;
      if (made >= measured_from_ && made < ends_) longest_wait_ = std::max(longest_wait_, now - made);
    };
  }

  void run_until_answered() {
    awaiting_answers_ = true;
    loop_.run();
    awaiting_answers_ = false;
  }

  const Options options_;
  const std::string value_ = std::string(options_.bytes, 'v');
  net::Loop loop_;
  AsyncClient client_{loop_, {}};
  std::vector<Source> sources_;
  Instant began_;
  Instant measured_from_ = kNever;
  Instant ends_ = kNever;
  bool awaiting_answers_ = false;
  uint64_t offered_ = 0;
  uint64_t unanswered_ = 0;
  uint64_t answered_ = 0;
  int doubts_ = 0;
  Duration longest_wait_{};
};

}  // namespace
}  // namespace larch

int main(int argc, char** argv) {
  larch::Options options;
  CLI::App app("Floods the cluster of the agent in $LARCH_AGENT. Writes under ^ZBFLOOD");
  app.option_defaults()->always_capture_default();
  app.add_option("kind", options.kind)->required()->check(CLI::IsMember({"writes", "pages", "gets"}));
  app.add_option("--sessions", options.sessions)->check(CLI::PositiveNumber);
  app.add_option("--depth", options.depth, "The most unanswered calls of a session");
  app.add_option("--rate", options.rate, "Calls a second");
  app.add_option("--bytes", options.bytes, "Of a value")->check(CLI::PositiveNumber);
  app.add_option("--warm-up", options.warm_up, "Seconds");
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  try {
    larch::Flood(options).run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
