#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/commands.h"

namespace larch {

// What an operator's certificate is for. Each includes those before it.
enum class Duty { none, watch, backup, everything };

class Rights;
using RightsPtr = std::shared_ptr<const Rights>;  // Null may do everything.

// What a limited certificate may do. Certificates, the log and the wire hold it as text, such as
// `read all; write ^TMP,^PAT(7)` or `backup`. The empty text sets no limit.
class Rights {
 public:
  static constexpr size_t kLongestText = 8192;

  static RightsPtr parse(std::string_view text);  // Throws Error.
  // Text that it can't parse, as a later release's may be, permits nothing.
  static RightsPtr of(std::string_view text);
  // The text of what both permit.
  static std::string common_to(std::string_view one, std::string_view other);
  const std::string& text() const { return text_; }
  std::string printable() const;  // The same rights in UTF-8, whatever bytes their subscripts have.

  Duty duty() const { return duty_; }

  // Each is about a node and all below it, and accepts any bytes. The empty key is the whole tree.
  bool may_read(const Key& key) const { return root_of(readable_, key.bytes) != nullptr; }
  bool may_write(const Key& key) const { return root_of(writable_, key.bytes) != nullptr; }
  bool may_lock(const Key& name) const;

  // The parts of a span that it may read or write, in order.
  std::vector<Span> readable_parts(const Span& span) const { return parts_within(readable_, span); }
  std::vector<Span> writable_parts(const Span& span) const { return parts_within(writable_, span); }
  std::vector<Span> unwritable_parts(const std::vector<Span>& spans) const;

  // None of these depends on the data, so a refusal tells nothing about it.
  std::optional<Refusal> refusal_of(const Read& read) const;
  // `kept` are locks, in order, that need no right.
  std::optional<Refusal> refusal_of(const Command& command, std::span<const Key> kept = {}) const;
  // The subtree at whose edge a permitted $QUERY must stop. Null for any other read, or if it may go on.
  const Key* fence_of(const Read& read) const;

 private:
  using Roots = std::vector<Key>;  // In order, and none below another.

  static const Key* root_of(const Roots& roots, std::string_view key);
  static std::vector<Span> parts_within(const Roots& roots, const Span& span);

  std::string text_;
  Duty duty_ = Duty::none;
  Roots readable_;
  Roots writable_;
};

inline std::string text_of(const RightsPtr& rights) { return rights ? rights->text() : ""; }
// Rights, or a line that quotes some and may be cut short, with `(...)` for subscripts, which may name
// patients.
std::string without_subscripts(std::string_view text);
RightsMark mark_of(const RightsPtr& rights);
inline std::string printable(const RightsPtr& rights) { return rights ? rights->printable() : ""; }

}  // namespace larch
