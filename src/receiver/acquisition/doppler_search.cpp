#include "acquisition/doppler_search.h"

#include "acquisition/collective_detector.h"
#include "correlation/shape.h"

namespace canopy::device {
namespace {

// Each replica's four quarters are summed at four frequencies, which lose 1 dB at the ends.
constexpr double kBinHz = 35;
constexpr int kBinsPerReplica = hal::kQuarters;
// The blocks that one search correlates: about three times an ordinary epoch's.
constexpr double kMostBlocks = 3500;

constexpr double kVelocityStepMS = 3;
// The change may have come this much earlier or later than was thought, in these steps.
constexpr double kTimeStepS = 0.5;
constexpr int kTimeSteps = 4;
// Tracking itself pulls in a smaller change.
constexpr double kLeastChangeMS = 5;
// Noise passes this in about one search of 1,000: there are some 5,000 independent cells.
constexpr double kVelocitySigmas = 5.1;

const auto& quarter_phasors() {
  static const auto phasors = [] {
    Eigen::Matrix<std::complex<float>, hal::kQuarters, kBinsPerReplica> result;
    for (int q = 0; q < hal::kQuarters; ++q) {
      for (int bin = 0; bin < kBinsPerReplica; ++bin) {
        const double hz = (bin - (kBinsPerReplica - 1) / 2.0) * kBinHz;
        result(q, bin) = std::polar(0.5, -2 * kPi * hz * q * hal::kMsPerQuarter * 1e-3);
      }
    }
    return result;
  }();
  return phasors;
}

}  // namespace

DopplerSearch::DopplerSearch(const Reference& reference, const Sky& sky, double since_s, double to_s)
    : reference_(reference), since_s_(since_s) {
  if (sky.empty()) return;
  const gnss::Signal& signal = gnss::signal_of(sky.front().id);
  const double period_chips = signal.tiered_period_ms() * gnss::kChipsPerMs;
  tap_m_ = signal.has_pilot() ? hal::kPilotTapChips * gnss::kChipM : kTapM;
  double frequencies = 0;
  for (const Satellite& satellite : sky) {
    if (satellite.id.system != sky.front().id.system) break;
    Channel& channel = channels_.emplace_back();
    channel.hz_per_m_s = satellite.direction.head<2>() / gnss::kWavelengthM;
    const double reach_hz = channel.hz_per_m_s.norm() * kMostVelocityStepMS;
    channel.reach_bins = static_cast<int>(std::ceil(reach_hz / kBinHz / 2 + 0.25)) * 2;
    channel.power.setZero(hal::kTaps, 2L * channel.reach_bins);
    frequencies += 2.0 * channel.reach_bins / kBinsPerReplica;
  }
  const double span_s = std::min(to_s, (kMostBlocks / frequencies + 1) * gnss::kBitS);
  for (std::size_t s = 0; s < channels_.size(); ++s) {
    Channel& channel = channels_[s];
    for (const BitBlock& block : bit_blocks(sky[s], reference, (to_s - span_s) / 2, (to_s + span_s) / 2)) {
      const double moving_s =
          since_s + reference.since_middle_s(hal::time_of_sample(block.replica.first_sample));
      for (int bin = -channel.reach_bins; bin < channel.reach_bins; bin += kBinsPerReplica) {
        // A satellite that has been approached for so long is that much earlier.
        const double hz = (bin + kBinsPerReplica / 2.0) * kBinHz;
        hal::Replica& replica = channel.replicas.add(block.replica);
        replica.doppler_hz += hz;
        const double chips = replica.code_phase_chips + hz * moving_s * gnss::kWavelengthM / gnss::kChipM;
        replica.code_phase_chips = chips - std::floor(chips / period_chips) * period_chips;
      }
    }
  }
}

void DopplerSearch::advance(hal::Correlator& correlator) {
  using Cells = Eigen::Matrix<std::complex<float>, hal::kTaps, hal::kQuarters>;
  std::vector<ReplicaQueue*> queues;
  for (Channel& channel : channels_) queues.push_back(&channel.replicas);
  const auto results = correlate_ready(queues, correlator);
  for (std::size_t s = 0; s < channels_.size(); ++s) {
    Channel& channel = channels_[s];
    const std::vector<hal::BlockGrid>& grids = results[s];
    const std::size_t from = channel.replicas.taken() - grids.size();
    for (std::size_t r = 0; r < grids.size(); ++r) {
      const auto first_bin = static_cast<Eigen::Index>((from + r) * kBinsPerReplica) % channel.power.cols();
      const float fill = Eigen::Map<const Eigen::Array4f>(grids[r].fill.data()).mean();
      const Eigen::Map<const Cells> cells(grids[r].cells[0].data());
      channel.power.middleCols<kBinsPerReplica>(first_bin) +=
          cells.lazyProduct(quarter_phasors()).array().abs2() - fill;
      if (first_bin == 0) channel.looks += fill * fill;
    }
  }
}

double DopplerSearch::Channel::sigmas(double hz, int tap) const {
  const double place = hz / kBinHz + reach_bins - 0.5;
  const auto bin = static_cast<Eigen::Index>(std::floor(place));
  if (looks == 0 || bin < 0 || bin + 1 >= power.cols() || tap < 0 || tap >= hal::kTaps) return 0;
  // Neighbouring bins share little noise, so a blend of two is scaled back to unit variance.
  const double upper = place - static_cast<double>(bin);
  const double blend = (1 - upper) * power(tap, bin) + upper * power(tap, bin + 1);
  return compressed_score(static_cast<float>(blend / std::sqrt(looks * (1 - 1.7 * upper * (1 - upper)))));
}

double DopplerSearch::looks() const {
  double sum = 0;
  for (const Channel& channel : channels_) sum += channel.looks;
  return sum;
}

double DopplerSearch::total_sigmas(double sum) const {
  return looks() > 0 ? gaussian_sigmas(sum / std::sqrt(static_cast<double>(channels_.size())), looks()) : 0;
}

DopplerSearch::Change DopplerSearch::fit(const Vec2& velocity_m_s, double common_hz) const {
  Change best{velocity_m_s, common_hz};
  for (int time = 0; time <= 2 * kTimeSteps; ++time) {
    const double more_s =
        (time % 2 == 0 ? time / 2 : -(time + 1) / 2) * kTimeStepS;  // NOLINT(bugprone-integer-division)
    double sum = 0;
    for (const Channel& channel : channels_) {
      const double hz = channel.hz_per_m_s.dot(velocity_m_s) + common_hz;
      sum += channel.sigmas(
          hz, hal::kPromptTap + static_cast<int>(std::lrint(hz * more_s * gnss::kWavelengthM / tap_m_)));
    }
    if (sum > best.sum) std::tie(best.sum, best.since_s) = std::tuple(sum, since_s_ + more_s);
  }
  return best;
}

std::optional<Reference> DopplerSearch::moved_reference() const {
  constexpr auto kSteps = static_cast<int>(kMostVelocityStepMS / kVelocityStepMS);
  Change best;
  const auto consider = [&](const Change& change) {
    if (change.sum > best.sum) best = change;
  };
  for (int east = -kSteps; east <= kSteps; ++east) {
    for (int north = -kSteps; north <= kSteps; ++north) {
      const Vec2 change_m_s = kVelocityStepMS * Vec2(east, north);
      if (change_m_s.norm() <= kMostVelocityStepMS) consider(fit(change_m_s, 0));
    }
  }
  // A change of the oscillator's rate loses the signal too, and some velocity then lines up half of the
  // satellites.
  for (int step = -kSteps; step <= kSteps; ++step)
    consider(fit(Vec2::Zero(), step * kVelocityStepMS / gnss::kWavelengthM));
  const double change_m_s = best.velocity_m_s.norm() + std::abs(best.common_hz) * gnss::kWavelengthM;
  // A faint signal that has not moved still lends its satellites across the way to every false velocity. So
  // a change must be as much likelier than none as it would have to be than noise.
  const double sigmas = std::max(total_sigmas(best.sum), 0.0);
  const double unchanged_sigmas = std::max(total_sigmas(fit(Vec2::Zero(), 0).sum), 0.0);
  if (square(sigmas) - square(unchanged_sigmas) < square(kVelocitySigmas) || change_m_s < kLeastChangeMS)
    return std::nullopt;
  const Vec2 travel_m = best.velocity_m_s * best.since_s;
  Reference result = reference_.moved({travel_m.x(), travel_m.y(), 0});
  result.velocity_m_s += best.velocity_m_s;
  result.clock_rate -= best.common_hz / gnss::kCarrierHz;
  result.advance_clock(best.common_hz / gnss::kCarrierHz * best.since_s);
  return result;
}

}  // namespace canopy::device
