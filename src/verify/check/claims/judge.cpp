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

double over_region(const Vec3& error_m, const hal::Region& region) {
  // A millimetre is the rounding of the file.
  constexpr double kRoundingM = 1e-3;
  return std::max(error_m.head<2>().norm() / (region.horizontal_m + kRoundingM),
                  std::abs(error_m.z()) / (region.vertical_m + kRoundingM));
}

// Whether the region says where the device itself is, as a hypothesis that a bound covers must.
bool places_device(const hal::Region& region) {
  if (region.of_offsets || region.places.size() != 1 || region.horizontal_m == hal::kNoLimit) return false;
  const hal::Place& place = region.places.front();
  return place.device == 0 && place.weight == 1 && !place.of_signal && place.at_s >= 0 && place.at_s <= 1;
}

// A device cannot excuse a claim by stating a risk. Only a rung may be passed, if its ladder has a top that
// may not.
bool is_lower_rung(const hal::Limit& limit, std::span<const hal::Limit> all) {
  return limit.risk > 0 && limit.quantity == hal::Quantity::kWrongPeers &&
         std::ranges::any_of(all, [&](const hal::Limit& top) {
           return top.risk == 0 && top.quantity == limit.quantity && top.peers == limit.peers &&
                  top.most > limit.most;
         });
}

class Judge {
 public:
  Judge(const world::World& world, DeviceId device, const claims::Record& record, Tally& tally)
      : facts_(world, device, record.epoch, record.claims),
        device_(device),
        epoch_(record.epoch),
        second_(record.epoch - world.first_epoch()),
        has_real_ranging_(world.scenario().ranging.errors == world::RangingErrorKind::kWifi),
        tally_(tally) {}

  void judge(const hal::Region& region) {
    if (region.horizontal_m == hal::kNoLimit && region.vertical_m == hal::kNoLimit) return;
    if (!facts_.premise_holds(region)) return;
    const std::optional<Vec3> error_m = facts_.error_m(region);
    if (!error_m) return;
    const double horizontal_m = error_m->head<2>().norm();
    const double vertical_m = std::abs(error_m->z());
    const double ratio = over_region(*error_m, region);
    ClaimTally& kind = count(region.kind, ratio);
    kind.is_region = true;
    if (ratio <= 1) return;
    refute_unless_excused(
        region.kind, fmt::format("off by {:.1f} m horizontal, {:.1f} m vertical; claimed {:.1f} m, {:.1f} m",
                                 horizontal_m, vertical_m, region.horizontal_m, region.vertical_m));
  }

  void judge(const hal::Limit& limit, bool is_rung) {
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
        is_rung ? fmt::format("{} 1e{:.0f}", limit.kind, std::ceil(std::log10(limit.risk)) + 0.0)
                : limit.kind;
    ClaimTally& kind = count(name, ratio);
    kind.allowed += is_rung ? limit.risk : 0;
    if (!is_false) return;
    if (is_rung) {
      ++kind.rare;
      return;
    }
    refute_unless_excused(
        limit.kind, is_under ? fmt::format("was {:.4g}; claimed at least {:.4g}", value.high, limit.least)
                             : fmt::format("was {:.4g}; claimed at most {:.4g}", value.low, limit.most));
  }

  // A region with a true premise is held to the truth by itself. If a fault begins or ends within the window,
  // no premise may be true of all of it. One that is true of a part then counts if its region holds the
  // truth.
  void require_true_hypothesis(std::span<const hal::Region> regions) {
    const auto is_true = [&](const hal::Region& region) {
      if (!places_device(region)) return false;
      if (facts_.premise_holds(region)) return true;
      if (!facts_.premise_ever_holds(region)) return false;
      const std::optional<Vec3> error_m = facts_.error_m(region);
      return error_m && over_region(*error_m, region) <= 1;
    };
    const std::string kind = "true_hypothesis";
    const bool remains = std::ranges::any_of(regions, is_true);
    count(kind, remains ? 0 : 2);
    if (!remains) refute_unless_excused(kind, "no region of its own place rests on a true hypothesis");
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

  // Real ranges can be far too short, which the envelope's cannot, so only the bounds are promised on them.
  void refute_unless_excused(const std::string& kind, std::string_view what) {
    if (has_real_ranging_) {
      ++tally_.claims[name_of(kind)].excused;
    } else {
      refute(kind, what);
    }
  }

  Facts facts_;
  DeviceId device_;
  Epoch epoch_;
  std::int64_t second_;
  bool has_real_ranging_;
  Tally& tally_;
};

}  // namespace

void judge_claims(const world::World& world, DeviceId device, const claims::Record& record,
                  std::optional<std::int64_t> clock_zero_ns, const records::RunInfo& run, Tally& tally) {
  Judge judge(world, device, record, tally);
  for (const hal::Region& region : record.claims.regions) judge.judge(region);
  for (const hal::Limit& limit : record.claims.limits) {
    if (!run.solo || limit.quantity != hal::Quantity::kWitnesses)
      judge.judge(limit, is_lower_rung(limit, record.claims.limits));
  }
  if (clock_zero_ns) judge.judge_deadline(record.deadline_ns - *clock_zero_ns);
}

void require_true_hypothesis(const world::World& world, DeviceId device, const claims::Record& record,
                             Tally& tally) {
  Judge(world, device, record, tally).require_true_hypothesis(record.claims.regions);
}

}  // namespace canopy::check
