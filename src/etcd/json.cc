#include "etcd/json.h"

#include <fmt/format.h>

#include <boost/beast/core/detail/base64.hpp>
#include <boost/json.hpp>
#include <boost/lexical_cast.hpp>

namespace shardkeep {
namespace {

namespace json = boost::json;
namespace base64 = boost::beast::detail::base64;

std::string to_base64(std::string_view bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::string bytes_at(const json::object& object, std::string_view field) {
  const json::value* value = object.if_contains(field);
  if (value == nullptr) return "";
  const json::string& text = value->as_string();
  std::string bytes(base64::decoded_size(text.size()) + 3, '\0');
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  return bytes;
}

template <typename Integer>
Integer integer_at(const json::object& object, std::string_view field) {
  const json::value* value = object.if_contains(field);
  return value == nullptr ? 0 : boost::lexical_cast<Integer>(value->as_string().c_str());
}

const json::array& array_at(const json::object& object, std::string_view field) {
  static const json::array none;
  const json::value* value = object.if_contains(field);
  return value == nullptr ? none : value->as_array();
}

json::object to_json(const KvCondition& condition) {
  return {{"key", to_base64(condition.key)},
          {"target", "MOD"},
          {"result", condition.is == KvCondition::Is::kAt ? "EQUAL" : "LESS"},
          {"mod_revision", std::to_string(condition.revision)}};
}

json::object to_json(const KvWrite& write) {
  json::object body{{"key", to_base64(write.key)}};
  if (write.value) body["value"] = to_base64(*write.value);
  return {{write.value ? "request_put" : "request_delete_range", std::move(body)}};
}

json::object to_json(const KvRange& range, bool serializable) {
  json::object body{{"key", to_base64(range.key)}};
  if (!range.end.empty()) body["range_end"] = to_base64(range.end);
  if (range.limit != 0) body["limit"] = std::to_string(range.limit);
  if (range.keys_only) body["keys_only"] = true;
  if (serializable) body["serializable"] = true;
  return {{"request_range", std::move(body)}};
}

KvPage page_from(const json::object& range) {
  KvPage page{.count = integer_at<uint64_t>(range, "count")};
  for (const json::value& kv : array_at(range, "kvs")) {
    const json::object& entry = kv.as_object();
    page.entries.push_back({bytes_at(entry, "key"), bytes_at(entry, "value"),
                            integer_at<Revision>(entry, "mod_revision")});
  }
  return page;
}

KvReply reply_from(const json::object& body) {
  const json::object& header = body.at("header").as_object();
  KvReply reply{.cluster_id = integer_at<uint64_t>(header, "cluster_id"),
                .term = integer_at<uint64_t>(header, "raft_term"),
                .revision = integer_at<Revision>(header, "revision"),
                .succeeded = body.contains("succeeded") && body.at("succeeded").as_bool()};
  for (const json::value& response : array_at(body, "responses")) {
    const json::value* range = response.as_object().if_contains("response_range");
    if (range != nullptr) reply.pages.push_back(page_from(range->as_object()));
  }
  return reply;
}

}  // namespace

std::string txn_to_json(const KvTxn& txn) {
  json::array compare;
  json::array success;
  json::array failure;
  for (const KvCondition& condition : txn.conditions) compare.push_back(to_json(condition));
  for (const KvWrite& write : txn.writes) success.push_back(to_json(write));
  for (const KvRange& range : txn.reads) {
    success.push_back(to_json(range, txn.serializable));
    if (!compare.empty()) failure.push_back(success.back());
  }
  json::object body;
  body["compare"] = std::move(compare);
  body["success"] = std::move(success);
  body["failure"] = std::move(failure);
  return json::serialize(body);
}

std::string compaction_to_json(Revision before) {
  return fmt::format(R"({{"revision":"{}"}})", before);
}

Result<KvReply> reply_from_json(std::string_view body, size_t reads) {
  try {
    KvReply reply = reply_from(json::parse(body).as_object());
    // A missing page must not pass for a missing key.
    if (reply.pages.size() == reads && reply.revision > 0) return reply;
  } catch (const std::exception&) {  // NOLINT: the error below covers it
  }
  return Error{ErrorCode::kUnavailable, "its answer is not that of etcd's v3 JSON gateway"};
}

std::string complaint_in(std::string_view body) {
  json::error_code error;
  const json::value parsed = json::parse(body, error);
  const json::value* message =
      parsed.is_object() ? parsed.get_object().if_contains("message") : nullptr;
  if (message != nullptr && message->is_string()) return std::string(message->get_string());
  return std::string(body.substr(0, 200));
}

}  // namespace shardkeep
