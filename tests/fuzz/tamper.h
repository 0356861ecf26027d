// Random bytes rarely hit an id that exists, so the fuzzers change fields of real messages instead.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

namespace shardkeep::fuzz {

// Sets, clears or repeats one field, at any depth, as the input says.
void tamper(google::protobuf::Message& message, FuzzedDataProvider& input);

}  // namespace shardkeep::fuzz
