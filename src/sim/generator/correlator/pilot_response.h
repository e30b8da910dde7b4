// What a satellite's pilot leaves in its own replica, at the right time or a wrong one.
#pragma once

#include <unordered_map>

#include "generator/block.h"
#include "generator/correlator/peak_shape.h"
#include "world/random.h"

namespace canopy::generator {

class PilotResponse {
 public:
  PilotResponse(const gnss::CodeBook& codes, gnss::SatelliteId satellite, hal::Channel channel,
                const PeakShape& shape);

  // The noise-free part of hal::Correlator::correlate.
  void add_to_grid(const hal::Replica& replica, const Block& block, hal::BlockGrid& grid);
  // One replica's row of hal::Correlator::correlate_shifts, with its noise.
  void draw_shifts(const hal::Replica& replica, const Block& block, world::Key noise,
                   std::span<Complex> prompts);
  // The noise-free part of hal::Correlator::scan_shifts. Sidelobes of the primary code are left out.
  void add_scan_energy(const hal::Replica& replica, const Block& block, std::span<hal::LagProfile> energies);

 private:
  static constexpr int kMostMsInPeriod = 10;
  // A quarter touches one more millisecond of the code than it lasts.
  static constexpr int kMostPieces = hal::kQuarters * (hal::kMsPerQuarter + 1);

  // The part of one millisecond of the arriving code that lies in one quarter.
  struct Piece {
    int quarter = 0;
    int ms = 0;       // within the tiered period
    float share = 0;  // of a full quarter
    float sign = 1;   // of the secondary code or the data symbol that arrives
    std::array<Complex, kRays> gains{};
  };
  // How the replica lies on the arriving signal.
  struct Overlap {
    const Arrival* arrival = nullptr;         // null if nothing arrives
    std::size_t which = 0;                    // among a slot's arrivals
    int ahead_ms = 0;                         // the replica is this much ahead, within the tiered period,
    std::array<double, kRays> ahead_chips{};  // and this much more of each ray
  };
  using PieceValues = std::array<Complex, kMostPieces>;
  using PeriodCorrelation = std::array<float, kMostMsInPeriod>;

  Overlap overlap_of(const hal::Replica& replica, const Block& block) const;
  float arriving_sign(const Arrival& arrival, int ms) const;
  void cut_into_pieces(const hal::Replica& replica, const Block& block, const Overlap& overlap);
  PieceValues primary_correlation(const Overlap& overlap, int ahead_ms, double tap_chips);
  const PeriodCorrelation& code_correlation(int lag_chips);
  // The product of the secondary codes of the signal and the replica.
  float secondary_sign(const Piece& piece, int ahead_ms) const;

  gnss::SatelliteId satellite_;
  bool is_data_;  // Galileo's data channel, which has its pilot's power and the opposite sign
  const gnss::Signal& signal_;
  const PeakShape& shape_;
  gnss::Code primary_;
  gnss::Code secondary_;
  std::vector<Piece> pieces_;
  std::unordered_map<int, PeriodCorrelation> correlations_;  // by lag
};

}  // namespace canopy::generator
