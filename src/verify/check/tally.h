// The counts behind the figures. They add up across devices, machines and runs.
#pragma once

#include <array>
#include <map>

#include "check/histogram.h"
#include "check/ledger.h"
#include "check/records.h"

namespace canopy::check {

// A ratio, or not-a-number if nothing was counted.
inline double share(double part, double whole) {
  return whole > 0 ? part / whole : std::numeric_limits<double>::quiet_NaN();
}

struct Rate {
  std::uint64_t hits = 0;
  std::uint64_t of = 0;

  void add(bool hit) { merge({hit ? 1U : 0U, 1}); }
  void merge(const Rate& other) {
    hits += other.hits;
    of += other.of;
  }
  double value() const { return share(static_cast<double>(hits), static_cast<double>(of)); }
};

// Seconds until a good fix. They are kept to the millisecond, since a histogram would round 3 s up past a
// target of 3 s.
struct Waits {
  std::map<std::int64_t, std::uint64_t> by_ms;
  std::uint64_t infinite = 0;

  void add(double wait_s);
  void merge(const Waits& other);
  std::uint64_t count() const;
  // By nearest rank. Not-a-number if there are none.
  double percentile(double percent) const;
};

// Over the seconds in which a device runs and has signal.
struct RiderTally {
  Rate any_age;
  Rate sound;
  Waits waits;
  Ledger lost{};

  void merge(const RiderTally& other);
};

// The largest value seen, and where.
struct Worst {
  double value = 0;
  DeviceId device = 0;
  Epoch epoch = 0;

  void merge(const Worst& other) {
    if (other.value > value) *this = other;
  }
};

// Every breach of one promise, and the first few in words.
struct Breaches {
  static constexpr std::size_t kMaxExamples = 5;
  std::uint64_t count = 0;
  std::vector<std::string> examples;
};

// The claims of one kind, of covered fixes.
struct ClaimTally {
  std::uint64_t checked = 0;  // those whose premise was true
  std::uint64_t wrong = 0;    // each is also a breach
  std::uint64_t excused = 0;  // false, but in a world with real ranging errors, which the envelope lacks
  std::uint64_t rare = 0;     // misses of claims that were stated with a risk of their own
  double allowed = 0;         // the sum of those risks
  Worst worst;                // the true value over the claimed one
  bool is_region = false;

  void merge(const ClaimTally& other);
};

// The estimates of one source, over the whole run. They count in no rate of fixes.
struct EstimateTally {
  Rate within_radius;
  Histogram error_m;
  Histogram radius_m;

  void merge(const EstimateTally& other);
};

struct ConfidenceTenth {
  Rate within_15_m;
  double confidence_sum = 0;
};

// Confidence just before and just after devices lost all their peers.
struct CutOffs {
  std::uint64_t count = 0;
  double before_sum = 0;
  double after_sum = 0;
};

// Cells of the plot of error against bound: cell k holds [10^(k/n), 10^((k+1)/n)) metres.
inline constexpr int kPlotCellsPerDecade = 16;
int plot_cell(double metres);

struct Tally {
  // Over eligible device-seconds.
  Rate good;
  Rate available;
  Rate missed;
  Rate coherent;     // of fixes
  Rate pooled;       // of fixes
  Rate right_floor;  // of fixes, in a run with bulletins
  std::uint64_t peers_sum = 0;
  Histogram error_h_m;  // infinite where there was no fix
  Histogram error_v_m;
  Histogram height_error_m;  // the same, but infinite where there was no fix
  Histogram bound_h_m;
  Histogram bound_v_m;
  Histogram code_phase_m;
  Histogram doppler_hz;
  Histogram latency_ms;  // of lines that are not `missed`
  std::array<ConfidenceTenth, 10> calibration{};
  std::map<int, Rate> good_by_cluster;           // by the smallest size of each class
  std::map<std::string, std::uint64_t> reasons;  // "missed: code" or "no_fix: code"
  Worst outage_s;                                // with the epoch at which it began

  RiderTally riders;

  // Over the whole run.
  std::uint64_t device_seconds = 0;
  Rate answered;  // `fix` and `no_fix`, against the `missed` of settled devices under an open sky
  std::uint64_t fixes = 0;
  std::uint64_t violations = 0;
  std::uint64_t uncovered_fixes = 0;
  std::uint64_t uncovered_violations = 0;
  std::uint64_t tunnel_fixes = 0;
  std::uint64_t cluster_epochs = 0;  // known once the machines are merged
  std::uint64_t grids_verified = 0;  // likewise
  std::uint64_t grids_unverifiable = 0;
  Worst error_over_bound;  // of covered fixes, horizontal or vertical
  Worst link_kbit_s;
  Histogram first_fix_s;
  Histogram restart_fix_s;
  CutOffs cut_offs;
  std::map<std::pair<int, int>, std::uint64_t> plot;  // covered fixes by cell of (bound_h_m, error)
  std::map<std::string, ClaimTally> claims;           // by kind
  std::map<std::string, EstimateTally> estimates;     // by source
  std::map<std::string, Breaches> broken;             // by the promise's name

  void merge(const Tally& other);
  // Only its fixes, as they are held to their bounds, and its breaches.
  void merge_promises(const Tally& other);
  void breach(std::string_view promise, std::string example);
  void count_reason(const std::string& reason, std::uint64_t count);
  std::uint64_t breaches() const;
  std::uint64_t false_claims() const;
  bool has_wrong_answer() const { return violations > 0 || false_claims() > 0; }
};

}  // namespace canopy::check
