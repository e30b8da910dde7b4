#include "integrity/census.h"

#include <algorithm>
#include <utility>

namespace canopy::integrity {
namespace {

// Between the three witnesses that allow a wider bound and the ten that demand it, with room for the noise of
// the count and for lost messages.
constexpr double kNeededWitnesses = 5.5;
// In a small sample of a crowd, one peer who disagrees stands for many.
constexpr double kLeastNeeded = 0.8;
constexpr double kLeastNeededShare = 0.1;
constexpr double kMemoryGrids = 8;
// The inquiry starts with the first epoch, and its answer goes out at the end of the next.
constexpr int kFirstInquiryEpochs = kEnvelope.first_inquiry_s - 3;
// Greetings on a link that carries no messages come more often than this, and must not keep the inquiry open.
constexpr int kSilenceEpochs = 10;
// A silent witness has gone once the link's loss would explain its silence with less than this chance. The
// envelope's 60% then takes the longest patience.
constexpr double kLostChance = 0.003;
constexpr int kMostPatienceEpochs = 12;
constexpr double kLossMemory = 0.9;
constexpr std::size_t kMostNeighbours = 4096;

double real(std::size_t count) { return static_cast<double>(count); }

}  // namespace

// Noise must not make witnesses of the deaf, so one deviation is taken off.
double Census::Neighbour::witness() const {
  if (withholds_grid) return 1;
  static const double witness_hz = std::pow(10, kEnvelope.witness_cn0_dbhz / 10);
  return grids > 0 ? std::clamp((cn0_hz - std::sqrt(variance_hz2 / grids)) / witness_hz, 0.0, 1.0) : 0;
}

void Census::list(std::span<const DeviceId> neighbours) {
  for (auto& [id, neighbour] : neighbours_) neighbour.is_listed = false;
  for (const DeviceId id : neighbours.first(std::min(neighbours.size(), kMostNeighbours)))
    neighbours_[id].is_listed = true;
}

void Census::note_link(double kbit_s) {
  if (kbit_s >= kEnvelope.witness_kbit_s) was_wide_at_start_ = epochs_ <= kEnvelope.witness_s;
}

void Census::hear(DeviceId peer, bool withholds_grid) {
  if (neighbours_.size() >= 2 * kMostNeighbours && !neighbours_.contains(peer)) return;
  Neighbour& neighbour = neighbours_[peer];
  // A longer gap was an outage, and says nothing of the loss.
  if (const int gap = neighbour.silent_epochs.value_or(0); gap > 0 && gap <= kMostPatienceEpochs / 2) {
    messages_lost_ += gap - 1;
    messages_due_ += gap;
  }
  neighbour.silent_epochs = 0;
  neighbour.withholds_grid = withholds_grid;
}

void Census::measure(DeviceId peer, double cn0_hz, double sigma_hz) {
  const auto found = neighbours_.find(peer);
  if (found == neighbours_.end()) return;
  Neighbour& neighbour = found->second;
  // A change that noise cannot explain starts the mean again.
  const bool changed = std::abs(cn0_hz - neighbour.cn0_hz) > 4 * sigma_hz;
  // One who has just lost the signal may find it again elsewhere.
  if (changed && cn0_hz < neighbour.cn0_hz)
    neighbour.heard_epochs =
        std::min(neighbour.heard_epochs, kFirstInquiryEpochs - kEnvelope.later_inquiry_s);
  neighbour.grids = changed ? 1 : std::min(neighbour.grids + 1, kMemoryGrids);
  neighbour.cn0_hz += (cn0_hz - neighbour.cn0_hz) / neighbour.grids;
  neighbour.variance_hz2 = square(sigma_hz);
}

void Census::lacks_clock(DeviceId peer) {
  if (const auto found = neighbours_.find(peer); found != neighbours_.end()) found->second.lacks_clock = true;
}

std::vector<DeviceId> Census::neighbours() const {
  std::vector<DeviceId> ids;
  ids.reserve(neighbours_.size());
  for (const auto& [id, neighbour] : neighbours_) ids.push_back(id);
  return ids;
}

double Census::witness(DeviceId peer) const {
  const auto found = neighbours_.find(peer);
  return found == neighbours_.end() ? 0 : found->second.witness();
}

// Only the order on the ring is by lot. A partition, a slow link or the wrong neighbours themselves can
// decide who is heard. So the silent among the drawn count as drawn, and all who are heard beyond them may be
// wrong.
WrongPeers Census::count_wrong(std::size_t neighbours, std::span<const DeviceId> drawn) const {
  std::size_t heard = 0;
  std::size_t beyond = 0;
  for (const auto& [id, neighbour] : neighbours_) {
    heard += neighbour.is_heard() ? 1 : 0;
    beyond += neighbour.is_heard() && !std::ranges::binary_search(drawn, id) ? 1 : 0;
  }
  const std::size_t fifth = fifth_of(neighbours);
  return most_wrong_peers(neighbours, drawn.size()).plus(beyond, std::min(heard, fifth));
}

// The witnesses that are not heard, and may only have lost their last messages. If nobody at all is heard,
// loss does not explain it.
double Census::count_unlucky() {
  const double loss = messages_lost_ / std::max(messages_due_, 1.0);
  messages_lost_ *= kLossMemory;
  messages_due_ *= kLossMemory;
  double unlucky = 0;
  bool is_any_heard = false;
  for (const auto& [id, neighbour] : neighbours_) {
    const int silent = neighbour.silent_epochs.value_or(kMostPatienceEpochs);
    is_any_heard = is_any_heard || neighbour.is_heard();
    if (!neighbour.is_heard() && silent < kMostPatienceEpochs && std::pow(loss, silent) > kLostChance)
      unlucky += neighbour.witness();
  }
  return is_any_heard ? unlucky : 0;
}

Witnesses Census::count(double link_kbit_s, const link::Sample& sample) {
  std::erase_if(neighbours_,
                [](const auto& entry) { return !entry.second.is_listed && !entry.second.is_heard(); });
  Witnesses witnesses;
  witnesses.neighbours = neighbours_.size() + (sample.has_stranger ? 1 : 0);
  // The list is up to two seconds old, so it can lack one who has just walked out of reach and back.
  std::shift_right(recent_neighbours_.begin(), recent_neighbours_.end(), 1);
  recent_neighbours_.front() = witnesses.neighbours;
  witnesses.wrong_peers = count_wrong(std::ranges::max(recent_neighbours_), sample.drawn);
  witnesses.undecided = count_unlucky();
  std::size_t heard = 0;
  std::size_t voices = 0;  // that are new
  std::size_t unheard = 0;
  std::size_t newly_listed = 0;
  for (auto& [id, neighbour] : neighbours_) {
    if (neighbour.is_heard()) {
      ++heard;
      voices += neighbour.was_heard ? 0 : 1;
      const double witness = neighbour.witness();
      witnesses.known += witness;
      witnesses.deaf += 1 - witness;
      witnesses.withholding += neighbour.withholds_grid ? 1 : 0;
      if (neighbour.heard_epochs++ < kFirstInquiryEpochs)
        witnesses.undecided += 1 - witness;
      else if (neighbour.lacks_clock)
        witnesses.untestable += 1 - witness;
    } else {
      ++unheard;
      newly_listed += neighbour.known_epochs < kEnvelope.later_inquiry_s ? 1 : 0;
    }
    neighbour.was_heard = neighbour.is_heard();
    neighbour.lacks_clock = false;
    if (neighbour.silent_epochs) ++*neighbour.silent_epochs;
    ++neighbour.known_epochs;
  }
  // The first few voices after a silence may be followed by everybody's. Greetings come a round trip sooner.
  const bool is_first_greeting = is_greeted_ && heard == 0 && ungreeted_epochs_ == kSilenceEpochs;
  ungreeted_epochs_ = std::exchange(is_greeted_, false) ? 0 : std::min(ungreeted_epochs_ + 1, kSilenceEpochs);
  // A link whose budget has grown takes some seconds to fill its new places.
  const bool has_widened = 2 * sample.places > 3 * std::exchange(places_, sample.places);
  reopened_epochs_ = 2 * voices > heard || is_first_greeting || has_widened
                         ? kEnvelope.later_inquiry_s
                         : std::max(reopened_epochs_ - 1, 0);
  witnesses.is_first_inquiry = epochs_ < kFirstInquiryEpochs;
  const bool inquiring = witnesses.is_first_inquiry || reopened_epochs_ > 0;
  epochs_ = std::min(epochs_ + 1, kFirstInquiryEpochs);
  witnesses.undecided += real(inquiring ? unheard : newly_listed);

  witnesses.is_crowd = witnesses.neighbours >= kEnvelope.sound_neighbours;
  // A link with room for more peers hears all who are in reach. A full one hears a sample.
  const double sampled =
      real(std::max(heard, sample.places)) / real(std::max<std::size_t>(witnesses.neighbours, 1));
  witnesses.needed =
      std::min(std::max({kNeededWitnesses * sampled, kLeastNeededShare * real(heard), kLeastNeeded}),
               kNeededWitnesses);
  // A sample can miss all ten witnesses, so the link asks the other neighbours. `needed` is for the sample,
  // and they are counted on its scale.
  const double scale = witnesses.needed / kNeededWitnesses;
  witnesses.unheard = scale * sample.unheard_with_signal;
  witnesses.undecided += scale * sample.unasked;
  // A budget that has just fallen may have held for the whole of this epoch's window.
  const double kbit_s = std::max(link_kbit_s, std::exchange(last_kbit_s_, link_kbit_s));
  // Witnesses whose link falls before they have had time to speak remain witnesses on a thinner one.
  witnesses.is_link_wide =
      kbit_s >= (was_wide_at_start_ ? kEnvelope.early_witness_kbit_s : kEnvelope.witness_kbit_s);
  if (!witnesses.is_link_wide && epochs_ == kFirstInquiryEpochs)
    witnesses.known = witnesses.unheard = witnesses.undecided = witnesses.untestable = 0;
  // A small group that hears several strangers may have met a crowd of any size.
  if (sample.list_is_late && !witnesses.is_crowd) {
    witnesses.is_crowd = true;
    witnesses.wrong_peers = WrongPeers::exactly(heard);
    witnesses.undecided += real(kEnvelope.sound_neighbours);
  }
  return witnesses;
}

}  // namespace canopy::integrity
