// What speaks against counting on a member. A survey gathers one list of these, and `status`,
// `/readyz` and `ok-to-stop` all follow from it, so a new kind needs only its row in objections.cc.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wire/status.pb.h"

namespace shardkeep::repair {

struct ObjectionWords {
  wire::Objection::Kind kind;
  const char* brief;   // It follows the member's name. Null if that tells an operator nothing.
  const char* advice;  // With what to do about it.
  bool is_alarm;       // `status` lists it among the alarms, since no member's report has it.
};

// In the order in which they are reported.
const std::vector<ObjectionWords>& words_of_objections();

// Only the first few members of each kind are kept.
void add_objection(wire::Objection::Kind kind, const std::string& node, wire::Safety& safety);
std::vector<std::string_view> nodes_objected_to(wire::Objection::Kind kind,
                                                const wire::Safety& safety);
bool has_objection(wire::Objection::Kind kind, const wire::Safety& safety);

}  // namespace shardkeep::repair
