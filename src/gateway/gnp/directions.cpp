#include "gateway/gnp/directions.h"

#include "gateway/gnp/protocol.h"

namespace larch::gnp {
namespace {

std::string framed(const std::string& body) {
  return std::string{static_cast<char>(body.size() >> 8), static_cast<char>(body.size())} + body;
}

}  // namespace

std::string directions_question() { return framed(std::string(kWhereIsTheAgent)); }

std::string directions_reply(const Directions& directions) {
  std::string body = std::string(kWhereIsTheAgent) + directions.socket.string() + '\0';
  for (const std::string& name : directions.databases) body += name + '\0';
  if (body.size() <= kMaxFrame) return framed(body);
  return error_reply(Result::failure(Status::limit, "the agent's `databases` are too long"));
}

Directions parse_directions(std::string_view frame) {
  if (!frame.starts_with(kWhereIsTheAgent) || !frame.ends_with('\0'))
    throw std::runtime_error("what listens there is no agent of this release");
  std::vector<std::string> texts;
  for (frame.remove_prefix(kWhereIsTheAgent.size()); !frame.empty();
       frame.remove_prefix(texts.back().size() + 1)) {
    texts.emplace_back(frame.substr(0, frame.find('\0')));
  }
  return {texts.front(), {texts.begin() + 1, texts.end()}};
}

}  // namespace larch::gnp
