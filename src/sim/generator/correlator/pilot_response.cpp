// At the right whole millisecond the codes cancel, and each ray leaves a peak. At a wrong one the block is
// summed a millisecond at a time, with the real secondary code and the real sidelobes of the primary code.
#include "generator/correlator/pilot_response.h"

#include <algorithm>
#include <bit>

#include "generator/noise.h"

namespace canopy::generator {
namespace {

constexpr std::size_t kMostCorrelationsHeld = 256;

int wrap(std::int64_t value, int period) { return static_cast<int>((value % period + period) % period); }

// As far as the end of their word.
std::uint64_t bits_from(const gnss::Code& code, int chip) { return code.words()[chip / 64] >> chip % 64; }

}  // namespace

PilotResponse::PilotResponse(const gnss::CodeBook& codes, gnss::SatelliteId satellite, hal::Channel channel,
                             const PeakShape& shape)
    : satellite_(satellite),
      is_data_(channel == hal::Channel::kPageSync),
      signal_(gnss::signal_of(satellite)),
      shape_(shape),
      primary_(codes.primary(satellite, is_data_ ? gnss::Component::kData : gnss::Component::kPilot)),
      secondary_(is_data_ ? gnss::page_sync_code() : codes.secondary(satellite)) {}

float PilotResponse::arriving_sign(const Arrival& arrival, int ms) const {
  const int symbol = ms / signal_.code_period_ms();
  if (!is_data_) return secondary_[symbol];
  const int element =
      std::min(wrap(symbol - arrival.symbol + 1, signal_.secondary_chips), kSymbolsPerSlot - 1);
  return -static_cast<float>(arrival.data[element]);
}

PilotResponse::Overlap PilotResponse::overlap_of(const hal::Replica& replica, const Block& block) const {
  const std::vector<Arrival>& arrivals = block.front().slot->arrivals;
  const auto found = std::ranges::lower_bound(arrivals, satellite_, {}, &Arrival::id);
  if (found == arrivals.end() || found->id != satellite_) return {};
  const auto which = static_cast<std::size_t>(found - arrivals.begin());
  const std::optional<int> lit = lit_quarter(block, which);
  if (!lit) return {};

  const Arrival& arrival = block[*lit].slot->arrivals[which];
  const double middle_s = block[*lit].start_s + (2 - *lit) * kQuarterS;
  const double ahead_chips = replica_chips(replica, 2 * kQuarterS) - arrival.chips_at(middle_s) -
                             wrap(arrival.symbol, signal_.secondary_chips) * signal_.code_chips;
  const double ahead_ms = std::round((ahead_chips + arrival.rays[0].delay_chips) / gnss::kChipsPerMs);
  Overlap overlap{&arrival, which, wrap(static_cast<std::int64_t>(ahead_ms), signal_.tiered_period_ms())};
  for (int ray = 0; ray < kRays; ++ray) {
    overlap.ahead_chips[ray] = ahead_chips - ahead_ms * gnss::kChipsPerMs + arrival.rays[ray].delay_chips;
  }
  return overlap;
}

// Lost samples are spread evenly over their quarter. With no signal the pieces follow the replica's code.
void PilotResponse::cut_into_pieces(const hal::Replica& replica, const Block& block, const Overlap& overlap) {
  pieces_.clear();
  const double behind_ms = overlap.ahead_ms + overlap.ahead_chips[0] / gnss::kChipsPerMs;
  for (int q = 0; q < hal::kQuarters; ++q) {
    const double first_ms = replica_chips(replica, q * kQuarterS) / gnss::kChipsPerMs - behind_ms;
    const auto whole_ms = static_cast<std::int64_t>(std::floor(first_ms));
    for (int k = 0; k <= hal::kMsPerQuarter; ++k) {
      const double edge_s = (static_cast<double>(whole_ms + k) - first_ms) * 1e-3;
      const double from_s = std::max(edge_s, 0.0);
      const double length_s = std::max(0.0, std::min(edge_s + 1e-3, kQuarterS) - from_s);
      Piece& piece = pieces_.emplace_back(Piece{q, wrap(whole_ms + k, signal_.tiered_period_ms()),
                                                static_cast<float>(length_s / kQuarterS) * block[q].fill});
      if (overlap.arrival == nullptr) continue;
      piece.sign = arriving_sign(block[q].slot->arrivals[overlap.which], piece.ms);
      for (int ray = 0; ray < kRays; ++ray) {
        const Wave wave =
            relative(block[q].slot->arrivals[overlap.which].rays[ray].carrier, replica, block, q);
        piece.gains[ray] = static_cast<float>(wave.amplitude * std::sqrt(signal_.pilot_share) * kQuarterS) *
                           piece.share * sinc(wave.frequency_hz * length_s) *
                           phasor(wave.cycles + wave.frequency_hz * (from_s + length_s / 2));
      }
    }
  }
}

// Element k is the mean product of the primary code's millisecond k with the code `lag_chips` later.
const PilotResponse::PeriodCorrelation& PilotResponse::code_correlation(int lag_chips) {
  if (correlations_.size() >= kMostCorrelationsHeld) correlations_.clear();
  const auto [held, is_new] = correlations_.try_emplace(wrap(lag_chips, signal_.code_chips));
  if (!is_new) return held->second;
  const int chips = signal_.code_chips;
  for (int ms = 0; ms < signal_.code_period_ms(); ++ms) {
    int sum = gnss::kChipsPerMs;
    for (int chip = ms * gnss::kChipsPerMs, end = chip + gnss::kChipsPerMs; chip < end;) {
      const int later = (chip + held->first) % chips;
      const int count = std::min({end - chip, chips - later, 64 - chip % 64, 64 - later % 64});
      sum -= 2 * std::popcount((bits_from(primary_, chip) ^ bits_from(primary_, later)) << (64 - count));
      chip += count;
    }
    held->second[ms] = static_cast<float>(sum) / gnss::kChipsPerMs;
  }
  return held->second;
}

// Each piece's correlation without the secondary codes. A weak signal's sidelobes are left out.
PilotResponse::PieceValues PilotResponse::primary_correlation(const Overlap& overlap, int ahead_ms,
                                                              double tap_chips) {
  PieceValues values{};
  if (overlap.arrival == nullptr) return values;
  const int period_ms = signal_.code_period_ms();
  const bool strong = overlap.arrival->power_hz > kLeakFloorHz;
  if (!strong && ahead_ms % period_ms != 0) return values;
  const int nearest = strong ? static_cast<int>(std::lround(overlap.ahead_chips[0])) : 0;
  const int reach = strong ? kLeakReachChips : 0;
  for (int chip = nearest - reach; chip <= nearest + reach; ++chip) {
    const PeriodCorrelation& code = code_correlation(ahead_ms % period_ms * gnss::kChipsPerMs + chip);
    std::array<float, kRays> levels{};
    for (int ray = 0; ray < kRays; ++ray)
      levels[ray] = shape_.at(overlap.ahead_chips[ray] + tap_chips - chip);
    for (int k = 0; k < kMostPieces; ++k) {
      const float likeness = code[pieces_[k].ms % period_ms];
      for (int ray = 0; ray < kRays; ++ray) values[k] += levels[ray] * likeness * pieces_[k].gains[ray];
    }
  }
  return values;
}

float PilotResponse::secondary_sign(const Piece& piece, int ahead_ms) const {
  const int period_ms = signal_.code_period_ms();
  return piece.sign *
         static_cast<float>(secondary_[(piece.ms + ahead_ms) / period_ms % signal_.secondary_chips]);
}

void PilotResponse::add_to_grid(const hal::Replica& replica, const Block& block, hal::BlockGrid& grid) {
  const Overlap overlap = overlap_of(replica, block);
  if (overlap.arrival == nullptr) return;
  const bool strong = overlap.arrival->power_hz > kLeakFloorHz;
  if (!is_data_ && overlap.ahead_ms == 0 && (!strong || std::abs(overlap.ahead_chips[0]) < kPeakReachChips)) {
    std::array<Taps, kRays> peaks;
    for (int ray = 0; ray < kRays; ++ray) peaks[ray] = shape_.taps(overlap.ahead_chips[ray]);
    for (int q = 0; q < hal::kQuarters; ++q) {
      const Stretches stretches(block[q], nullptr);
      const Arrival& arrival = block[q].slot->arrivals[overlap.which];
      // The quarter's gain counts every arrival as noise, but the correlator takes its own peak out again.
      const double own_noise =
          arrival.power_hz * signal_.pilot_share * shape_.separation_s(signal_.modulation);
      const auto share =
          static_cast<float>(std::sqrt(signal_.pilot_share / (1 - own_noise * square(block[q].gain))));
      for (int ray = 0; ray < kRays; ++ray) {
        const Complex gain =
            share * stretches.integrate(relative(arrival.rays[ray].carrier, replica, block, q));
        for (int tap = hal::kFirstPilotTap; tap < hal::kFirstPilotTap + hal::kPilotTaps; ++tap)
          grid.cells[q][tap] += gain * peaks[ray][tap];
      }
    }
    return;
  }
  cut_into_pieces(replica, block, overlap);
  for (int tap = hal::kFirstPilotTap; tap < hal::kFirstPilotTap + hal::kPilotTaps; ++tap) {
    const PieceValues values =
        primary_correlation(overlap, overlap.ahead_ms, (tap - hal::kPromptTap) * hal::kPilotTapChips);
    for (int k = 0; k < kMostPieces; ++k) {
      grid.cells[pieces_[k].quarter][tap] += secondary_sign(pieces_[k], overlap.ahead_ms) * values[k];
    }
  }
}

void PilotResponse::add_scan_energy(const hal::Replica& replica, const Block& block,
                                    std::span<hal::LagProfile> energies) {
  const Overlap overlap = overlap_of(replica, block);
  if (overlap.arrival == nullptr) return;
  cut_into_pieces(replica, block, overlap);
  const int reach = static_cast<int>(kPeakReachChips / hal::kLagChips);
  const auto nearest = static_cast<int>(std::lround(-overlap.ahead_chips[0] / hal::kLagChips));
  for (int ms = 0; ms <= std::ssize(energies); ++ms) {
    if ((overlap.ahead_ms + ms) % signal_.code_period_ms() != 0) continue;
    std::array<Complex, kRays> gains{};
    for (const Piece& piece : pieces_) {
      for (int ray = 0; ray < kRays; ++ray)
        gains[ray] += secondary_sign(piece, overlap.ahead_ms + ms) / 2 * piece.gains[ray];
    }
    for (int lag = nearest - reach; lag <= nearest + reach; ++lag) {
      const int at = ms * hal::kSamplesPerMs + lag;
      if (at < 0 || at >= std::ssize(energies) * hal::kSamplesPerMs) continue;
      for (const double part : {-0.25, 0.25}) {
        Complex sum = 0;
        for (int ray = 0; ray < kRays; ++ray)
          sum += gains[ray] * shape_.at(overlap.ahead_chips[ray] + (lag + part) * hal::kLagChips);
        energies[at / hal::kSamplesPerMs][at % hal::kSamplesPerMs] += std::norm(sum) / 2;
      }
    }
  }
}

// Shifts a whole primary period apart sum the same pieces with other signs, so they share their noise too.
void PilotResponse::draw_shifts(const hal::Replica& replica, const Block& block, world::Key noise,
                                std::span<Complex> prompts) {
  const Overlap overlap = overlap_of(replica, block);
  cut_into_pieces(replica, block, overlap);
  const int period_ms = signal_.code_period_ms();
  for (int first = 0; first < std::min<int>(period_ms, std::ssize(prompts)); ++first) {
    const int ahead_ms = overlap.ahead_ms + first;
    const PieceValues values = primary_correlation(overlap, ahead_ms, 0);
    std::array<float, 64> normals;
    static_assert(normals.size() >= 2 * kMostPieces);
    fill_normal(noise.with(first), normals);

    // The block's part in each chip of the replica's secondary code.
    std::array<Complex, kSymbolsPerSlot> periods{};
    const int first_chip = (pieces_[0].ms + ahead_ms) / period_ms;
    int count = 0;
    for (int k = 0; k < kMostPieces; ++k) {
      const Piece& piece = pieces_[k];
      const int period = wrap((piece.ms + ahead_ms) / period_ms - first_chip, signal_.secondary_chips);
      const Complex thermal = std::sqrt(piece.share / 2) * Complex(normals[2 * k], normals[2 * k + 1]);
      periods.at(period) += (piece.sign * values[k] + thermal) / 2.0F;
      count = std::max(count, period + 1);
    }
    int chip = first_chip % signal_.secondary_chips;
    const auto after = [&](int each) { return each + 1 == signal_.secondary_chips ? 0 : each + 1; };
    for (int shift = first; shift < std::ssize(prompts); shift += period_ms, chip = after(chip)) {
      Complex sum = 0;
      for (int period = 0, each = chip; period < count; ++period, each = after(each))
        sum += static_cast<float>(secondary_[each]) * periods[period];
      prompts[shift] = sum;
    }
  }
}

}  // namespace canopy::generator
