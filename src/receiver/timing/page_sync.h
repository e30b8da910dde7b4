// Time from the symbols that start each of Galileo's pages. Its pilot repeats every 100 ms, and these say
// which of those ten periods starts the second. A device with GPS or BeiDou does not need them.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"

namespace canopy::device {

inline constexpr int kPageMs = 1000;
inline constexpr int kPeriodsPerPage = kPageMs / gnss::signal_of(gnss::System::kGalileo).tiered_period_ms();

// One satellite over the first ten symbols of one period. Both sums have unit noise. If a page starts there
// they hold the same signal, whatever its strength, phase and echoes.
struct PageLook {
  gnss::SatelliteId id;
  LocalNs sent_at = 0;  // the period's start
  std::complex<float> pilot{};
  std::complex<float> data{};  // times the symbols that start a page
};

// Takes the looks. The last of a second arrive in the next, so it outlasts the epochs.
class PageReader {
 public:
  // Asks for the first `periods` of this reference's second, unless the sky has GPS.
  void request(const Reference& reference, const Sky& sky, int periods);
  bool is_reading() const { return !requests_.empty(); }
  void advance(hal::Correlator& correlator);
  // Those that have arrived since the last call.
  std::vector<PageLook> take();

 private:
  struct Request {
    PageLook look;
    std::array<hal::Replica, 2> blocks;
  };

  std::vector<Request> requests_;
  std::vector<PageLook> looks_;
};

// Real satellites often send the same symbols, so a match may be chance however many show it. A period is
// therefore taken only once each of the other nine is refuted.
class PageSync {
 public:
  // `grid` gives the clock and the satellites' levels.
  void observe(std::span<const PageLook> looks, const Grid& grid);
  // The clock has been advanced by this much.
  void shift(std::int64_t ms);

  // The clock's error, but for whole seconds, if one period is left. It is the one nearest to `near_s`.
  std::optional<std::int64_t> error_ms(double near_s = 0) const;
  // Whether only the clock's own period is left, and this epoch's signal speaks for it.
  bool confirms(Epoch epoch) const { return error_ms() == 0 && shown_in_ == epoch; }
  bool refutes(Epoch epoch) const { return refuted_in_ == epoch; }

 private:
  // Page's sequential test against each period of the clock's second.
  std::array<double, kPeriodsPerPage> against_{};
  std::optional<Epoch> shown_in_;
  std::optional<Epoch> refuted_in_;
};

}  // namespace canopy::device
