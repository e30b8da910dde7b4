// Shared by the generator's tests and benchmarks.
#pragma once

#include <map>
#include <string>

#include "generator/iq_generator.h"
#include "generator/world_channel.h"
#include "hal/correlator.h"
#include "world/constellation.h"

namespace canopy::generator {

// One venue whose people stay, followed by `rest`: more of its keys, then other tables.
inline world::Scenario venue(int devices, const std::string& rest = "",
                             const std::string& top = "systems = ['G']") {
  return world::parse_scenario(top + "\n[[venue]]\nchurn_per_min = 0\ndevices = " + std::to_string(devices) +
                               "\n" + rest);
}

inline const std::string kAllSystems = "systems = ['G', 'E', 'C']";

constexpr gnss::SatelliteId gps(int prn) { return {gnss::System::kGps, prn}; }

// An event that lasts the whole run.
inline std::string always(const std::string& kind, const std::string& keys) {
  return "\n[[event]]\nat_s = 0\nfor_s = 120\nkind = '" + kind + "'\n" + keys + "\n";
}

inline double to_db(double ratio) { return 10 * std::log10(ratio); }

inline std::int64_t slot_at(const world::Device& device, double time_s) {
  return device.oscillator().local_ns(time_s) / (kMsPerSlot * kNsPerMs);
}

// The replica of a pilot's direct path from the start of slot `index`.
inline hal::Replica matched_pilot(const Arrival& arrival, std::int64_t index) {
  const gnss::Signal& signal = gnss::signal_of(arrival.id);
  const Wave& carrier = arrival.rays[0].carrier;
  return {
      arrival.id.prn,
      index * hal::kSamplesPerBlock,
      static_cast<double>(arrival.symbol % signal.secondary_chips * signal.code_chips) + arrival.code_chips,
      carrier.frequency_hz,
      carrier.cycles,
      arrival.id.system};
}

// That, or for GPS the replica of the first whole data bit from then.
inline hal::Replica matched_replica(const Arrival& arrival, std::int64_t index) {
  if (gnss::signal_of(arrival.id).has_pilot()) return matched_pilot(arrival, index);
  const double edge_s = (chips_per_symbol(arrival.id.system) - arrival.code_chips) / arrival.chip_rate_hz;
  const double samples = std::ceil(edge_s * hal::kSampleRateHz);
  const double start_s = samples / hal::kSampleRateHz;
  const Wave& carrier = arrival.rays[0].carrier;
  return {arrival.id.prn, index * hal::kSamplesPerBlock + static_cast<std::int64_t>(samples),
          (start_s - edge_s) * arrival.chip_rate_hz, carrier.frequency_hz,
          carrier.cycles + carrier.frequency_hz * start_s};
}

// Carries the arrivals and jammers of one slot on for ever. Data symbols flip at every edge.
class SteadyChannel final : public Channel {
 public:
  SteadyChannel(Slot first, int sample_rate_hz) : first_(std::move(first)), sample_rate_hz_(sample_rate_hz) {}

  int sample_rate_hz() const override { return sample_rate_hz_; }
  std::vector<gnss::SatelliteId> satellites() const override {
    std::vector<gnss::SatelliteId> ids;
    for (const Arrival& arrival : first_.arrivals) ids.push_back(arrival.id);
    return ids;
  }
  const gnss::CodeBook& codes() const override { return codes_; }
  void describe(std::int64_t index, Slot& slot) override {
    const double time_s = static_cast<double>(index) * kSlotS;
    slot = first_;
    for (Wave& jammer : slot.jammers) jammer.cycles += jammer.frequency_hz * time_s;
    for (Arrival& arrival : slot.arrivals) {
      const int symbol_chips = chips_per_symbol(arrival.id.system);
      arrival.symbol = static_cast<std::int64_t>(arrival.chips_at(time_s) / symbol_chips);
      arrival.code_chips = arrival.chips_at(time_s) - static_cast<double>(arrival.symbol * symbol_chips);
      for (int k = 0; k < kSymbolsPerSlot; ++k) arrival.data[k] = (arrival.symbol + k) % 2 == 0 ? -1 : 1;
      for (Ray& ray : arrival.rays) ray.carrier.cycles += ray.carrier.frequency_hz * time_s;
    }
  }

 private:
  gnss::CodeBook codes_ = world::built_in_codes();
  Slot first_;
  int sample_rate_hz_;
};

// A satellite without echoes.
inline Arrival clean_arrival(gnss::SatelliteId id, double cn0_dbhz, double code_chips, double doppler_hz) {
  Arrival arrival{.id = id, .power_hz = std::pow(10, cn0_dbhz / 10), .code_chips = code_chips};
  arrival.chip_rate_hz *= 1 + doppler_hz / gnss::kCarrierHz;
  arrival.rays[0].carrier = {std::sqrt(arrival.power_hz), 0.3, doppler_hz};
  return arrival;
}

// Makes frames when they are asked for, and keeps the latest.
class GeneratedSource final : public hal::SampleSource {
 public:
  explicit GeneratedSource(IqGenerator generator) : generator_(std::move(generator)) {}

  void set_end(std::int64_t frame) { end_ = frame; }
  int samples_per_frame() const override { return generator_.samples_per_frame(); }
  std::int64_t end_frame() override {
    frames_.erase(frames_.begin(), frames_.lower_bound(end_ - kHeldFrames));
    return end_;
  }
  std::span<const hal::Sample> frame(std::int64_t index) override {
    if (index < std::max<std::int64_t>(0, end_ - kHeldFrames) || index >= end_) return {};
    const auto [held, is_new] = frames_.try_emplace(index, samples_per_frame());
    if (is_new && !generator_.fill(index, held->second)) held->second.clear();
    return held->second;
  }

 private:
  static constexpr int kHeldFrames = 400;

  IqGenerator generator_;
  std::int64_t end_ = 0;
  std::map<std::int64_t, std::vector<hal::Sample>> frames_;
};

class Moments {
 public:
  void add(double value) {
    ++count_;
    for (int k = 0; k < 4; ++k) sums_[k] += std::pow(value, k + 1);
  }
  double mean() const { return raw(1); }
  double variance() const { return raw(2) - square(mean()); }
  double sigma() const { return std::sqrt(variance()); }
  // The mean of value ^ order, for orders 1 to 4.
  double raw(int order) const { return sums_.at(order - 1) / count_; }

 private:
  double count_ = 0;
  std::array<double, 4> sums_{};
};

}  // namespace canopy::generator
