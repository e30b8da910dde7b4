#include "pool/pool.h"

#include <fmt/core.h>

#include <algorithm>

#include "pool/discarder.h"
#include "pool/player.h"
#include "pool/solo_check.h"
#include "pool/survey_check.h"
#include "records/formats.h"
#include "simulation/workers.h"

namespace canopy::pool {
namespace {

// Datagrams change hands between rounds, so this is the link's longest delay.
constexpr double kRoundS = 0.1;
// Live devices that have found each other most likely shared a local network.
constexpr double kReplayRoundS = 0.025;

using Players = std::map<DeviceId, std::unique_ptr<Player>>;

gnss::GpsTime first_start(const Trial& trial) {
  return std::ranges::min(trial.receivers, {}, &Receiver::start).start();
}

double stated_duration_s(const Trial& trial) {
  const gnss::GpsTime first = first_start(trial);
  double duration_s = 0;
  for (const Receiver& receiver : trial.receivers) {
    const recording::Description& samples = receiver.settings.samples;
    const std::uint64_t file_bytes = std::filesystem::file_size(samples.data);
    const std::uint64_t bytes =
        std::min(file_bytes - std::min(file_bytes, samples.first_byte), samples.most_bytes);
    const double length_s =
        static_cast<double>(bytes) * 8 / samples.format.type.bits_per_sample() / samples.format.rate_hz;
    duration_s = std::max(duration_s, receiver.start() - first + length_s);
  }
  return duration_s;
}

records::RunInfo run_info(const Trial& trial, const Options& options) {
  records::RunInfo info;
  info.name = trial.name;
  info.signal = "recordings";
  info.virtual_time = true;
  info.solo = options.solo;
  info.scored = trial.receivers.front().has_truth();
  info.start_epoch = first_start(trial).seconds;
  info.duration_s = stated_duration_s(trial);
  info.kbit_s = 0;
  for (const Receiver& receiver : trial.receivers)
    info.kbit_s = std::max(info.kbit_s, receiver.settings.link_kbit_s);
  info.complete = false;
  return info;
}

void write_run(const run::Folder& folder, const records::RunInfo& info, const Trial& trial,
               const Options& options) {
  nlohmann::json json = records::run_to_json(info);
  json["commit"] = options.commit;
  json["search_effort"] = options.search_effort;
  for (const Receiver& receiver : trial.receivers) {
    json["scenario"]["recordings"][std::to_string(receiver.id)] =
        std::filesystem::absolute(receiver.settings.samples.data).string();
  }
  folder.write_run(json);
}

class Timeline {
 public:
  Timeline(Players& players, const Trial& trial, int threads)
      : players_(players),
        round_s_(trial.is_replay() ? kReplayRoundS : kRoundS),
        now_(first_start(trial)),
        workers_(threads) {}

  gnss::GpsTime now() const { return now_; }
  std::size_t playing() const { return playing_.size(); }
  std::size_t most_playing() const { return most_playing_; }
  bool finished() const {
    return std::ranges::all_of(players_, [](const auto& entry) { return entry.second->finished(); });
  }

  void run_round() {
    now_ = now_ + round_s_;
    list_neighbours();
    workers_.for_each(playing_.size(), [&](std::size_t k) { playing_[k]->advance(now_); });
    for (Player* sender : playing_) {
      for (const Datagram& datagram : sender->take_sent()) {
        for (Player* player : playing_) {
          if (player != sender && player->hears(datagram)) player->deliver(datagram.bytes);
        }
      }
    }
  }

 private:
  void list_neighbours() {
    std::vector<Player*> playing;
    for (const auto& [id, player] : players_) {
      if (player->is_playing(now_)) playing.push_back(player.get());
    }
    if (playing == playing_) return;
    playing_ = std::move(playing);
    most_playing_ = std::max(most_playing_, playing_.size());
    for (Player* player : playing_) {
      std::vector<DeviceId> others;
      for (const Player* other : playing_) {
        if (other != player) others.push_back(other->id());
      }
      player->set_neighbours(std::move(others));
    }
  }

  Players& players_;
  double round_s_;
  gnss::GpsTime now_;
  std::vector<Player*> playing_;
  std::size_t most_playing_ = 0;
  simulation::Workers workers_;
};

// What keeps a receiver from pooling is seldom plain from the figures.
void explain(const Receiver& receiver, const Player& player, run::Progress& progress) {
  if (!player.has_named_an_epoch()) {
    progress.say(
        fmt::format("receiver {} never found the signal and the time: check its `time`, `position`, format "
                    "and `frequency_limit_ppm`, and try `canopy acquire` on it",
                    receiver.id));
    return;
  }
  if (const std::optional<hal::Reason> reason = player.why_no_fix()) {
    progress.say(fmt::format("receiver {} had no fix, mostly for `{}`: {}", receiver.id,
                             hal::reason_code(*reason), hal::reason_sentence(*reason)));
  }
  report_move(receiver, player.start(), progress);
}

// Returns a fault if the track scores nothing.
std::optional<std::string> check_track(const Receiver& receiver, EpochSpan epochs, run::Progress& progress) {
  const auto& track = receiver.true_track;
  const Epoch seconds = epochs.end - epochs.first;
  const auto known = std::distance(track.lower_bound(epochs.first), track.lower_bound(epochs.end));
  if (track.empty() || known == seconds) return std::nullopt;
  if (known > 0) {
    progress.say(fmt::format("receiver {}'s true track lacks {} of its {} seconds, which are not scored",
                             receiver.id, seconds - known, seconds));
    return std::nullopt;
  }
  return fmt::format(
      "receiver {}'s true track scores nothing: its epochs are {} to {}, and the recording's are {} to {}. "
      "Give "
      "them in GPS seconds",
      receiver.id, track.begin()->first, track.rbegin()->first, epochs.first, epochs.end - 1);
}

Logs logs_of(const Players& players) {
  Logs logs;
  for (const auto& [id, player] : players) logs[id] = player->logged_grids();
  return logs;
}

void play_to_the_end(Timeline& timeline, run::Progress& progress) {
  for (const gnss::GpsTime start = timeline.now(); !timeline.finished() && !run::stop_requested();) {
    timeline.run_round();
    progress.show(timeline.now() - start, timeline.playing());
  }
}

// Pools the trial and keeps no fix, since no bound may rest on the survey yet. A weak receiver finds its own
// signal only with its peers' help.
SignalPlaces find_places(const Trial& trial, const Options& options) {
  run::Progress progress(stated_duration_s(trial), true);
  if (!options.quiet) progress.say("pooling once, to check the trial's file against the signals");
  Players players;
  for (const Receiver& receiver : trial.receivers) {
    players[receiver.id] = std::make_unique<Player>(trial, receiver, options, std::make_unique<Discarder>(),
                                                    [](const std::string&) {});
  }
  Timeline timeline(players, trial, options.threads);
  play_to_the_end(timeline, progress);
  std::map<DeviceId, Epoch> ends;
  for (const auto& [id, player] : players) ends[id] = player->epochs().end;
  return signal_places(trial, logs_of(players), ends);
}

bool needs_check(const Trial& trial) {
  return !trial.distances.empty() || !std::ranges::all_of(trial.receivers, &Receiver::is_start_checked);
}

struct Pass {
  bool complete = false;
  bool has_fix = false;
  Logs logs;
  std::vector<std::string> faults{};
};

// Plays every recording once, and writes the folder anew.
Pass play(const Trial& trial, const Options& options, run::Folder& folder) {
  records::RunInfo info = run_info(trial, options);
  run::Progress progress(info.duration_s, options.quiet);
  Players players;
  for (const Receiver& receiver : trial.receivers) {
    players[receiver.id] = std::make_unique<Player>(
        trial, receiver, options, simulation::keep_in_folder(folder, receiver.id, progress),
        [&progress](const std::string& text) { progress.say(text); });
  }
  folder.clear();
  write_run(folder, info, trial, options);

  Timeline timeline(players, trial, options.threads);
  play_to_the_end(timeline, progress);
  info.complete = timeline.finished();
  if (info.complete && players.size() > 1 && timeline.most_playing() < 2) {
    progress.say("no two recordings overlap in time, so nothing was pooled: check their start times");
  }

  Pass pass{.complete = info.complete, .logs = logs_of(players)};
  EpochSpan all = players.begin()->second->epochs();
  for (const Receiver& receiver : trial.receivers) {
    Player& player = *players.at(receiver.id);
    if (info.complete) explain(receiver, player, progress);
    if (const auto fault = info.complete ? check_track(receiver, player.epochs(), progress) : std::nullopt)
      pass.faults.push_back(*fault);
    pass.has_fix = pass.has_fix || !player.why_no_fix();
    player.close(static_cast<int>(players.size()));
    all = {std::min(all.first, player.epochs().first), std::max(all.end, player.epochs().end)};
  }
  info.start_epoch = all.first;
  info.duration_s = static_cast<double>(all.end - all.first);
  write_run(folder, info, trial, options);
  return pass;
}

}  // namespace

Outcome pool_recordings(Trial trial, const Options& options, run::Folder& folder) {
  check_formats(trial, options);
  Outcome outcome;
  outcome.faults = remove_movers(trial);
  // Live devices had no survey to check, and only their own clocks for the time.
  const bool checks_first = !options.solo && trial.receivers.size() > 1 && !trial.is_replay();
  const SignalHeights heights = checks_first ? check_alone(trial, options) : SignalHeights{};
  std::ranges::move(remove_wrong_heights(trial, heights), std::back_inserter(outcome.faults));
  const auto has_slips = [&](SignalPlaces places) {
    for (const auto& [id, height] : heights) {
      if (places.contains(id)) places.at(id).height = height;
    }
    const std::vector<std::string> slips = remove_slips(trial, places);
    outcome.faults.insert(outcome.faults.end(), slips.begin(), slips.end());
    return !slips.empty();
  };
  // A slip may have kept others from their signals, so the places are found again without it.
  while (checks_first && needs_check(trial) && !run::stop_requested()) {
    const SignalPlaces places = find_places(trial, options);
    if (run::stop_requested() || has_slips(places)) continue;
    note_checks(trial, places);
    break;
  }
  Pass pass = play(trial, options, folder);
  // Alone, the survey moves no fix, but may still score them.
  while (!checks_first && !trial.is_replay() && pass.complete && has_slips(signal_places(trial, pass.logs)))
    pass = play(trial, options, folder);
  outcome.complete = pass.complete;
  if (!pass.complete) return outcome;
  for (const Receiver& receiver : trial.receivers) {
    if (trial.site.unchecked_m.contains(receiver.id) ||
        (checks_first && receiver.up_m && !heights.contains(receiver.id)))
      outcome.unchecked.push_back(receiver.id);
  }
  outcome.faults.insert(outcome.faults.end(), pass.faults.begin(), pass.faults.end());
  if (!pass.has_fix)
    outcome.faults.emplace_back("no receiver had a fix. The messages above say why for each");
  return outcome;
}

}  // namespace canopy::pool
