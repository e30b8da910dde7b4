#include "timing/page_sync.h"

#include <utility>

#include "timing/bit_changes.h"
#include "timing/time_belief.h"

namespace canopy::device {
namespace {

constexpr int kPeriodMs = kPageMs / kPeriodsPerPage;
// No fewer than five looks refute a period, so that a burst in one satellite cannot.
constexpr double kMostLookEvidence = 5;
constexpr double kMostEvidence = kCertainEvidence + 10;
// The blocks start up to 0.5 ms off the symbols, and each channel is scaled by its own measured noise. This
// share of the signal's power allows for sums that differ by a tenth.
constexpr double kMismatchShare = 0.003;

// The log-likelihood ratio of random symbols against a page's start. It is that of the sums' difference,
// given their mean. At a page's start the difference is noise alone, so no fade and no wrong level can refute
// it.
double evidence_against(const PageLook& look, double block_level) {
  const std::complex<double> apart = std::complex<double>(look.data - look.pilot) / std::numbers::sqrt2;
  const std::complex<double> together = std::complex<double>(look.data + look.pilot) / std::numbers::sqrt2;
  const double if_page = 1 + kMismatchShare * std::norm(together);
  const double of_pilot = 1 + 2 * block_level;
  const double of_data = 1 + 2 * block_level / gnss::kPageSyncSymbols;
  const std::complex<double> expected = (of_data - of_pilot) / (of_data + of_pilot) * together;
  const double if_random = std::max(2 * of_data * of_pilot / (of_data + of_pilot), if_page);
  return std::clamp(
      std::norm(apart) / if_page - std::norm(apart - expected) / if_random - std::log(if_random / if_page),
      -kMostLookEvidence, kMostLookEvidence);
}

// Zero unless most of the samples came.
std::complex<float> prompt_of(std::span<const hal::BlockGrid> grids) {
  std::complex<float> sum;
  float quarters = 0;
  for (const hal::BlockGrid& grid : grids) {
    for (int q = 0; q < hal::kQuarters; ++q) {
      sum += grid.cells[q][hal::kPromptTap];
      quarters += grid.fill[q];
    }
  }
  return quarters > hal::kQuarters ? sum / std::sqrt(quarters) : 0;
}

}  // namespace

void PageReader::request(const Reference& reference, const Sky& sky, int periods) {
  // After a step back of the oscillator, earlier requests might never fall due.
  std::erase_if(requests_, [&](const Request& request) {
    return std::abs(reference.since_middle_s(request.look.sent_at)) > 1;
  });
  if (sky.has(gnss::System::kGps)) return;
  for (int period = 0; period < periods; ++period) {
    const double sent_s = period * kPeriodMs * 1e-3;
    for (const Satellite& satellite : sky) {
      if (satellite.id.system != gnss::System::kGalileo) continue;
      const double from_s = sent_s + satellite.pseudorange_m / kLightSpeed - 0.5e-3;
      const std::vector<BitBlock> blocks =
          bit_blocks(satellite, reference, from_s, from_s + 2.5 * gnss::kBitS);
      requests_.push_back(
          {{satellite.id, reference.local_at(sent_s)}, {blocks.at(0).replica, blocks.at(1).replica}});
    }
  }
}

void PageReader::advance(hal::Correlator& correlator) {
  if (requests_.empty()) return;
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  const auto is_due = [&](const Request& request) {
    return request.blocks.back().first_sample <= last_start;
  };
  std::vector<hal::Replica> replicas;
  const std::size_t first = looks_.size();
  for (const Request& request : requests_) {
    if (!is_due(request)) continue;
    looks_.push_back(request.look);
    for (const hal::Channel channel : {hal::Channel::kTracked, hal::Channel::kPageSync}) {
      for (const hal::Replica& block : request.blocks) replicas.emplace_back(block).channel = channel;
    }
  }
  std::erase_if(requests_, is_due);
  std::vector<hal::BlockGrid> grids(replicas.size());
  if (!replicas.empty()) correlator.correlate(replicas, grids);
  std::span<const hal::BlockGrid> rest = grids;
  for (PageLook& look : std::span(looks_).subspan(first)) {
    look.pilot = prompt_of(rest.first(2));
    look.data = -prompt_of(rest.subspan(2, 2));  // E1's two channels have opposite signs
    rest = rest.subspan(4);
  }
}

std::vector<PageLook> PageReader::take() { return std::exchange(looks_, {}); }

void PageSync::observe(std::span<const PageLook> looks, const Grid& grid) {
  // A new tally follows a step of the time, which may have come after the last epoch's looks.
  const bool is_new = std::ranges::max(against_) == 0;
  std::array<double, kPeriodsPerPage> added{};
  double of_this_start = 0;
  for (const PageLook& look : looks) {
    const std::int64_t ms = std::llround((grid.reference.since_middle_s(look.sent_at) + kMiddleS) * 1e3);
    const std::optional<double> level = level_in(grid, look.id);
    if (!level || look.pilot == 0.0F || ms % kPeriodMs != 0 || ms <= (is_new ? -1 : -kPageMs)) continue;
    const double evidence = evidence_against(look, std::max(*level, 0.0));
    added[(ms + kPageMs) / kPeriodMs % kPeriodsPerPage] += evidence;
    if (ms == 0) of_this_start += evidence;
  }
  for (int period = 0; period < kPeriodsPerPage; ++period)
    against_[period] = std::clamp(against_[period] + added[period], 0.0, kMostEvidence);
  if (of_this_start < 0) shown_in_ = grid.reference.epoch;
  if (against_.front() > kCertainEvidence) refuted_in_ = grid.reference.epoch;
  // The milliseconds are wrong, or the time has stepped unseen.
  if (std::ranges::min(against_) > kCertainEvidence) against_ = {};
}

void PageSync::shift(std::int64_t ms) {
  const std::array before = std::exchange(*this, {}).against_;
  if (ms % kPeriodMs != 0) return;
  for (int period = 0; period < kPeriodsPerPage; ++period)
    against_[(period + ms % kPageMs / kPeriodMs + kPeriodsPerPage) % kPeriodsPerPage] = before[period];
}

std::optional<std::int64_t> PageSync::error_ms(double near_s) const {
  const auto is_open = [](double against) { return against <= kCertainEvidence; };
  const auto* const left = std::ranges::min_element(against_);
  if (std::ranges::count_if(against_, is_open) != 1 || *left > kCertainEvidence / 2) return std::nullopt;
  const std::int64_t ms = (against_.begin() - left) * kPeriodMs;
  return ms + kPageMs * std::llround(near_s - static_cast<double>(ms) * 1e-3);
}

}  // namespace canopy::device
