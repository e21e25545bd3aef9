#pragma once
#include <cstdlib>
#define KNOB(name, d)                                              \
  ([] {                                                            \
    static const long v = getenv(name) ? atol(getenv(name)) : (d); \
    return v;                                                      \
  }())
