#include "snapshot/search.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <numeric>
#include <thread>

#include "dsp/code_scanner.h"
#include "hal/shared_spectrum.h"

namespace canopy::snapshot {
namespace {

// For all satellites together.
constexpr double kAcquireFalseAlarm = 1e-4;
// More would only wait for memory.
constexpr unsigned kMostThreads = 16;
// Bins this many to the inverse of a block's length lose 0.6 dB on average.
constexpr double kBinsPerLobe = 1.5;
// A scan may have found a sidelobe in Doppler, or been misled by a bit's edge inside a block.
constexpr Reach kAfterScan{150, 500};
// A search may have found a side peak of the subcarrier, 0.55 chips from the true one.
constexpr Reach kAfterPilotSearch{210, 150};
// Interference that lasts from block to block has longer tails than noise, but its highest peaks are all
// alike. A satellite's peak has this many times the power of the highest at any other code phase.
constexpr float kLeastLead = 1.5;
constexpr int kPeakLags = 3;
// C/A codes leak into each other at least 21 dB down, in lines 1 kHz apart. Two such leaks may add up.
constexpr double kMostLeakDb = -17;
constexpr double kLeakReachHz = 80;
// A leak has power at every code phase, and many peaks. Its highest has been seen at 44 times the mean, and
// at 3.8 times the next ten. A satellite's has been seen from 74 and from 6.
constexpr double kMostLeakOverMean = 100;
constexpr double kMostLeakOverPeaks = 5;
constexpr int kLeakPeaks = 10;
constexpr int kLeakPhases = 127;
// No satellite is strong enough to leak more.
constexpr double kStrongestLeakDbHz = 40;
// Any code leaks into a longer one at least 24 dB down, but at any Doppler.
constexpr double kMostLongLeakDb = -21;
// Neither noise nor a leak makes a peak of so many deviations at a wrong millisecond of a long code.
constexpr double kClearDeflection = 20;

bool has_pilot(gnss::SatelliteId satellite) { return gnss::signal_of(satellite).has_pilot(); }

std::optional<Measurement> if_above_noise(const Snapshot& snapshot, Measurement found, double cells,
                                          double false_alarm) {
  found.chance = found.false_alarm * cells * symbol_starts(snapshot, found.signal.id);
  return found.false_alarm * cells < false_alarm ? std::optional(found) : std::nullopt;
}

}  // namespace

// The device's GPS scanner, on whichever snapshot is open.
class Searcher::Scanner final : public hal::SampleSource {
 public:
  int samples_per_frame() const override { return hal::kSamplesPerMs; }
  std::int64_t end_frame() override { return frames->end_frame(); }
  std::span<const hal::Sample> frame(std::int64_t index) override { return frames->frame(index); }

  hal::SampleSource* frames = nullptr;
  dsp::CodeScanner codes{*this};
};

Searcher::Searcher(gnss::CodeBook book) : book_(std::move(book)), scanner_(std::make_unique<Scanner>()) {}

Searcher::~Searcher() = default;

void Searcher::open(Snapshot& snapshot) {
  snapshot_ = &snapshot;
  scanner_->frames = &snapshot.narrow();
  scanner_->codes.forget_frames();
  pilot_searches_.clear();
}

const Channels& Searcher::channels(gnss::SatelliteId satellite) {
  if (const auto held = channels_.find(satellite); held != channels_.end()) return held->second;
  return channels_[satellite] = channels_of(book_, satellite);
}

const PilotSearch& Searcher::pilot_search(gnss::System system) {
  if (const auto held = pilot_searches_.find(system); held != pilot_searches_.end()) return held->second;
  return pilot_searches_.try_emplace(system, *snapshot_, system).first->second;
}

std::optional<Signal> Searcher::scan_gps(gnss::SatelliteId satellite, double centre_hz, double reach_hz,
                                         double false_alarm) {
  const int blocks = std::max(static_cast<int>(snapshot_->samples() / hal::kSamplesPerBlock), 1);
  const double fill = std::min(static_cast<double>(snapshot_->samples()) / hal::kSamplesPerBlock, 1.0);
  const double bin_hz = 1 / (kBinsPerLobe * coherent_s(*snapshot_, satellite));
  const int reach = static_cast<int>(std::ceil(reach_hz / bin_hz));

  using Lags = Eigen::Array<float, hal::kSamplesPerMs, 1>;
  Lags highest = Lags::Zero();  // over all Dopplers
  Signal best;
  float best_power = 0;
  // Bins that are whole kilohertz apart come one after another, so that they share the blocks' spectra.
  std::vector<int> bins(2 * reach + 1);
  std::iota(bins.begin(), bins.end(), -reach);
  const long period = std::max(std::lround(hal::kBinHz / bin_hz), 1L);
  std::ranges::stable_sort(bins, {}, [&](int bin) { return (bin + reach) % period; });
  std::vector<hal::Replica> replicas(blocks);
  for (const int bin : bins) {
    const Signal signal{satellite, 0, centre_hz + bin * bin_hz};
    hal::LagProfile profile{};
    for (int block = 0; block < blocks; ++block)
      replicas[block] = signal.replica(block * hal::kSamplesPerBlock);
    scanner_->codes.scan(replicas, profile);
    const auto gain =
        static_cast<float>(snapshot_->noise_gain(signal.doppler_hz, coherent_s(*snapshot_, satellite)));
    highest = highest.max(Lags::Map(profile.data()) / gain);
    if (const float power = highest.maxCoeff(); power > best_power) {
      best_power = power;
      best = signal;
    }
  }
  int lag = 0;
  highest.maxCoeff(&lag);
  best.code_phase_chips = lag * hal::kLagChips;
  for (int near = lag - kPeakLags; near <= lag + kPeakLags; ++near)
    highest[near & (hal::kSamplesPerMs - 1)] = 0;
  const double cells = (2.0 * reach + 1) * hal::kSamplesPerMs;
  const bool stands_out = cells * noise_tail(best_power / fill, blocks) < false_alarm &&
                          best_power > kLeastLead * highest.maxCoeff();
  return stands_out ? std::optional(best) : std::nullopt;
}

std::optional<Measurement> Searcher::search(gnss::SatelliteId satellite, double centre_hz, double reach_hz,
                                            double false_alarm) {
  if (!has_pilot(satellite)) {
    const std::optional<Signal> peak = scan_gps(satellite, centre_hz, reach_hz, false_alarm);
    if (!peak) return std::nullopt;
    return measure(*snapshot_, channels(satellite), *peak, kAfterScan);
  }
  const Signal peak = pilot_search(satellite.system).highest_peak(book_, satellite, centre_hz, reach_hz);
  const Reach whole{gnss::signal_of(satellite).code_chips * gnss::kChipM / 2, reach_hz};
  return if_above_noise(*snapshot_, measure(*snapshot_, channels(satellite), peak, kAfterPilotSearch),
                        cells_within(*snapshot_, satellite, whole), false_alarm);
}

std::optional<Measurement> Searcher::confirm(const Signal& expected, Reach reach, double false_alarm) {
  const int period_ms = gnss::signal_of(expected.id).code_period_ms();
  Measurement best;
  int& likely_ms = likely_ms_[gnss::index_of(expected.id.system)];
  for (int tried = 0; tried < period_ms && best.deflection < kClearDeflection; ++tried) {
    const int ms = (likely_ms + tried) % period_ms;
    Signal signal = expected;
    signal.code_phase_chips += ms * gnss::kChipsPerMs;
    const Measurement found = measure(*snapshot_, channels(expected.id), signal, reach);
    if (found.excess > best.excess) best = found;
    if (best.deflection >= kClearDeflection) likely_ms = ms;
  }
  return if_above_noise(*snapshot_, best, period_ms * cells_within(*snapshot_, expected.id, reach),
                        false_alarm);
}

double Searcher::excess_at(const Measurement& peak, double chips) {
  Signal signal = peak.signal;
  signal.code_phase_chips += chips;
  const Pieces pieces(snapshot_->chips(gnss::signal_of(signal.id).modulation), snapshot_->band(),
                      channels(signal.id), signal);
  return pieces.powers(peak.first_period).excess()[kFineTaps / 2];
}

// QZSS and SBAS have codes of GPS's family, and are not searched for.
bool Searcher::is_leak(const Measurement& peak) {
  if (peak.cn0_dbhz > kStrongestLeakDbHz) return false;
  double sum = 0;
  for (int k = 1; k <= kLeakPhases; ++k)
    sum += excess_at(peak, std::round(k * gnss::kCodeChips / (kLeakPhases + 1.0)));
  if (peak.excess > kMostLeakOverMean * sum / kLeakPhases) return false;
  std::vector<double> others;
  for (int chips = kPeakLags; chips <= gnss::kCodeChips - kPeakLags; ++chips)
    others.push_back(excess_at(peak, chips));
  std::ranges::sort(others, std::greater());
  return peak.excess <
         kMostLeakOverPeaks * std::reduce(others.begin(), others.begin() + kLeakPeaks) / kLeakPeaks;
}

std::vector<Measurement> Searcher::acquire(gnss::SystemSet systems, double limit_ppm) {
  const std::vector<gnss::SatelliteId> all = gnss::satellites_of(systems);
  const double false_alarm = kAcquireFalseAlarm / static_cast<double>(all.size());
  const double oscillator_hz = limit_ppm * 1e-6 * gnss::kCarrierHz;
  std::vector<std::optional<Measurement>> results(all.size());
  // Each GPS satellite that is found tells that the oscillator is within its Doppler's reach.
  double lowest_hz = -oscillator_hz;
  double highest_hz = oscillator_hz;
  // Such samples have the same power at opposite Dopplers.
  const bool is_even = snapshot_->format().is_mirrored() && snapshot_->format().mirror_hz() < 1;
  const auto search_for = [&](std::size_t s) {
    const double to_hz = std::max(lowest_hz, highest_hz) + kOrbitDopplerHz;
    const double from_hz = is_even ? 0 : std::min(lowest_hz, highest_hz) - kOrbitDopplerHz;
    results[s] = search(all[s], (from_hz + to_hz) / 2, (to_hz - from_hz) / 2, false_alarm);
  };
  std::vector<std::size_t> pilots;
  for (std::size_t s = 0; s < all.size(); ++s) {
    if (has_pilot(all[s])) {
      // Made now, so that the threads only read.
      channels(all[s]);
      pilot_search(all[s].system);
      pilots.push_back(s);
    } else {
      search_for(s);
      if (std::optional<Measurement>& peak = results[s]; peak && is_leak(*peak)) peak.reset();
    }
  }
  const auto found = [&] {
    std::vector<Measurement> some;
    for (const std::optional<Measurement>& result : results) {
      if (result) some.push_back(*result);
    }
    drop_cross_correlations(some);
    return some;
  };
  if (!snapshot_->format().is_mirrored()) {
    for (const Measurement& gps : found()) {
      lowest_hz = std::max(lowest_hz, gps.signal.doppler_hz - kOrbitDopplerHz);
      highest_hz = std::min(highest_hz, gps.signal.doppler_hz + kOrbitDopplerHz);
    }
  }
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t k = next++; k < pilots.size(); k = next++) search_for(pilots[k]);
  };
  std::vector<std::future<void>> workers(std::clamp(std::thread::hardware_concurrency(), 1U, kMostThreads));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, work);
  for (std::future<void>& worker : workers) worker.get();
  return found();
}

void drop_cross_correlations(std::vector<Measurement>& measurements) {
  const std::vector<Measurement> all = measurements;
  std::erase_if(measurements, [&](const Measurement& weak) {
    return std::ranges::any_of(all, [&](const Measurement& strong) {
      if (has_pilot(weak.signal.id)) return weak.cn0_dbhz < strong.cn0_dbhz + kMostLongLeakDb;
      const double apart_hz =
          std::remainder(weak.signal.doppler_hz - strong.signal.doppler_hz, 1 / gnss::kCodePeriodS);
      return !has_pilot(strong.signal.id) && weak.cn0_dbhz < strong.cn0_dbhz + kMostLeakDb &&
             std::abs(apart_hz) < kLeakReachHz;
    });
  });
}

}  // namespace canopy::snapshot
