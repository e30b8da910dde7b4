// Percentiles of a stream of magnitudes, in bounded memory, mergeable across machines and runs.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <nlohmann/json_fwd.hpp>

namespace canopy::check {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

class Histogram {
 public:
  // Values under 0.001 count as that. Not-a-number counts as infinite.
  void add(double value);
  void merge(const Histogram& other);

  // The nearest-rank percentile, rounded up by at most 0.4%. Not-a-number if there are no values.
  double percentile(double percent) const;
  std::uint64_t count() const { return count_; }

  friend void to_json(nlohmann::json& json, const Histogram& histogram);
  friend void from_json(const nlohmann::json& json, Histogram& histogram);

 private:
  std::map<int, std::uint64_t> bins_;  // finite values only
  std::uint64_t count_ = 0;
  double largest_finite_ = 0;
};

}  // namespace canopy::check
