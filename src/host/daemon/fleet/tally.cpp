#include "daemon/fleet/tally.h"

#include "daemon/diagnosis.h"

namespace canopy::daemon {
namespace {

constexpr std::string_view kSeconds = "canopy_fleet_seconds";
constexpr std::string_view kWaits = "canopy_fleet_waits";
constexpr std::string_view kGood = "good";
// A longer gap is a suspend or a pause, and a shorter one a device that could not keep up.
constexpr std::int64_t kLongestStallS = 10;
constexpr std::array<std::pair<std::uint64_t, std::string_view>, 6> kBuckets{
    {{2, "2"}, {5, "5"}, {10, "10"}, {20, "20"}, {30, "30"}, {60, "60"}}};

std::string_view cause_of(const Status& status) {
  if (const hal::Reason reason = why_no_fix(status); reason != hal::Reason::kNone)
    return hal::reason_code(reason);
  if (status.health.bound_cause != device::BoundCause::kNarrow)
    return text_of(status.health.bound_cause).code;
  return why_no_good_fix(status).empty() ? kGood : "low_confidence";
}

void add_to(Counts& sum, const Counts& more) {
  for (const auto& [series, count] : more) sum[series] += count;
}

}  // namespace

void add_to(Report& sum, const Report& more) {
  for (const auto& [venue, counts] : more) add_to(sum[venue], counts);
}

void Tally::add(const Status& status, std::string_view venue, std::int64_t second) {
  if (!second_ || second - *second_ > kLongestStallS) {
    wait_ = Wait{};
    venue_ = venue;
  } else if (second - *second_ > 1) {
    count(hal::reason_code(hal::Reason::kLate), second - *second_ - 1);
  }
  second_ = second;
  if (venue != venue_) {
    if (venue_ != kOutside) end_wait(false);
    venue_ = venue;
    if (venue_ != kOutside && !wait_) wait_ = Wait{};
  }
  count(cause_of(status), 1);
  for (const Problem problem : status.problems) {
    ++report_[venue_][{"canopy_fleet_problem_seconds", "problem",
                       problem_texts()[static_cast<std::size_t>(problem)].code}];
  }
}

void Tally::count(std::string_view cause, std::uint64_t seconds) {
  Counts& counts = report_[venue_];
  counts[{kSeconds, "cause", cause}] += seconds;
  // Without this series, a venue that has no good fix would have no rate in place of a rate of 0.
  counts.try_emplace({kSeconds, "cause", kGood});
  if (!wait_) return;
  if (cause == kGood) return end_wait(true);
  wait_->seconds += seconds;
  wait_->causes[{"canopy_fleet_wait_seconds", "cause", cause}] += seconds;
  if (wait_->seconds > kBuckets.back().first) end_wait(false);
}

void Tally::end_wait(bool has_good_fix) {
  if (!wait_) return;
  Counts& counts = report_[venue_];
  for (const auto& [most_s, name] : kBuckets)
    counts[{kWaits, "le", name}] += has_good_fix && wait_->seconds <= most_s ? 1 : 0;
  ++counts[{kWaits, "le", "+Inf"}];
  add_to(counts, wait_->causes);
  wait_.reset();
}

}  // namespace canopy::daemon
