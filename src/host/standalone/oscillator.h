// Local time as the count of samples: zero is the first. Any thread may read it.
#pragma once

#include <atomic>
#include <optional>

#include "frontend/feeder.h"

namespace canopy::standalone {

class Oscillator {
 public:
  // Until its origin is set, it stands at zero.
  explicit Oscillator(frontend::Feeder& feeder) : feeder_(feeder) { set_origin(kNever); }

  // When it read zero (os::monotonic_ns). For one thread.
  void set_origin(std::int64_t monotonic_ns) {
    feeder_.set_clock(monotonic_ns, 0);
    origin_ns_ = monotonic_ns;
  }

  // Nothing before the first sample.
  std::optional<LocalNs> now() const {
    const LocalNs local = os::monotonic_ns() - origin_ns_;
    return local < 0 ? std::nullopt : std::optional(local);
  }

 private:
  static constexpr std::int64_t kNever = std::int64_t{1} << 61;

  frontend::Feeder& feeder_;
  std::atomic<std::int64_t> origin_ns_;
};

}  // namespace canopy::standalone
