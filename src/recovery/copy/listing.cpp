#include "recovery/copy/listing.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace larch::recovery {
namespace {

std::string plain_name(std::string text) {
  const auto allowed = [](unsigned char one) { return std::isalnum(one) != 0 || one == '-' || one == '.'; };
  if (text.empty() || text[0] == '.' || !std::all_of(text.begin(), text.end(), allowed)) {
    throw std::invalid_argument("a checkpoint lists a file whose name or checksum is not plain");
  }
  return text;
}

}  // namespace

uint64_t Listing::bytes() const {
  uint64_t sum = 0;
  for (const storage::CheckpointFile& file : files) sum += file.size;
  return sum;
}

void to_json(nlohmann::json& json, const Listing& listing) {
  json = {{"index", listing.index.value}, {"files", nlohmann::json::array()}};
  for (const storage::CheckpointFile& file : listing.files) {
    json["files"].push_back({{"name", file.name}, {"size", file.size}, {"checksum", file.checksum}});
  }
}

void from_json(const nlohmann::json& json, Listing& listing) {
  listing = {.index = {json.at("index")}};
  for (const nlohmann::json& file : json.at("files")) {
    listing.files.push_back({plain_name(file.at("name")), file.at("size"), plain_name(file.at("checksum"))});
  }
}

}  // namespace larch::recovery
