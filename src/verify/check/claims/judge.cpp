#include "check/claims/judge.h"

#include <fmt/format.h>

#include "check/claims/facts.h"
#include "check/promises.h"
#include "check/rules/line_rules.h"

namespace canopy::check {
namespace {

// A file could name any number of kinds, and a summary must stay small.
constexpr std::size_t kMaxKinds = 64;
constexpr std::size_t kMaxKindBytes = 40;
// Ratios are stored in JSON, which has no infinity.
constexpr double kMostRatio = 1e6;

class Judge {
 public:
  Judge(const world::World& world, DeviceId device, const claims::Record& record, const records::RunInfo& run,
        Tally& tally)
      : facts_(world, device, record.epoch, record.claims, run.silences),
        device_(device),
        epoch_(record.epoch),
        second_(record.epoch - world.first_epoch()),
        tally_(tally) {}

  void judge(const hal::Region& region) {
    if (region.horizontal_m == hal::kNoLimit && region.vertical_m == hal::kNoLimit) return;
    if (!facts_.premise_holds(region)) return;
    const std::optional<Vec3> error_m = facts_.error_m(region);
    if (!error_m) return;
    const double horizontal_m = error_m->head<2>().norm();
    const double vertical_m = std::abs(error_m->z());
    // A millimetre is the rounding of the file.
    constexpr double kRoundingM = 1e-3;
    const double ratio = std::max(horizontal_m / (region.horizontal_m + kRoundingM),
                                  vertical_m / (region.vertical_m + kRoundingM));
    ClaimTally& kind = count(region.kind, ratio);
    kind.is_region = true;
    if (ratio <= 1) return;
    refute(region.kind,
           fmt::format("off by {:.1f} m horizontal, {:.1f} m vertical; claimed {:.1f} m, {:.1f} m",
                       horizontal_m, vertical_m, region.horizontal_m, region.vertical_m));
  }

  void judge(const hal::Limit& limit) {
    if (!facts_.premise_holds(limit)) return;
    const world::Interval value = facts_.value(limit);
    const bool is_under = value.high < limit.least;
    const bool is_false = is_under || value.low > limit.most;
    // A limit of zero has no scale, so its ratio is the value itself, and one more if it is false.
    const double ratio = is_under         ? 1 + limit.least - value.high
                         : limit.most > 0 ? value.low / limit.most
                                          : std::max(value.low, 0.0) + (is_false ? 1 : 0);
    // Each tenfold step of risk is counted apart, so that the misses of a common one cannot hide a rare
    // one's.
    const std::string name =
        limit.risk > 0 ? fmt::format("{} 1e{:.0f}", limit.kind, std::ceil(std::log10(limit.risk)) + 0.0)
                       : limit.kind;
    ClaimTally& kind = count(name, ratio);
    kind.allowed += limit.risk;
    if (!is_false) return;
    if (limit.risk > 0) {
      ++kind.rare;
      return;
    }
    refute(limit.kind, is_under ? fmt::format("was {:.4g}; claimed at least {:.4g}", value.high, limit.least)
                                : fmt::format("was {:.4g}; claimed at most {:.4g}", value.low, limit.most));
  }

  void judge_deadline(std::int64_t since_start_ns) {
    const double latency_ms =
        1e3 * (1e-9 * static_cast<double>(since_start_ns) - static_cast<double>(second_ + 1));
    const std::string kind = "deadline";
    count(kind, latency_ms / kDeadlineMs);
    if (latency_ms > kDeadlineMs)
      refute(kind, fmt::format("stated as {:.3f} ms after the window", latency_ms));
  }

 private:
  std::string name_of(const std::string& kind) const {
    const std::string name = kind.substr(0, kMaxKindBytes);
    return tally_.claims.size() < kMaxKinds || tally_.claims.contains(name) ? name : "other";
  }

  ClaimTally& count(const std::string& kind, double ratio) {
    ClaimTally& counts = tally_.claims[name_of(kind)];
    ++counts.checked;
    counts.worst.merge({ratio < kMostRatio ? ratio : kMostRatio, device_, epoch_});
    return counts;
  }

  void refute(const std::string& kind, std::string_view what) {
    ++tally_.claims[name_of(kind)].wrong;
    breach_at(tally_, std::string(promise::kClaimPrefix) + name_of(kind), device_, epoch_,
              fmt::format("at {} s, {}", second_, what));
  }

  Facts facts_;
  DeviceId device_;
  Epoch epoch_;
  std::int64_t second_;
  Tally& tally_;
};

}  // namespace

void judge_claims(const world::World& world, DeviceId device, const claims::Record& record,
                  std::optional<std::int64_t> clock_zero_ns, const records::RunInfo& run, Tally& tally) {
  Judge judge(world, device, record, run, tally);
  for (const hal::Region& region : record.claims.regions) judge.judge(region);
  for (const hal::Limit& limit : record.claims.limits) {
    if (!run.solo || limit.quantity != hal::Quantity::kWitnesses) judge.judge(limit);
  }
  if (clock_zero_ns) judge.judge_deadline(record.deadline_ns - *clock_zero_ns);
}

}  // namespace canopy::check
