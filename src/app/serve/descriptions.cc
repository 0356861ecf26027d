#include "app/serve/descriptions.h"

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>

namespace shardkeep::serve {

void put_name(boost::json::object& json, std::string_view key, std::string_view name) {
  if (boost::locale::conv::utf_to_utf<char>(name.data(), name.data() + name.size()) == name) {
    json[key] = name;
    return;
  }
  std::string encoded;
  for (const char byte : name) encoded += fmt::format("%{:02X}", static_cast<uint8_t>(byte));
  json[fmt::format("{}_encoded", key)] = encoded;
}

boost::json::object described(const Claim& claim) {
  boost::json::object json;
  put_name(json, "name", claim.name);
  if (!claim.owner.empty()) put_name(json, "owner", claim.owner);
  json["generation"] = std::to_string(claim.generation);
  return json;
}

boost::json::object described(const View& view) {
  boost::json::object json = described(view.claim);
  json["length"] = view.length;
  json["critical_first"] = view.options.critical_first;
  json["critical_last"] = view.options.critical_last;
  json["ttl_ms"] = view.options.ttl.count();
  json["evictable"] = view.options.evictable;
  json["forkable"] = view.options.forkable;
  if (const std::optional<Recovered>& recovered = view.recovered) {
    boost::json::object& its = json["recovered"].emplace_object();
    its["number"] = recovered->number;
    if (recovered->blocks) its["blocks"] = *recovered->blocks;
    its["writes_may_be_missing"] = recovered->writes_may_be_missing;
  }
  return json;
}

boost::json::object described(const Snapshot& snapshot) {
  boost::json::object json{{"id", std::to_string(snapshot.id)}, {"blocks", snapshot.blocks}};
  put_name(json, "session", snapshot.session);
  if (!snapshot.label.empty()) put_name(json, "label", snapshot.label);
  return json;
}

boost::json::object described(const BlockInfo& block) {
  boost::json::object json{{"index", block.index},
                           {"size", block.size},
                           {"critical", block.critical},
                           {"version", std::to_string(block.version)}};
  if (!block.name.empty()) put_name(json, "name", block.name);
  return json;
}

boost::json::object described(const Block& block) {
  boost::json::object json = described(block.info);
  json["size"] = block.data.size();
  if (block.lost)
    json["lost"] = name_of(block.lost_for_now ? ErrorCode::kLostForNow : ErrorCode::kLost);
  return json;
}

}  // namespace shardkeep::serve
