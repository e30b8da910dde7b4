#include "pool/solo_check.h"

#include <fmt/core.h>

#include "pool/discarder.h"
#include "pool/player.h"
#include "simulation/workers.h"
#include "snapshot/twins.h"

namespace canopy::pool {
namespace {

// More would hardly improve a height, since a standing antenna's echoes last.
constexpr std::size_t kEnoughFixes = 20;

}  // namespace

void check_formats(const Trial& trial, const Options& options) {
  constexpr int kSnapshotMs = 60;
  simulation::Workers(options.threads).for_each(trial.receivers.size(), [&](std::size_t k) {
    const Receiver& receiver = trial.receivers[k];
    const standalone::Settings& settings = receiver.settings;
    recording::Reader reader(settings.samples, [](const std::string&) {});
    const double limit_ppm = std::abs(settings.frequency_ppm) + settings.frequency_limit_ppm +
                             settings.tuner_limit_hz / gnss::kCarrierHz * 1e6;
    const auto next_has_twins = [&] {
      snapshot::Snapshot next(reader, kSnapshotMs);
      if (next.ms() < kSnapshotMs || next.is_silent()) return false;
      snapshot::Searcher searcher;
      searcher.open(next);
      return snapshot::have_twins(searcher.acquire({gnss::System::kGps}, limit_ppm), searcher);
    };
    // Samples that are lost inside one snapshot can give it two peaks as well.
    if (const bool first = next_has_twins(); first && next_has_twins()) {
      refuse_format(receiver, snapshot::kTwinsHint);
    }
  });
}

bool report_move(const Receiver& receiver, gnss::GpsTime true_start, run::Progress& progress) {
  const double moved_s = true_start - receiver.start();
  if (std::abs(moved_s) <= receiver.settings.time_limit_s) return false;
  progress.say(fmt::format(
      "receiver {}'s signal is {:.2f} s {} than its start time says: that is wrong, or samples were lost",
      receiver.id, std::abs(moved_s), moved_s > 0 ? "later" : "earlier"));
  return true;
}

SignalHeights check_alone(Trial& trial, Options options) {
  options.solo = true;
  Trial unsurveyed = trial;
  run::Progress progress(0, true);
  std::vector<std::unique_ptr<Player>> players;
  for (Receiver& receiver : unsurveyed.receivers) {
    receiver.up_m.reset();
    players.push_back(std::make_unique<Player>(unsurveyed, receiver, options, std::make_unique<Discarder>(),
                                               [](const std::string&) {}));
  }
  std::vector<std::optional<gnss::GpsTime>> starts(players.size());
  simulation::Workers(options.threads).for_each(players.size(), [&](std::size_t k) {
    Player& player = *players[k];
    for (double played_s = 1;
         !player.finished() && player.heights().size() < kEnoughFixes && !run::stop_requested(); ++played_s) {
      // Samples that are lost after the first fix move what follows them, and not the start.
      const bool had_fix = !player.heights().empty();
      player.advance(player.start() + played_s);
      if (!had_fix && player.has_named_an_epoch()) starts[k] = player.start();
    }
  });
  SignalHeights heights;
  for (std::size_t k = 0; k < players.size() && !run::stop_requested(); ++k) {
    Receiver& receiver = trial.receivers[k];
    const std::optional<gnss::GpsTime> start = starts[k];
    receiver.is_start_checked = start.has_value();
    if (!start) {
      progress.say(
          fmt::format("receiver {} cannot find the time alone, so it relies on its start time", receiver.id));
    } else if (report_move(receiver, *start, progress)) {
      receiver.set_start(*start);
    }
    if (const auto height = average_height(players[k]->heights())) heights[receiver.id] = *height;
  }
  return heights;
}

}  // namespace canopy::pool
