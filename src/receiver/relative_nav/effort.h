// How much computing a fusion may spend on narrowing its bounds. With less they are wider, and as true.
#pragma once

#include <functional>
#include <limits>

#include "base/work.h"

namespace canopy::relative_nav {

struct Effort {
  static constexpr std::int64_t kUnlimited = std::numeric_limits<std::int64_t>::max();

  std::int64_t ride_search_ns = kUnlimited;  // of counted work, for the search for a ride of the peers
  bool has_one_rung = false;                 // the most wrong peers are taken to be as likely as the fewest
  // Whether the deadline is so near that nothing more may be narrowed.
  std::function<bool()> is_out_of_time = [] { return false; };
};

// One search's share of an effort, from the moment at which it is made.
class Allowance {
 public:
  Allowance(const Effort& effort, std::int64_t work_ns) : effort_(effort), work_ns_(work_ns) {}
  bool is_spent() const { return work::counted_ns() - from_ns_ >= work_ns_ || effort_.is_out_of_time(); }

 private:
  const Effort& effort_;
  std::int64_t work_ns_;
  std::int64_t from_ns_ = work::counted_ns();
};

}  // namespace canopy::relative_nav
