#include "check/histogram.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/types.h"

namespace canopy::check {
namespace {

// Bin k holds (kSmallest * r^(k-1), kSmallest * r^k], with r = exp(kLogWidth).
constexpr double kSmallest = 1e-3;
constexpr double kLogWidth = 0.00399;
constexpr int kMaxBin = 200'000;  // past the largest double

}  // namespace

void Histogram::add(double value) {
  ++count_;
  if (!(value < kInfinity)) return;
  value = std::max(value, kSmallest);
  ++bins_[static_cast<int>(std::ceil((std::log(value) - std::log(kSmallest)) / kLogWidth))];
  largest_finite_ = std::max(largest_finite_, value);
}

void Histogram::merge(const Histogram& other) {
  for (const auto& [bin, count] : other.bins_) bins_[bin] += count;
  count_ += other.count_;
  largest_finite_ = std::max(largest_finite_, other.largest_finite_);
}

double Histogram::percentile(double percent) const {
  if (count_ == 0) return std::numeric_limits<double>::quiet_NaN();
  const double rank = percent * static_cast<double>(count_) / 100;
  std::uint64_t seen = 0;
  for (const auto& [bin, count] : bins_) {
    seen += count;
    if (static_cast<double>(seen) >= rank)
      return std::min(kSmallest * std::exp(bin * kLogWidth), largest_finite_);
  }
  return kInfinity;
}

// Bins are stored as the steps between them, which are mostly 1 and compress to almost nothing.
void to_json(nlohmann::json& json, const Histogram& histogram) {
  std::vector<int> steps;
  std::vector<std::uint64_t> counts;
  int previous = 0;
  for (const auto& [bin, count] : histogram.bins_) {
    steps.push_back(bin - previous);
    counts.push_back(count);
    previous = bin;
  }
  json = {{"count", histogram.count_},
          {"largest", histogram.largest_finite_},
          {"steps", steps},
          {"counts", counts}};
}

void from_json(const nlohmann::json& json, Histogram& histogram) {
  histogram = {};
  json.at("count").get_to(histogram.count_);
  json.at("largest").get_to(histogram.largest_finite_);
  const nlohmann::json& steps = json.at("steps");
  int bin = 0;
  for (std::size_t k = 0; k < steps.size(); ++k) {
    const auto step = steps.at(k).get<int>();
    if (step < 0 || step > kMaxBin - bin) throw InputError("a histogram's bins are out of range");
    bin += step;
    json.at("counts").at(k).get_to(histogram.bins_[bin]);
  }
}

}  // namespace canopy::check
