// The part of a run that the figures count. The promises always cover all of it.
#pragma once

#include <optional>
#include <string>

#include "check/promises.h"

namespace canopy::check {

// In seconds since the run's start.
struct Span {
  // By default, eligible seconds count from the end of the warm-up, and a rider's figures from the start.
  std::optional<double> from_s{};
  std::optional<double> to_s{};

  double warm_up_s() const { return from_s.value_or(kWarmUpS); }
  // Whether all of the window that begins then is in the span.
  bool has_window(double start_s) const { return has_instant(start_s) && (!to_s || start_s + 1 <= *to_s); }
  bool has_instant(double time_s) const { return time_s >= from_s.value_or(0) && (!to_s || time_s < *to_s); }

  bool operator==(const Span&) const = default;
};

// As in "from 30 to 60 s". Empty for the default.
std::string in_words(const Span& span);
// Throws InputError if it holds no second.
void require_seconds(const Span& span);

}  // namespace canopy::check
