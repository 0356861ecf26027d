// For experiments only: a number that the environment variable K_<name> can replace.
#pragma once

#include <cstdlib>

#define KNOB(name, usual)                                               \
  ([] {                                                                 \
    static const char* const text = std::getenv("K_" #name);            \
    static const double value = text ? std::atof(text) : double(usual); \
    return value;                                                       \
  }())
