#include "sim/watches/order_watch.h"

#include <utility>

#include "sim/setup.h"
#include "state/entry.h"

namespace larch::sim {
namespace {

std::string complaint_about(const OperatorOrder& order) {
  return fmt::format("the operator was told yes to {} {}, which did not take effect", order.verb,
                     order.subject);
}

}  // namespace

template <class Test>
void OrderWatch::note_effect(std::string_view verb, const Test& is_effect_of) {
  const auto is_done = [&](const Watched& each) { return each.order.verb == verb && is_effect_of(each); };
  if (current_ && is_done(*current_)) current_->took_effect = true;
  std::erase_if(promised_, is_done);
}

void OrderWatch::on_first_sent(const OperatorOrder& order) {
  current_ = {order, latest_term_};
  note_membership();
}

void OrderWatch::on_yes() {
  const Watched watched = std::exchange(current_, {}).value();
  if (watched.took_effect) return;
  // A yes to these says that the log has applied them.
  if (watched.order.verb == "session_end" || watched.order.verb == "verify_mark" ||
      watched.order.verb == "revoke")
    timeline_.fail("{}", complaint_about(watched.order));
  promised_.push_back(watched);
}

void OrderWatch::on_leading(ServerId server, Term term) {
  latest_term_ = std::max(latest_term_, term);
  if (current_ && current_->order.verb == "transfer") current_->led_in = std::min(current_->led_in, term);
  note_effect("transfer", [&](const Watched& each) {
    return each.order.subject == 0 ? term > each.led_in : each.order.subject == server.value;
  });
}

void OrderWatch::on_committed(const consensus::Entry& entry) {
  if (entry.membership) {
    membership_ = *entry.membership;
    note_membership();
  }
  if (entry.payload.empty() || !current_) return;
  for (const state::Input& input : codec::decode<state::Entry>(entry.payload.view()).inputs) {
    if (const auto* end = std::get_if<state::EndSession>(&input.what))
      note_effect("session_end",
                  [&](const Watched& each) { return each.order.subject == end->session.value; });
    if (const auto* mark = std::get_if<state::MarkForVerify>(&input.what))
      note_effect("verify_mark",
                  [&](const Watched& each) { return each.order.subject == mark->token.value; });
    const auto* note = std::get_if<state::Note>(&input.what);
    if (const auto* change = std::get_if<state::SetRights>(note))
      note_effect("rights_set", [&](const Watched& each) { return change->rights == each.order.rights; });
    if (const auto* revoke = std::get_if<state::Revoke>(note))
      note_effect("revoke", [&](const Watched& each) {
        return revoke->certificate == fmt::format("agent{}", each.order.subject);
      });
  }
}

void OrderWatch::note_membership() {
  note_effect("member_add", [&](const Watched& each) {
    const consensus::Member* member = membership_.find({each.order.subject});
    return member != nullptr && (member->voter || (!has_vote(member->role) && !member->is_new));
  });
  note_effect("member_set", [&](const Watched& each) {
    const consensus::Member* member = membership_.find({each.order.subject});
    return member != nullptr && member->role == each.order.role &&
           (member->is_new || member->is_seated() == (member->role == consensus::Role::voter));
  });
  note_effect("site_prefer", [&](const Watched& each) {
    return membership_.preferred_site == kSites.at(each.order.subject);
  });
  note_effect("format_raise", [&](const Watched& each) { return membership_.format == each.order.subject; });
  note_effect("member_remove",
              [&](const Watched& each) { return membership_.find_any({each.order.subject}) == nullptr; });
}

std::string OrderWatch::unproven() const {
  return promised_.empty() ? "" : complaint_about(promised_.front().order);
}

}  // namespace larch::sim
