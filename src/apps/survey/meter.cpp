#include "survey/meter.h"

namespace canopy::survey {

void Meter::add(const hal::BlockGrid& block) {
  if (std::ranges::min(block.fill) < 0.9F) return;
  const auto half = [&](int first, int tap) { return block.cells[first][tap] + block.cells[first + 1][tap]; };
  const float noise = block.fill[0] + block.fill[1] + block.fill[2] + block.fill[3];
  for (int tap = 0; tap < hal::kTaps; ++tap) {
    // A pilot's outer taps are empty.
    if (const float power = std::norm(half(0, tap) + half(2, tap)); power > 0)
      power_[tap] += power / noise - 1;
  }
  turn_ += std::conj(half(0, hal::kPromptTap)) * half(2, hal::kPromptTap) * (2 / noise);
  ++blocks_;
}

void Meter::add(const Meter& other) {
  power_ += other.power_;
  turn_ += other.turn_;
  blocks_ += other.blocks_;
}

device::Taps Meter::slice() const { return (power_ / std::max(blocks_, 1.0)).cast<float>(); }

Level Meter::level(gnss::System system, hal::Band band, double floor) const {
  // The correlator's measure of its own noise is this far off at worst.
  constexpr double kFloorError = 0.015;
  constexpr double kStatedSigmas = 3.5;
  constexpr double kLimitSigmas = 2;
  // Echoes and the errors of the place move a peak by less. A wider search would lift the noise.
  constexpr double kReachM = 30;
  const device::Shape& shape = device::shape_of(system, band);
  const device::Taps image = shape.shifted(slice(), 0);
  const double power = shape.value_weights(shape.find_peak_m(image, kReachM)).dot(image);
  const double sigma = 1 / std::sqrt(blocks_);
  if (power > std::max(kStatedSigmas * sigma, 2 * kFloorError) + floor)
    return {cn0_dbhz(power, system, band)};
  return {cn0_dbhz(std::max(power, 0.0) + kLimitSigmas * sigma + kFloorError, system, band), true};
}

void measure(Playback& playback, const Second& second, int piece, gnss::SystemSet wanted,
             std::vector<Meter>& meters) {
  meters.resize(second.sky().size());
  std::vector<hal::Replica> replicas;
  std::vector<std::size_t> owners;
  for (std::size_t s = 0; s < meters.size(); ++s) {
    if (!wanted.contains(second.sky()[s].id.system)) continue;
    std::ranges::copy(second.blocks(s, piece), std::back_inserter(replicas));
    owners.resize(replicas.size(), s);
  }
  std::vector<hal::BlockGrid> grids(replicas.size());
  playback.holding(replicas).correlate(replicas, grids);
  for (std::size_t r = 0; r < grids.size(); ++r) meters[owners[r]].add(grids[r]);
}

double cn0_dbhz(double power, gnss::System system, hal::Band band) {
  return 10 * std::log10(power / gnss::kBitS / gnss::signal_of(system).tracked_share() /
                         device::shape_of(system, band).band_share());
}

}  // namespace canopy::survey
