// For tests of bad input.
#pragma once

#include <string>

#include "base/types.h"

namespace canopy::testing {

// The message of the InputError that `action` throws.
template <typename Action>
std::string refusal(Action&& action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "(accepted)";
}

}  // namespace canopy::testing
