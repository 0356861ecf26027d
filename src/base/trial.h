// Switches a mechanism off for a trial: SHARDKEEP_WITHOUT=slow,lagging.
#pragma once

#include <cstdlib>
#include <cstring>

#define WITHOUT(name)                                       \
  ([] {                                                     \
    static const char* all = getenv("SHARDKEEP_WITHOUT");   \
    static const bool off = all && strstr(all, #name);      \
    return off;                                             \
  }())
