// Temporary switches for measurements.
#pragma once
#include <cstdlib>
#define X_SWITCH(name, fallback) ([] { static const long value = std::getenv(#name) ? std::atol(std::getenv(#name)) : (fallback); return value; }())
