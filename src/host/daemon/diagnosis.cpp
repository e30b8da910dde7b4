#include "daemon/diagnosis.h"

#include <algorithm>

namespace canopy::daemon {
namespace {

using enum Problem;

constexpr auto kTexts = std::to_array<ProblemText>({
    {kNoSamples, "no_samples", "the radio delivers nothing: look at it, its antenna and its pipe"},
    {kLogFailing, "log_failing", "the log cannot be written, so no grid is published"},
    {kOverloaded, "overloaded",
     "the device is short of CPU, so it searches less, states wider bounds and may miss deadlines"},
    {kSamplesLost, "samples_lost", "samples are being lost: the radio or its pipe overflows"},
    {kMembersOld, "members_old",
     "the member list or the key file is old or damaged: the daemon's messages say which. Install the "
     "latest"},
    {kNotCertified, "not_certified",
     "this device's identity is revoked, or is not in the network's member list, or it is a guest's and "
     "--guest is missing"},
    {kWrongKey, "wrong_key", "no datagram is authentic: the neighbours may have another key"},
    {kOtherVersion, "other_version",
     "a neighbour runs a release with another version of the wire format, so the two cannot pool: upgrade "
     "the older"},
    {kSendsFailing, "sends_failing",
     "datagrams cannot be sent: the network interface is down or gone, it has lost the address of --udp, or "
     "a neighbour has no address"},
    {kClientIsolation, "client_isolation",
     "ranging shows devices nearby, and the link hears none: the access point may isolate its clients or "
     "filter multicast"},
    {kPeersSilent, "peers_silent",
     "no neighbour has answered: they are off or out of reach, or their lists of peers lack this device's "
     "id"},
    {kPeerUnlisted, "peer_unlisted", "a member keeps asking for a link, and the list of peers lacks its id"},
    {kNoNeighbours, "no_neighbours", "no receiver is in reach or listed, so there is no signal to pool"},
    {kLinkSlow, "link_slow",
     "most of the peers' grids come too late for the fix: the link's delay is too long"},
    {kLinkThin, "link_thin",
     "the link has room for too few peers: its budget is small, or its channel is crowded and has no "
     "multicast"},
    {kHostsBusy, "hosts_busy",
     "the receivers have no room for this guest: their links are full, or without multicast guests take "
     "turns"},
    {kSensorLinesDropped, "sensor_lines_dropped",
     "lines of --sensors are malformed or do not name this run: the daemon's messages say why"},
    {kNoRanging, "no_ranging", "no ranging results arrive, so no peer's signal can be pooled"},
    {kRangingUndated, "ranging_undated",
     "ranging results are not used: each must echo its request's token or state its own time, and be recent"},
    {kRangingDisagrees, "ranging_disagrees", "this device's ranges fit no place among its peers"},
    {kAnchorsInconsistent, "anchors_inconsistent",
     "the ranges to anchors fit no place and are ignored: more are misplaced than their list allows for"},
    {kNotSigning, "not_signing",
     "this surveyed receiver writes no usable statements: the daemon's messages say why. Check --surveyed"},
    {kEphemerisExpiring, "ephemeris_expiring",
     "the ephemerides are missing, or near their end: the device needs a new navigation file or bulletin"},
    {kTimeWrong, "time_wrong",
     "the wall clock or the given time is wrong: it is further from the signal's than its limit. Or live "
     "samples are later than --sample-delay-s"},
    {kDeadlineEarly, "deadline_early",
     "outputs must leave early, which loses peers' signal: state no more --sample-delay-s than the radio "
     "needs"},
    {kNothingFound, "nothing_found",
     "no satellite has been found: the signal is too weak, or the wall clock, the rough position or the "
     "sample format is wrong"},
});

// Long enough for someone to fetch a new file; records are broadcast at least two hours before they end.
constexpr double kEphemerisWarningS = 1800;
// A device that knows the time knows it at least this well.
constexpr double kTimeReadingErrorS = 0.05;
// An output usually has this much to spare.
constexpr double kHarmlessLeadS = 0.07;
// While the peers' grids still come in time, a lead only shortens the window. This one costs under 1 dB.
constexpr double kHarmlessLeadOnQuickLinkS = 0.15;
// A pause in the middle of a step looks like one epoch of that.
constexpr std::uint64_t kOverloadedEpochs = 2;
// A crowd at 15 to 20 dB-Hz needs about so many peers for a narrow bound.
constexpr int kEnoughPlaces = 24;
// A strong signal is found well within this time.
constexpr double kLongSearchS = 30;

}  // namespace

std::span<const ProblemText> problem_texts() { return kTexts; }

void Diagnosis::record(const Status& status, double age_s) {
  history_.emplace_back(age_s, status);
  while (history_.size() > 1 && age_s - history_[1].first >= kWindowS) history_.pop_front();
}

std::vector<Problem> Diagnosis::problems(const Status& now) const {
  // That something has not happened counts only once it has had a whole window to happen.
  const bool full = !history_.empty() && history_.back().first - history_.front().first >= kWindowS;
  const Status before = full ? history_.front().second : Status{};
  const link::LinkCounters& link = now.health.link;
  const bool heard = link.accepted > before.health.link.accepted;
  const bool refused =
      link.unauthentic + link.uncertified > before.health.link.unauthentic + before.health.link.uncertified;
  const bool hears_other_version = link.other_version > before.health.link.other_version;
  const bool has_had_neighbours = !now.solo && before.health.neighbours > 0 && now.health.neighbours > 0;
  const std::uint64_t unsent = now.send_errors - before.send_errors;
  const std::uint64_t sent = link.sent - before.health.link.sent;
  const bool cannot_send = full && unsent > (heard ? sent / 2 : 0);
  const std::uint64_t rangings = now.inputs.rangings - before.inputs.rangings;
  const bool has_passes = link.passes > before.health.link.passes;
  const bool waits_for_turn = full && has_passes && !heard;
  const bool is_poor = full && !now.solo && !why_no_good_fix(now).empty();
  const bool is_silent = !heard && !has_passes && !refused && !hears_other_version && !cannot_send;
  const auto of_peers = [](const Status& status) {
    return status.inputs.rangings - status.health.anchor_rangings;
  };
  const bool ranges_peers = of_peers(now) > of_peers(before);
  const bool has_ranged = !now.solo && of_peers(before) > 0 && ranges_peers;

  std::vector<Problem> found;
  const auto add_if = [&](bool present, Problem problem) {
    if (present) found.push_back(problem);
  };
  add_if(is_front_end_silent(now), kNoSamples);
  add_if(now.log_failing, kLogFailing);
  add_if(now.health.epochs_behind >= before.health.epochs_behind + kOverloadedEpochs, kOverloaded);
  add_if(now.inputs.lost_sample_ms > before.inputs.lost_sample_ms, kSamplesLost);
  add_if(now.members_old, kMembersOld);
  add_if(!link.certified && !now.members_old, kNotCertified);
  // The first datagram of a peer with another version cannot be told from a forgery.
  add_if(link.certified && !heard && refused && !hears_other_version, kWrongKey);
  add_if(hears_other_version, kOtherVersion);
  add_if(cannot_send, kSendsFailing);
  add_if(link.certified && has_ranged && is_silent, kClientIsolation);
  add_if(has_had_neighbours && is_silent, kPeersSilent);
  add_if(link.unlisted > before.health.link.unlisted, kPeerUnlisted);
  const bool is_alone = now.health.neighbours == 0 && (now.guest || before.health.neighbours == 0);
  add_if(is_poor && found.empty() && is_alone, kNoNeighbours);
  const bool are_most_late =
      2 * (now.health.grids_late - before.health.grids_late) > link.accepted - before.health.link.accepted;
  // A guest that has no sure time refuses every message as stale.
  const bool lacks_time = now.guest && !now.health.assisted_time_error_s;
  add_if(
      (is_poor && are_most_late) || (waits_for_turn && link.stale > before.health.link.stale && lacks_time),
      kLinkSlow);
  add_if(is_poor && heard && now.health.places > 0 &&
             now.health.places < std::min(now.health.neighbours, kEnoughPlaces),
         kLinkThin);
  const bool is_turned_away =
      full && lacks_time && sent > 0 && !has_passes && (heard || link.stale > before.health.link.stale);
  add_if(!is_alone && ((waits_for_turn && !lacks_time) || is_turned_away), kHostsBusy);
  add_if(now.inputs.dropped_sensor_lines > before.inputs.dropped_sensor_lines, kSensorLinesDropped);
  add_if(has_had_neighbours && !ranges_peers && !waits_for_turn, kNoRanging);
  add_if(full && 2 * (now.health.undated_rangings - before.health.undated_rangings) > rangings,
         kRangingUndated);
  add_if(now.health.ranging == relative_nav::RangingState::kDisagrees, kRangingDisagrees);
  add_if(now.health.anchors == device::AnchorState::kInconsistent, kAnchorsInconsistent);
  add_if(full && now.statements && now.statements == before.statements, kNotSigning);
  add_if(now.inputs.ephemeris_left_s.value_or(kEphemerisWarningS) < kEphemerisWarningS, kEphemerisExpiring);
  add_if(std::abs(time_error_s(now).value_or(0)) >
             now.inputs.time_limit_s + kTimeReadingErrorS + (now.guest ? now.health.deadline_lead_s : 0),
         kTimeWrong);
  // Most radios have such a delay, and it is no problem while the fixes are good.
  const bool are_some_late =
      10 * (now.health.grids_late - before.health.grids_late) > link.accepted - before.health.link.accepted;
  add_if(is_poor && !now.guest && now.health.neighbours > 0 &&
             now.health.deadline_lead_s > (are_some_late ? kHarmlessLeadS : kHarmlessLeadOnQuickLinkS),
         kDeadlineEarly);
  add_if(!history_.empty() && history_.back().first > kLongSearchS && !now.has_locked && !time_error_s(now) &&
             why_no_fix(now) == hal::Reason::kSearching,
         kNothingFound);
  return found;
}

}  // namespace canopy::daemon
