#include "acquisition/pull_in.h"

#include <map>
#include <utility>

namespace canopy::device {
namespace {

// The fit lifts noise to about 2.5 deviations. The best of 4,000 false hits reached 5.4.
constexpr double kConfirmedSigmas = 6;
// A hit must keep above a line that reaches that in five epochs.
constexpr double kLeastSigmas = 2.5;
constexpr double kLeastSigmasPerEpoch = 0.7;
// The oscillator drifts by up to 3 Hz a second, so older signal would only hold the carrier back.
constexpr std::size_t kMostLooks = 5;
constexpr double kMostGapS = 4.5;
// A hit whose carrier is further off than this was a Doppler sidelobe.
constexpr double kMainLobeHz = 55;
// Noise in a tuner's offset misaligns peers' grids, so it stays zero until it is this clear.
constexpr double kLeastRunSigmas = 2.5;

using Quarters = Eigen::Matrix<std::complex<float>, hal::kTaps, hal::kQuarters>;

// The power of four quarters at any frequency follows from the products of their pairs. So those are added up
// first, for each quarter of a block and each distance, and turned to the bins once.
void add_powers(std::span<const hal::BlockGrid> grids, std::span<Patch> edges) {
  using Column = Eigen::Array<std::complex<float>, hal::kTaps, 1>;
  const auto quarter = [&](std::size_t k) {
    return Column::Map(grids[k / hal::kQuarters].cells[k % hal::kQuarters].data());
  };
  for (std::size_t edge = 0; edge < edges.size(); ++edge) {
    Patch& patch = edges[edge];
    Quarters products = Quarters::Zero();
    for (std::size_t first = edge; first + hal::kQuarters <= grids.size() * hal::kQuarters;
         first += hal::kQuarters) {
      for (std::size_t late = first; late < first + hal::kQuarters; ++late) {
        patch.blocks += grids[late / hal::kQuarters].fill[late % hal::kQuarters] / hal::kQuarters;
        for (int apart = 0; apart <= static_cast<int>(late - first); ++apart)
          products.col(apart).array() += quarter(late) * quarter(late - apart).conjugate();
      }
    }
    for (int bin = 0; bin < Patch::kBins; ++bin) {
      Eigen::Matrix<std::complex<float>, hal::kQuarters, 1> phasors;
      for (int apart = 0; apart < hal::kQuarters; ++apart) {
        phasors[apart] = std::polar((apart == 0 ? 1.0 : 2.0) / hal::kQuarters,
                                    -2 * kPi * Patch::tap_bin_hz(bin) * apart * hal::kMsPerQuarter * 1e-3);
      }
      patch.power.col(bin) = products.lazyProduct(phasors).real().array() - static_cast<float>(patch.blocks);
    }
  }
}

double total_power(std::span<const Patch* const> patches, const Correction& correction) {
  double sum = 0;
  for (const Patch* patch : patches) sum += patch->at(correction);
  return sum;
}

// How much later `other` takes GPS time to be.
SplitTime ahead_of(const Reference& own, const Reference& other) {
  return split_time(static_cast<double>(other.epoch - own.epoch) - own.since_middle_s(other.middle));
}

}  // namespace

PullIn::PullIn(Hit hit) : hit_(std::move(hit)), fit_{hit_.belief}, power_(hit_.power) {}

void PullIn::begin(const gnss::NavigationData& navigation, LocalNs middle, double to_s) {
  lanes_.clear();
  const double apart_s = static_cast<double>(middle - hit_.seen_at) * 1e-9;
  has_failed_ = std::abs(apart_s) > kMostGapS;
  // A clock that has been moved may open a window over signal that has been used.
  if (has_failed_ || apart_s < to_s - 0.1) return;
  hit_.seen_at = middle;
  passed_ = std::max<Epoch>(std::llround(hit_.base.since_middle_s(middle)), 1);
  Correction aim = fit_.mean;
  aim[term::kTimeS] = std::round(aim[term::kTimeS] / gnss::kBitS) * gnss::kBitS;
  const Reference reference = with_correction(hit_.base, aim, passed_);
  const double from_s = reference.since_middle_s(middle);
  if (looks_.size() == kMostLooks) {
    looks_.pop_front();
    hit_.patches.clear();
  }
  Look& look = looks_.emplace_back();
  for (const Satellite& satellite : sky_at(navigation, reference)) {
    Patch patch(Patch::Kind::kTaps, satellite, hit_.base.since_middle_s(middle) + to_s / 2 - kMiddleS);
    patch.centre_on(aim);
    look.emplace_back(hit_.knows_edge ? 1 : hal::kQuarters, patch);
    Lane& lane = lanes_.emplace_back();
    for (const BitBlock& block : bit_blocks(satellite, reference, from_s, from_s + to_s))
      lane.replicas.add(block.replica);
  }
  has_failed_ = lanes_.empty();
}

void PullIn::advance(std::span<PullIn> pull_ins, hal::Correlator& correlator) {
  if (pull_ins.empty()) return;
  std::vector<ReplicaQueue*> queues;
  for (PullIn& each : pull_ins) {
    for (Lane& lane : each.lanes_) queues.push_back(&lane.replicas);
  }
  const auto results = correlate_ready(queues, correlator);
  auto grids = results.begin();
  for (PullIn& each : pull_ins) {
    for (Lane& lane : each.lanes_) std::ranges::copy(*grids++, std::back_inserter(lane.grids));
  }
}

void PullIn::finish() {
  if (lanes_.empty()) return;
  for (std::size_t s = 0; s < lanes_.size(); ++s) add_powers(lanes_[s].grids, looks_.back()[s]);
  lanes_.clear();
  ++epochs_;
  const double aimed_hz = fit_.mean[term::kCarrierHz];
  refit();
  read_edge();
  judge();
  if (std::abs(fit_.mean[term::kCarrierHz] - aimed_hz) < kMainLobeHz) return;
  // The quarters give the carrier only within 200 Hz, so the main lobe must show by itself in the next epoch.
  hit_.belief.mean[term::kCarrierHz] = fit_.mean[term::kCarrierHz];
  looks_.clear();
  has_failed_ = !std::exchange(is_confirmed_, false);
}

std::vector<const Patch*> PullIn::fresh_patches(int edge) const {
  std::vector<const Patch*> patches;
  for (const Look& look : looks_) {
    for (const Edges& edges : look) patches.push_back(&edges[edge]);
  }
  return patches;
}

std::vector<const Patch*> PullIn::all_patches() const {
  std::vector<const Patch*> patches = fresh_patches(edge_);
  for (const Patch& patch : hit_.patches) patches.push_back(&patch);
  return patches;
}

// The run, the carrier and the edge may each be further off than a climb reaches, so it starts from the best
// point of a coarse grid over them. The run turns about the hit's second, whose code phase is known.
void PullIn::refit() {
  constexpr double kRunStepM = 70;
  constexpr double kCarrierStepHz = 25;
  constexpr int kSteps = 4;
  const Belief& prior = hit_.belief;
  const double run_step_m_s = kRunStepM / static_cast<double>(passed_);
  Correction start = fit_.mean;
  double most_power = -INFINITY;
  for (int edge = 0; edge < std::ssize(looks_.back().front()); ++edge) {
    const std::vector<const Patch*> patches = fresh_patches(edge);
    for (int run = -kSteps; run <= kSteps; ++run) {
      Correction tried = fit_.mean;
      tried[term::kRunMS] += run * run_step_m_s;
      if (run != 0 && std::abs(tried[term::kRunMS] - prior.mean[term::kRunMS]) > prior.sigma[term::kRunMS])
        continue;
      for (int carrier = -kSteps; carrier < kSteps; ++carrier) {
        tried[term::kCarrierHz] = fit_.mean[term::kCarrierHz] + carrier * kCarrierStepHz;
        if (const double power = total_power(patches, tried); power > most_power)
          std::tie(most_power, start, edge_) = std::tuple(power, tried, edge);
      }
    }
  }
  fit_ = fit_peaks(all_patches(), prior, start);
}

// The power falls alike on both sides of the true edge, so the phase of its first harmonic gives that.
void PullIn::read_edge() {
  if (hit_.knows_edge) return;
  std::complex<double> harmonic;
  for (int edge = 0; edge < hal::kQuarters; ++edge)
    harmonic +=
        total_power(fresh_patches(edge), fit_.mean) * std::polar(1.0, 2 * kPi * edge / hal::kQuarters);
  edge_late_ms_ = static_cast<int>(std::lround(std::arg(harmonic) / (2 * kPi) * hal::kMsPerBlock));
}

void PullIn::judge() {
  struct Sum {
    double power = 0;
    double blocks = 0;
  };
  std::map<gnss::SatelliteId, Sum> satellites;
  Sum all;
  for (const Patch* patch : fresh_patches(edge_)) {
    for (Sum* sum : {&satellites[patch->id()], &all}) {
      sum->power += patch->at(fit_.mean);
      sum->blocks += patch->blocks;
    }
  }
  std::vector<double> scores;
  double total = 0;
  for (const auto& [id, sum] : satellites)
    total += scores.emplace_back(
        compressed_score(static_cast<float>(sum.power / std::sqrt(std::max(sum.blocks, 1.0)))));
  all.blocks = std::max(all.blocks, 1.0);
  power_ = all.power / all.blocks;
  sigmas_ = gaussian_sigmas(total / std::sqrt(static_cast<double>(scores.size())), all.blocks);
  shows_most_ =
      4 * std::ranges::count_if(scores, [](double score) { return score > 1.5; }) >= 3 * std::ssize(scores);
  is_confirmed_ = sigmas_ > kConfirmedSigmas && has_witness(std::move(scores), hit_.unknowns);
  // A strong signal that has just gone, as after a change of velocity, would stay in the sums for seconds.
  const bool has_gone = sigmas_ > 2 * kConfirmedSigmas && !still_shows();
  const bool is_too_slow =
      sigmas_ < kLeastSigmas + kLeastSigmasPerEpoch * epochs_ || looks_.size() == kMostLooks;
  has_failed_ = has_gone || (!is_confirmed_ && is_too_slow);
}

bool PullIn::still_shows() const {
  if (looks_.empty()) return false;
  double excess = 0;
  for (const Edges& edges : looks_.back())
    excess += edges[edge_].at(fit_.mean) - edges[edge_].blocks * power_ / 2;
  return excess > 0;
}

Reference PullIn::reference_of(const PeakFit& fit) const {
  Correction correction = fit.mean;
  const double run_m_s = correction[term::kRunMS];
  if (std::abs(run_m_s) < kLeastRunSigmas * fit.sigma[term::kRunMS]) {
    correction[term::kClockM] += run_m_s * static_cast<double>(passed_);
    correction[term::kRunMS] = 0;
  }
  return with_correction(hit_.base, correction, passed_);
}

Reference PullIn::reference() const {
  Reference result = reference_of(fit_);
  result.advance_clock(-edge_late_ms_ * 1e-3);
  return result;
}

Reference PullIn::reference_on(const Reference& clock) const {
  const auto behind_s = [&](const Reference& own) {
    return static_cast<double>(ahead_of(own, clock).whole_ms) * 1e-3;
  };
  Belief prior = hit_.belief;
  prior.mean[term::kTimeS] = behind_s(hit_.base);
  prior.sigma[term::kTimeS] = 0;
  Reference result = reference_of(fit_peaks(all_patches(), prior, fit_.mean));
  result.advance_clock(behind_s(result));
  return result;
}

double PullIn::share_at(const Reference& other) const {
  Correction there = fit_.mean;
  there[term::kTimeS] = 0;
  const Reference own = with_correction(hit_.base, there, passed_);
  const SplitTime ahead = ahead_of(own, other);
  there.head<3>() += own.offset_to(other);
  there[term::kClockM] += ahead.rest_m;
  there[term::kTimeS] = static_cast<double>(ahead.whole_ms) * 1e-3;
  there[term::kCarrierHz] += other.carrier_offset_hz - own.carrier_offset_hz -
                             (other.clock_rate - own.clock_rate) * gnss::kCarrierHz;
  there.tail<2>() += other.velocity_m_s - own.velocity_m_s;
  const std::vector<const Patch*> patches = fresh_patches(edge_);
  return total_power(patches, there) / total_power(patches, fit_.mean);
}

}  // namespace canopy::device
