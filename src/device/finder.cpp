#include "device/finder.h"

namespace canopy::device {
namespace {

constexpr int kPatienceEpochs = 5;
constexpr int kQuickEvery = 4;
// At ordinary signal levels a few searchers are enough for a whole cluster. Their number doubles each second.
constexpr double kFirstSearchers = 6;
// A last known place is searched around, by turns, unless the assistance claims to be further off than this.
constexpr double kNearM = 300;

}  // namespace

void Finder::begin(Epoch epoch, const Aim& aim, const gnss::NavigationData& navigation,
                   std::size_t neighbours, bool led, double to_s) {
  round_.reset();
  result_.reset();
  pilot_search_.reset();
  if (resting_ || (led && lost_epochs_ < kPatienceEpochs)) return;
  const double searchers = std::ldexp(kFirstSearchers, std::min(lost_epochs_, 10));
  if (std::uniform_real_distribution<>(0, static_cast<double>(neighbours))(random_) > searchers) return;

  Reference centre = aim.assisted(epoch);
  if (aim.proven() && (rounds_ % 2 == 0 || aim.assistance().position_limit_m > kNearM)) {
    const double clock_rate = centre.clock_rate;
    centre = aim.clock(epoch);
    centre.clock_rate = clock_rate;
  }
  centre = rounded(centre);
  const double from_s = centre.since_middle_s(aim.clock(epoch).middle);
  round_.emplace(centre, sky_at(navigation, centre),
                 planner_.next(aim.assistance().frequency_limit_ppm, rounds_ % kQuickEvery == 0),
                 SearchLimits{aim.assistance().position_limit_m, aim.assistance().time_limit_s}, from_s,
                 from_s + to_s);
  ++rounds_;
}

void Finder::begin_time_search(const Aim& aim, const Sky& sky, double to_s) {
  const int reach_ms = aim.time().pilot_search_reach_ms();
  if (reach_ms > 0 && aim.reference() && (aim.quiet_epochs() == 0 || !aim.proven()))
    pilot_search_.emplace(*aim.reference(), sky, reach_ms, to_s);
}

void Finder::advance(hal::Correlator& correlator) {
  if (pilot_search_) pilot_search_->advance(correlator);
  if (round_) round_->advance(correlator);
}

Bytes Finder::finish() {
  if (!round_) return {};
  result_ = round_->finish();
  round_.reset();
  return result_->ballot.lists.empty() ? Bytes{} : encode_ballot(result_->ballot);
}

std::optional<Reference> Finder::conclude(const Aim& aim, Epoch epoch, const Pool& pool,
                                          const std::map<DeviceId, Ballot>& ballots) {
  resting_ = false;
  lost_epochs_ = std::min(lost_epochs_ + 1, 1000);
  poll_.begin(aim.assisted(epoch));
  if (result_) poll_.add(result_->ballot, {}, pool.instant);
  for (const auto& [sender, ballot] : ballots) {
    if (const auto relative = relative_to(pool, sender)) poll_.add(ballot, *relative, pool.instant);
  }
  if (result_ && result_->found) return result_->found;
  // A trial under way is not broken off for a weaker hint.
  return aim.reference() && !aim.proven() ? std::nullopt : poll_.winner();
}

void Finder::rest() {
  resting_ = true;
  lost_epochs_ = 0;
  rounds_ = 0;
  poll_.clear();
}

}  // namespace canopy::device
