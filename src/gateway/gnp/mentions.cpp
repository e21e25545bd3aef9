#include "gateway/gnp/mentions.h"

#include "base/overloaded.h"
#include "tree/zwr.h"

namespace larch::gnp {

bool mentions(const Request& request, uint32_t number) try {
  const auto is_in = [digits = std::to_string(number)](const std::string& text) {
    return text.find(digits) != std::string::npos;
  };
  if (const auto* reading = std::get_if<ReadRequest>(&request)) {
    check(reading->read);
    return std::visit(Overloaded{[](const Page& /*GNP has none*/) { return false; },
                                 [](const larch::Claim& /*claim*/) { return false; },
                                 [&](const auto& read) { return is_in(format_reference(read.key)); }},
                      reading->read);
  }
  const auto* updating = std::get_if<UpdateRequest>(&request);
  if (updating == nullptr) return false;
  check(updating->update);
  const auto* set = std::get_if<Set>(&updating->update);
  return is_in(format_reference(key_of(updating->update))) || (set != nullptr && is_in(set->value));
} catch (const Error&) {
  return false;  // The session will refuse it.
}

}  // namespace larch::gnp
