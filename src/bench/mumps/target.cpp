#include "bench/mumps/target.h"

#include <routine_texts.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "bench/mumps/actions.h"
#include "net/descriptor.h"
#include "tree/zwr.h"

namespace larch::bench::mumps {
namespace {

namespace fs = std::filesystem;

constexpr int kDeepestCharts = 3;

class ScratchFolder {
 public:
  ScratchFolder() {
    if (::mkdtemp(path_.data()) == nullptr)
      throw std::system_error(errno, std::generic_category(), "can't make " + path_);
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }

  fs::path path() const { return path_; }

 private:
  std::string path_ = fs::temp_directory_path() / "larch-bench-XXXXXX";
};

// The references are written out, since indirection would add its own cost to each.
std::string chart_routine_text(int depth) {
  std::string root = format_reference(ClinicData(0, 0, {.depth = depth}).chart(0));
  root.resize(root.size() - std::string_view("0)").size());
  const std::string plain = fmt::format("^{}(", keys::kCharts);
  std::string text = kChartRoutine;
  for (size_t at = 0; (at = text.find(plain, at)) != std::string::npos; at += root.size()) {
    text.replace(at, plain.size(), root);
  }
  return text;
}

class MumpsConnection : public Connection {
 public:
  MumpsConnection(net::Loop& loop, const Program& terminal) : loop_(loop), terminal_(terminal) {}
  std::unique_ptr<AsyncSession> open() override { return std::make_unique<Session>(loop_, terminal_); }

 private:
  net::Loop& loop_;
  const Program& terminal_;
};

class MumpsTarget : public Target {
 public:
  explicit MumpsTarget(const fs::path& gtm) : terminal_{{gtm / "mumps", "-run", "ZBTERM"}} {
    for (char** variable = environ; *variable != nullptr; ++variable) {
      const std::string_view text = *variable;
      if (!text.starts_with("gtmroutines=") && !text.starts_with("ydb_routines="))
        terminal_.environment.emplace_back(text);
    }
    terminal_.environment.push_back("gtmroutines=" + routines_.path().string());
    compile("ZBTERM", kTerminalRoutine);
    for (int depth = 1; depth <= kDeepestCharts; ++depth)
      compile(chart_routine(depth), chart_routine_text(depth));
  }

  std::unique_ptr<Connection> connect(net::Loop& loop, int /*number*/) override {
    return std::make_unique<MumpsConnection>(loop, terminal_);
  }
  int entry_points() const override { return 1; }
  bool has_whole_tree() const override { return true; }
  std::unique_ptr<ClinicActions> own_actions(const ClinicData& data, bool saves_may_break) override {
    return std::make_unique<Actions>(data, saves_may_break);
  }

 private:
  void compile(const std::string& name, std::string_view text) const {
    const fs::path source = routines_.path() / (name + ".m");
    const fs::path object = routines_.path() / (name + ".o");
    std::ofstream(source) << text;
    const Program compiler{{terminal_.argv.front(), "-object=" + object.string(), source},
                           terminal_.environment};
    int status = 0;
    if (::waitpid(compiler.spawn(), &status, 0) < 0 || status != 0 || !fs::exists(object))
      throw std::runtime_error(fmt::format("{} can't compile {}", compiler.argv.front(), name));
  }

  ScratchFolder routines_;
  Program terminal_;
};

}  // namespace

std::unique_ptr<Target> target() {
  const char* gtm = ::secure_getenv("gtm_dist");
  if (gtm == nullptr || ::secure_getenv("gtmgbldir") == nullptr) {
    throw std::runtime_error(
        "--mumps needs gtm_dist and gtmgbldir in the environment, as `larch gtm-env` sets them");
  }
  net::raise_descriptor_limit();
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));  // A terminal that has ended is a lost session.
  return std::make_unique<MumpsTarget>(gtm);
}

}  // namespace larch::bench::mumps
