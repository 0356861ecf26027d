#include "core/server/request_counters.h"

#include <map>
#include <string>

namespace shardkeep {

std::string_view counter_of(const wire::Request& request) {
  static const auto names = [] {
    std::map<int, std::string> by_field{{wire::Request::BODY_NOT_SET, "requests.unknown"}};
    const auto* body = wire::Request::descriptor()->FindOneofByName("body");
    for (int i = 0; i < body->field_count(); ++i)
      by_field[body->field(i)->number()] = "requests." + body->field(i)->name();
    return by_field;
  }();
  return names.at(request.body_case());
}

}  // namespace shardkeep
