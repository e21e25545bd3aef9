#include "gtm/library/engine/remote_probe.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <stdexcept>

#include "gtm/gnp/protocol.h"
#include "gtm/library/engine/sockets.h"
#include "gtm/library/guards/gld_format.h"
#include "net/descriptor.h"

namespace larch::gtm {
namespace {

// Keeps the variables that point to a T for which the test holds. The kernel copies each, since most point
// nowhere.
template <class T>
void keep_pointers(const Engine& engine, std::vector<size_t>& candidates, size_t bytes,
                   const std::function<bool(const T&)>& test) {
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) throw std::runtime_error("can't make a pipe");
  const net::Descriptor out(ends[0]);
  const net::Descriptor in(ends[1]);
  std::erase_if(candidates, [&](size_t at) {
    const void* address = *reinterpret_cast<void**>(&engine.variables()[at]);
    const ssize_t count = address != nullptr ? ::write(in.get(), address, bytes) : 0;
    T copy{};
    return count <= 0 || ::read(out.get(), &copy, count) != static_cast<ssize_t>(bytes) || !test(copy);
  });
}

void keep_keys(const Engine& engine, std::vector<size_t>& candidates, std::string_view key) {
  keep_pointers<KeyBuffer>(
      engine, candidates, offsetof(KeyBuffer, bytes) + key.size(), [&](const KeyBuffer& buffer) {
        return buffer.room >= kMaxKeyBytes && buffer.size == key.size() && buffer.view() == key;
      });
}

// The two share the functions that send a message, and the one that made the message comes next.
size_t sender(const std::vector<size_t>& stack, const std::vector<size_t>& other) {
  const auto found = std::ranges::mismatch(stack, other).in1;
  if (found == stack.end()) throw std::runtime_error("a remote region is used in an unknown way");
  return *found;
}

}  // namespace

size_t only(const std::vector<size_t>& candidates, std::string_view what) {
  if (candidates.size() == 1) return candidates.front();
  throw std::runtime_error(fmt::format("{} places may hold {}", candidates.size(), what));
}

RemoteProbe::RemoteProbe(const Engine& engine) : engine_(engine) {
  for (size_t at = 0; at + sizeof(void*) <= engine.variables().size(); at += sizeof(void*))
    keys_.push_back(at);
  found_keys_ = regions_ = keys_;
  intercept_sockets(engine, [this] { return [this](std::string_view frame) { return answer(frame); }; });
}

void RemoteProbe::after_order(std::string_view from, std::string_view found) {
  keep_keys(engine_, keys_, from);
  keep_keys(engine_, found_keys_, found);
}

void RemoteProbe::after_reference(std::string_view region) {
  keep_pointers<gld::Region>(engine_, regions_, sizeof(gld::Region),
                             [&](const gld::Region& each) { return each.name.view() == region; });
}

std::string RemoteProbe::answer(std::string_view frame) {
  const gnp::Request request = gnp::parse(frame);
  if (std::holds_alternative<gnp::Hello>(request)) return gnp::hello_reply();
  if (std::holds_alternative<gnp::Goodbye>(request)) return {};
  if (std::holds_alternative<gnp::OpenRegion>(request)) {
    opening_ = stack();
    return gnp::region_reply(0);
  }
  if (!std::holds_alternative<gnp::Reference>(request)) return gnp::lock_reply(gnp::LockReply::released);
  if (has_taken_over_) return gnp::error_reply(Result::failure(Status::invalid, "a call was not found"));
  killing_ = stack();
  return gnp::kill_reply();
}

RemoteProbe::Stack RemoteProbe::stack() const {
  std::vector<void*> places(64);
  places.resize(::backtrace(places.data(), static_cast<int>(places.size())));
  Stack functions;
  for (void* place : places) {
    if (const std::optional<size_t> function = engine_.function_around(place)) functions.push_back(*function);
  }
  return functions;
}

void RemoteProbe::describe(Layout& layout) const {
  layout.key = only(keys_, "the present key");
  layout.found_key = only(found_keys_, "the key that was found");
  layout.region = only(regions_, "the present region");
  layout.reference_calls = engine_.calls_of(sender(killing_, opening_));
  layout.opening_calls = engine_.calls_of(sender(opening_, killing_));
}

void RemoteProbe::take_over(const Interpreter& interpreter) {
  has_taken_over_ = true;
  static OpenRegion* const open =
      engine_.redirect_calls<OpenRegion>(interpreter.layout().opening_calls, [](void* region, void* file) {
        open(region, file);
        static_cast<gld::Region*>(region)->largest_record = kMaxValueBytes;
      });
  engine_.redirect_calls<MakeReference>(interpreter.layout().reference_calls,
                                        [](Access access, uint8_t /*reply*/, Value* value) {
                                          if (value == nullptr || access == Access::set) return;
                                          *value = access == Access::query ? Value{} : Value::of(0);
                                        });
}

}  // namespace larch::gtm
