#include "check/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "check/claims/judge.h"
#include "check/promises.h"
#include "check/rules/line_rules.h"
#include "check/rules/provenance.h"
#include "check/rules/sequence_rules.h"
#include "world/envelope.h"

namespace canopy::check {

class Checker::State {
 public:
  State(RunInfo run, const Span& span, const world::World* world) : world_(world) {
    summary_.run = std::move(run);
    summary_.span = span;
    summary_.logs_lag = summary_.run.logs_lag;
    summary_.good_of_drawn.resize(summary_.run.events.size());
    for (EventInfo& event : summary_.run.events) std::ranges::sort(event.devices);
    for (const auto& stay : summary_.run.stays) {
      if (!stay.has_ephemerides) without_ephemerides_.insert(stay.device);
    }
  }

  void add_truth(TruthLine truth) {
    provenance_.add_presence(truth.device, truth.epoch);
    DeviceHistory& history = history_of(truth.device);
    const auto claims = waiting_claims_.extract({truth.device, truth.epoch});
    if (claims && is_inside_envelope(truth, claims.mapped().claims.peers)) {
      judge_claims(*world_, truth.device, claims.mapped(), clock_zero_ns(truth.device, truth.epoch),
                   summary_.run, summary_.tally);
      // One that has no region at all is counted under `claims_stated`.
      if (!claims.mapped().claims.regions.empty())
        require_true_hypothesis(*world_, truth.device, claims.mapped(), summary_.tally);
    }
    history.add_truth(std::move(truth));
  }

  void add_claims(DeviceId device, claims::Record&& record) {
    const Epoch epoch = record.epoch;
    if (world_ == nullptr) return;
    if (!world_->has_device(device)) throw InputError(fmt::format("the scenario has no device {}", device));
    if (!record.claims.regions.empty()) claimed_.emplace(device, epoch);
    last_claimed_[device] = epoch;
    waiting_claims_.try_emplace({device, epoch}, std::move(record));
  }

  void add_output(OutputLine output) {
    check_line(output, summary_.run, summary_.tally);
    check_claims_were_stated(output);
    provenance_.add_output(output);
    DeviceHistory& history = history_of(output.device);
    history.add_output(std::move(output));
  }

  Provenance& provenance() { return provenance_; }

  Summary finish(const SecondsObserver& observe) {
    for (auto& [device, history] : devices_) {
      history.finish();
      check_sequence(device, history.seconds(), summary_.run, history.tally());
      check_no_coasting(device, history);
      if (history.seconds().empty()) continue;
      if (observe) observe(device, history.seconds());
      if (history.is_guest()) {
        count_rider(device, history.seconds(), summary_.run, summary_.span, summary_.guests.riders,
                    summary_.guest_riders);
        continue;
      }
      count_in_venues(history.seconds());
      count_rider(device, history.seconds(), summary_.run, summary_.span, summary_.tally.riders,
                  summary_.riders);
      count_in_events(device, history.seconds());
    }
    summary_.tally.merge_promises(summary_.guests);
    for (const auto& [venue, epochs] : fixed_epochs_) {
      for (const Epoch epoch : epochs) summary_.venues[venue].fixed_epochs.append(epoch);
    }
    for (EventInfo& event : summary_.run.events) {
      std::erase_if(event.devices, [&](DeviceId device) { return !devices_.contains(device); });
    }
    require_all_truth();
    provenance_.finish(summary_);
    // They have served, and a summary must stay small.
    summary_.run.silences.clear();
    summary_.run.stays.clear();
    summary_.run.lag_ns.clear();
    return std::move(summary_);
  }

 private:
  DeviceHistory& history_of(DeviceId device) {
    return devices_
        .try_emplace(device, device, summary_.run, summary_.span, summary_.tally, summary_.guests,
                     !without_ephemerides_.contains(device))
        .first->second;
  }

  // Who was present is known from the truth alone, so records that have lost some would hide its breaches.
  void require_all_truth() {
    const RunInfo& run = summary_.run;
    if (!run.complete) return;
    for (const auto& [device, first_s, end_s, has_ephemerides] : run.stays) {
      const Seconds& seconds = history_of(device).seconds();
      for (Epoch epoch = run.start_epoch + first_s; epoch < run.start_epoch + end_s; ++epoch) {
        if (!seconds.contains(epoch) && !excused(run, epoch))
          throw InputError(fmt::format("the truth of device {} lacks epoch {}", device, epoch));
      }
    }
  }

  // A machine that loses power can lose the end of any file.
  void check_claims_were_stated(const OutputLine& output) {
    const RunInfo& run = summary_.run;
    if (world_ == nullptr || !run.audit || output.status != hal::Status::kFix) return;
    const bool may_be_lost =
        excused(run, output.epoch) || (!run.complete && output.epoch > last_claimed_[output.device]);
    if (claimed_.erase({output.device, output.epoch}) == 0 && !may_be_lost)
      breach_at(summary_.tally, promise::kClaimsStated, output.device, output.epoch,
                "a fix that claims no region");
  }

  // The twin rule holds bounds to a wider envelope, in which claims are not promised.
  bool is_inside_envelope(const TruthLine& truth, const std::vector<DeviceId>& peers) const {
    if (!truth.covers(peers)) return false;
    if (!summary_.run.twin_rule) return true;
    const std::int64_t second = truth.epoch - world_->first_epoch();
    TruthLine present;
    present.covered = world::covered(*world_, truth.device, second);
    present.uncovering_peers = world::uncovering_peers(*world_, truth.device, second);
    return present.covers(peers);
  }

  // A machine that has lost power has another monotonic clock, and only its latest is recorded.
  std::optional<std::int64_t> clock_zero_ns(DeviceId device, Epoch epoch) const {
    const RunInfo& run = summary_.run;
    if (run.virtual_time) return 0;
    if (!run.clock_zero_ns || (!run.down.empty() && epoch < run.down.back().to)) return {};
    const auto lag_ns = run.lag_ns.find(device);
    return *run.clock_zero_ns + (lag_ns == run.lag_ns.end() ? 0 : lag_ns->second);
  }

  // With one peer outside the tunnel, a fix can be honest. A peer on another machine may be that one.
  void check_no_coasting(DeviceId device, const DeviceHistory& history) {
    for (const auto& fix : history.tunnel_fixes()) {
      const bool all_dark = std::ranges::all_of(fix.second, [&](DeviceId sender) {
        const auto peer = devices_.find(sender);
        if (peer == devices_.end()) return false;
        const auto second = peer->second.seconds().find(fix.first);
        return second != peer->second.seconds().end() && !second->second.signal;
      });
      if (all_dark)
        breach_at(summary_.tally, promise::kNoCoasting, device, fix.first, "a fix from grids without signal");
    }
  }

  void count_in_venues(const Seconds& seconds) {
    for (const auto& [epoch, second] : seconds) {
      Rate& good = summary_.venues[second.venue].good;
      Timeline& timeline = summary_.timelines[summary_.run.without_copy_number(second.venue)];
      const auto index = static_cast<std::size_t>(epoch - summary_.run.start_epoch);
      timeline.good.resize(std::max(timeline.good.size(), index + 1));
      for (std::vector<Rate>* series : {&timeline.fixing, &timeline.with_signal, &timeline.in_crowds})
        series->resize(timeline.good.size());
      if (second.fix) fixed_epochs_[second.venue].insert(epoch);
      if (second.running) timeline.fixing[index].add(second.fix);
      if (!second.eligible) continue;
      timeline.good[index].add(second.good);
      good.add(second.good);
      if (!second.signal) continue;
      timeline.with_signal[index].add(second.good);
      if (second.cluster >= kLeastCrowd) timeline.in_crowds[index].add(second.good);
    }
  }

  void count_in_events(DeviceId device, const Seconds& seconds) {
    const RunInfo& run = summary_.run;
    for (std::size_t k = 0; k < run.events.size(); ++k) {
      if (!drew(run.events[k], device)) continue;
      for (const auto& [epoch, second] : seconds) {
        if (second.eligible && lasts_at(run.events[k], static_cast<double>(epoch - run.start_epoch))) {
          summary_.good_of_drawn[k].add(second.good);
        }
      }
    }
  }

  const world::World* world_;
  std::map<std::pair<DeviceId, Epoch>, claims::Record> waiting_claims_;
  std::set<std::pair<DeviceId, Epoch>> claimed_;  // until the fix has come
  std::map<DeviceId, Epoch> last_claimed_;
  std::set<DeviceId> without_ephemerides_;
  Summary summary_;
  Provenance provenance_{summary_.run, summary_.tally};
  std::map<DeviceId, DeviceHistory> devices_;
  std::map<std::string, std::set<Epoch>> fixed_epochs_;
};

Checker::Checker(RunInfo run, const Span& span, const world::World* world)
    : state_(std::make_unique<State>(std::move(run), span, world)) {}
Checker::~Checker() = default;

void Checker::add_truth(TruthLine truth) { state_->add_truth(std::move(truth)); }
void Checker::add_output(OutputLine output) { state_->add_output(std::move(output)); }
void Checker::add_logged(const LoggedGrid& grid, int copy) { state_->provenance().add_logged(grid, copy); }
void Checker::add_provisional(DeviceId device) { state_->provenance().add_provisional(device); }
void Checker::add_audit(const AuditRecord& record) { state_->provenance().add_audit(record); }
void Checker::add_claims(DeviceId device, claims::Record record) {
  state_->add_claims(device, std::move(record));
}
Summary Checker::finish(const SecondsObserver& observe) { return state_->finish(observe); }

}  // namespace canopy::check
