#include "io/access/reach.h"

#include <algorithm>
#include <deque>

#include "io/access/rules.h"
#include "wire/draft.h"

namespace shardkeep {
namespace {

using wire::Reply;
using wire::Request;

void set_prefix(Request& request, const std::string& prefix) {
  if (request.has_list_sessions()) request.mutable_list_sessions()->set_prefix(prefix);
  if (request.has_find_owned()) request.mutable_find_owned()->set_prefix(prefix);
  if (request.has_sum_usage()) request.mutable_sum_usage()->set_prefix(prefix);
}

const std::string& last_name_known_to(const Request& request) {
  if (request.has_list_sessions()) return request.list_sessions().after();
  return request.has_find_owned() ? request.find_owned().after() : request.sum_usage().after();
}

// Asks for one prefix after another, in the order of the names, until it has a page.
struct Walk : std::enable_shared_from_this<Walk> {
  Walk(Service& node, Request request, std::deque<std::string> prefixes, Responder respond)
      : node(node),
        request(std::move(request)),
        prefixes(std::move(prefixes)),
        respond(std::move(respond)) {}

  void go_on() {
    set_prefix(request, prefixes.front());
    prefixes.pop_front();
    node.handle(request, {}, [self = shared_from_this()](const Reply& reply, const Bytes&) {
      self->take(reply);
    });
  }

  void take(Reply reply) {
    if (reply.status() != Reply::OK) return respond(reply, {});
    const bool is_a_total = request.has_sum_usage() && !request.sum_usage().by_session();
    if (request.has_sum_usage()) add_earlier(*reply.mutable_usage(), is_a_total);
    const bool has_a_page = reply.names().names_size() + reply.usage().entries_size() > 0;
    if (prefixes.empty()) return respond(reply, {});
    if (is_a_total || !has_a_page) return go_on();
    reply.has_usage() ? reply.mutable_usage()->set_more(true)
                      : reply.mutable_names()->set_more(true);
    respond(reply, {});
  }

  // A total has one entry at most, which is the tenant's.
  void add_earlier(wire::UsagePage& page, bool is_a_total) {
    page.set_silent_nodes(std::max(page.silent_nodes(), earlier.silent_nodes()));
    if (is_a_total && page.entries().empty()) {
      *page.mutable_entries() = earlier.entries();
    } else if (is_a_total && !earlier.entries().empty()) {
      page.mutable_entries(0)->set_bytes(page.entries(0).bytes() + earlier.entries(0).bytes());
    }
    earlier = page;
  }

  Service& node;
  Request request;
  std::deque<std::string> prefixes;
  const Responder respond;
  wire::UsagePage earlier;
};

}  // namespace

Reach::Reach(const Claims& claims) {
  std::vector<std::string> given = claims.prefixes;
  if (given.empty()) given.emplace_back();
  std::ranges::sort(given);
  for (const std::string& prefix : given) {
    std::string whole = claims.prefix() + prefix;
    if (prefixes_.empty() || !whole.starts_with(prefixes_.back()))
      prefixes_.push_back(std::move(whole));
  }
}

bool Reach::has(std::string_view session) const {
  const std::string_view name = public_name(session);
  return std::ranges::any_of(prefixes_,
                             [&](const auto& prefix) { return name.starts_with(prefix); });
}

void Reach::list(Service& node, const Request& request, Responder respond) const {
  const std::string& asked = *requirement_of(request).listed;
  const std::string& after = last_name_known_to(request);
  std::deque<std::string> parts;
  for (const std::string& prefix : prefixes_) {
    if (asked.starts_with(prefix)) return node.handle(request, {}, std::move(respond));
    const bool is_passed = prefix < after && !after.starts_with(prefix);
    if (prefix.starts_with(asked) && !is_passed) parts.push_back(prefix);
  }
  if (!parts.empty())
    return std::make_shared<Walk>(node, request, std::move(parts), std::move(respond))->go_on();
  Reply nothing;
  request.has_sum_usage() ? void(nothing.mutable_usage()) : void(nothing.mutable_names());
  respond(nothing, {});
}

}  // namespace shardkeep
