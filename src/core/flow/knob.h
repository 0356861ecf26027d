// Switches from the environment, for comparing designs.
#pragma once
#include <cstdlib>
#define KNOB(name, usual)                                                            \
  ([] {                                                                              \
    static const double v = getenv("SK_" #name) ? atof(getenv("SK_" #name)) : usual; \
    return v;                                                                        \
  }())
