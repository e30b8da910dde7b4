#include "integrity/census.h"

#include <algorithm>
#include <utility>

namespace canopy::integrity {
namespace {

// In a small sample of a crowd, one peer who disagrees stands for many.
constexpr double kLeastNeeded = 0.8;
constexpr double kLeastNeededShare = 0.1;
constexpr std::size_t kMostNeighbours = 4096;
// Five witnesses do not lose all their datagrams for so long.
constexpr double kAllLateS = static_cast<double>(kMostLostInARow) / kEnvelope.repeater_devices;

double real(std::size_t count) { return static_cast<double>(count); }

// Adds a neighbour that is heard. Unless it is late it may be a whole witness, whatever its grids show. It
// takes `least_timely` messages to show that its link is quick.
void add_heard(const NeighbourRecord& record, int least_timely, bool is_link_late, Witnesses& witnesses) {
  const NeighbourRecord::Link link = record.link();
  if (is_link_late && link == NeighbourRecord::Link::kLate) {
    ++witnesses.late;
    return;
  }
  const bool is_timely = link == NeighbourRecord::Link::kTimely && record.timely_messages() >= least_timely;
  const double known = is_timely ? record.shown() : 0;
  witnesses.known += known;
  witnesses.maybe_late += record.shown() - known;
  witnesses.deaf += 1 - record.shown();
  witnesses.withholding += is_timely && record.withholds_grid() ? 1 : 0;
  witnesses.undecided += 1 - known;
}

}  // namespace

void Census::list(std::span<const DeviceId> neighbours) {
  for (auto& [id, neighbour] : neighbours_) neighbour.is_listed = false;
  for (const DeviceId id : neighbours.first(std::min(neighbours.size(), kMostNeighbours)))
    neighbours_[id].is_listed = true;
}

void Census::note_link(double kbit_s) {
  if (kbit_s >= kEnvelope.witness_kbit_s) was_wide_at_start_ = epochs_ <= kEnvelope.witness_s;
}

void Census::hear(const link::Received& received) {
  if (neighbours_.size() >= 2 * kMostNeighbours && !neighbours_.contains(received.from)) return;
  NeighbourRecord& record = neighbours_[received.from].record;
  record.hear(received);
}

void Census::measure(DeviceId peer, double cn0_hz, double sigma_hz, bool knows_time) {
  if (const auto found = neighbours_.find(peer); found != neighbours_.end())
    found->second.record.measure(cn0_hz, sigma_hz, knows_time);
}

std::vector<DeviceId> Census::neighbours() const {
  std::vector<DeviceId> ids;
  ids.reserve(neighbours_.size());
  for (const auto& [id, neighbour] : neighbours_) ids.push_back(id);
  return ids;
}

double Census::witness(DeviceId peer) const {
  const auto found = neighbours_.find(peer);
  return found == neighbours_.end() ? 0 : found->second.record.shown();
}

std::vector<DeviceId> Census::heard_peers() const {
  std::vector<DeviceId> ids;
  for (const auto& [id, neighbour] : neighbours_) {
    if (neighbour.record.is_heard()) ids.push_back(id);
  }
  return ids;
}

// On a late link a message comes in time by chance. So the more neighbours seem late, the more timely
// messages it takes to show that one of the others is not.
int Census::least_timely_messages() const {
  std::size_t heard = 0;
  std::size_t late = 0;
  for (const auto& [id, neighbour] : neighbours_) {
    heard += neighbour.record.is_heard() ? 1 : 0;
    late += neighbour.record.seems_late() ? 1 : 0;
  }
  return late == 0 ? 1 : 2 * late < heard ? 2 : kEnvelope.later_inquiry_s;
}

// The neighbours that have sent a late datagram of any kind in the last 4 s, which no witness has.
std::size_t Census::count_proven_late(const link::Sample& sample, bool knows_time) {
  for (const link::Voice& voice : sample.voices) {
    if (const auto found = neighbours_.find(voice.from); found != neighbours_.end())
      found->second.late.hear(voice);
  }
  std::size_t late = 0;
  for (auto& [id, neighbour] : neighbours_) {
    // A step of the oscillator can make any interval.
    if (!knows_time) neighbour.late.forget();
    neighbour.late.advance_to(sample.age_s);
    late += neighbour.late.excludes_now() || (knows_time && neighbour.record.is_proven_late()) ? 1 : 0;
  }
  return late;
}

bool Census::may_have_missed_ten(const link::Sample& sample, bool is_budget_wide) {
  return was_unwatchful_ ||
         passers_by_.add(sample, false, is_budget_wide, {}, late_link_) != PastWitnesses::Verdict::kExcluded;
}

Witnesses Census::count(double link_kbit_s, const link::Sample& sample, bool knows_time) {
  erase_if(neighbours_,
           [](const auto& entry) { return !entry.second.is_listed && !entry.second.record.is_heard(); });
  Witnesses witnesses;
  witnesses.neighbours = neighbours_.size() + (sample.has_stranger ? 1 : 0);
  // The list is up to two seconds old, so it can lack one who has just walked out of reach and back.
  std::shift_right(recent_neighbours_.begin(), recent_neighbours_.end(), 1);
  recent_neighbours_.front() = witnesses.neighbours;
  former_crowds_.note(sample.is_discovered ? neighbours() : std::vector<DeviceId>(), sample.likely_crowd);
  draws_ = Draws(sample, std::ranges::max(recent_neighbours_), former_crowds_.most_wrong());
  witnesses.wrong_peers = draws_.wrong_among(heard_peers());
  // Those beyond the listed arc are as silent as any other neighbour that is no peer.
  const std::size_t unlisted = sample.likely_crowd - std::min(witnesses.neighbours, sample.likely_crowd);
  witnesses.neighbours += unlisted;
  witnesses.undecided += real(unlisted);
  witnesses.listed_fifth = std::max(fifth_of(witnesses.neighbours), former_crowds_.most_wrong());
  witnesses.allowed_fifth = draws_.most_wrong();
  witnesses.is_first_inquiry = epochs_ < kFirstInquiryEpochs;
  witnesses.present = neighbours();
  std::size_t heard = 0;
  late_link_.hear(sample);
  const bool is_link_late = late_link_.is_shown(sample.age_s - kAllLateS, sample.age_s);
  const std::size_t proven_late = count_proven_late(sample, knows_time);
  const int least_timely = least_timely_messages();
  for (auto& [id, neighbour] : neighbours_) {
    if (!knows_time) neighbour.record.doubt_clock();
    if (neighbour.record.is_heard()) {
      ++heard;
      add_heard(neighbour.record, least_timely, is_link_late, witnesses);
    } else if (!is_link_late || !neighbour.late.excludes_now()) {
      // All of a witness's datagrams may be lost, so silence excludes no one.
      ++witnesses.undecided;
    }
    neighbour.record.end_epoch();
  }
  witnesses.has_room = 2 * heard <= sample.places;
  epochs_ = std::min(epochs_ + 1, kFirstInquiryEpochs);

  // Beacons get lost as messages do, so a list that is made from them needs the same room.
  witnesses.is_crowd = real(witnesses.neighbours) >=
                       (sample.is_discovered ? kNeededWitnesses : real(kEnvelope.sound_neighbours));
  // A link with room for more peers hears all who are in reach. A full one hears a sample.
  const double sampled =
      real(std::max(heard, sample.places)) / real(std::max<std::size_t>(witnesses.neighbours, 1));
  witnesses.needed =
      std::min(std::max({kNeededWitnesses * sampled, kLeastNeededShare * real(heard), kLeastNeeded}),
               kNeededWitnesses);
  // The hardware's list has every witness, so the count needs no room for more than it leaves.
  if (!sample.is_discovered && is_link_late && proven_late > 0 &&
      witnesses.neighbours < proven_late + kEnvelope.sound_neighbours)
    witnesses.undecided = 0;
  // A budget that has just fallen may have held for the whole of this epoch's window.
  const double kbit_s = std::max(link_kbit_s, std::exchange(last_kbit_s_, link_kbit_s));
  // Witnesses whose link falls before they have had time to speak remain witnesses on a thinner one.
  witnesses.is_link_wide =
      kbit_s >= (was_wide_at_start_ ? kEnvelope.early_witness_kbit_s : kEnvelope.witness_kbit_s);
  if (!witnesses.is_link_wide && epochs_ == kFirstInquiryEpochs) witnesses.known = witnesses.undecided = 0;
  const bool is_budget_wide = witnesses.is_link_wide;
  // A small group that hears several strangers may have met a crowd of any size.
  if (sample.list_is_late && witnesses.neighbours < kEnvelope.sound_neighbours) {
    witnesses.is_crowd = true;
    witnesses.wrong_peers = WrongPeers::exactly(heard);
    witnesses.undecided += real(kEnvelope.sound_neighbours);
  }
  // The first messages of a late link are its quickest, so there only the whole past can tell.
  const auto seems_late = [](const link::Voice& voice) {
    return voice.least_transit_s > kEnvelope.witness_delay_s;
  };
  had_ten_ = had_ten_ || (witnesses.are_heard() && std::ranges::none_of(sample.voices, seems_late));
  was_unwatchful_ |= sample.is_discovered && is_budget_wide && kbit_s < link::kWatchfulKbitS;
  had_ten_ = had_ten_ || was_unwatchful_;
  PastWitnesses::Verdict past = PastWitnesses::Verdict::kPossible;
  if (!had_ten_) {
    past = past_.add(sample, witnesses.is_crowd, is_budget_wide, neighbours(), late_link_);
    // Neighbours that have been forgotten can no longer exclude themselves.
    had_ten_ = past == PastWitnesses::Verdict::kPossible ||
               (past == PastWitnesses::Verdict::kUndecided && sample.is_discovered && was_crowd_ &&
                !witnesses.is_crowd);
    if (past == PastWitnesses::Verdict::kUndecided) witnesses.undecided += real(kEnvelope.sound_neighbours);
  }
  witnesses.unlisted = sample.is_discovered ? kEnvelope.repeater_devices : 0;
  witnesses.silence = sample.silence;
  if (sample.is_discovered && !was_crowd_) {
    // Six or more who stay may be most of ten witnesses, but are then sound themselves.
    witnesses.may_hide_crowd = may_have_missed_ten(sample, is_budget_wide) ||
                               (!witnesses.is_crowd && past != PastWitnesses::Verdict::kExcluded);
  }
  witnesses.may_have_had_ten = had_ten_;
  witnesses.is_discovered = sample.is_discovered;
  was_crowd_ = was_crowd_ || witnesses.neighbours >= kEnvelope.sound_neighbours;
  return witnesses;
}

}  // namespace canopy::integrity
