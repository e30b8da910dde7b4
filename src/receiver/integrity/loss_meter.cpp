#include "integrity/loss_meter.h"

#include <algorithm>
#include <cmath>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// What remains of each mean after an epoch. The short one shows a loss that has just begun.
constexpr std::array kMemories{0.9, 0.5};
// A longer gap between two messages was an outage, and says nothing of the loss.
constexpr int kLongestGapEpochs = 6;
// A link is lossy if a witness on it goes unheard with more than this chance.
constexpr double kLostChance = 0.003;
// All witnesses have gone once the envelope's loss would explain a total silence with less than this chance.
constexpr double kSilenceChance = 1e-5;
// A link without room for all its neighbours can be this long between giving up its peers and hearing others.
constexpr int kFullLinkEpochs = 10;

}  // namespace

void LossMeter::hear(std::optional<int> gap_epochs) {
  ++messages_;
  if (!gap_epochs || *gap_epochs > kLongestGapEpochs) return;
  for (Mean& mean : means_) {
    // A second message in one epoch was only delayed, and makes up for one that seemed lost.
    mean.lost = std::max(mean.lost + *gap_epochs - 1, 0.0);
    mean.due += *gap_epochs;
  }
}

// The link gives up a peer whose messages are lost, and comes back to it only much later. So on a lossy link
// no length of silence shows that one neighbour has gone, and only the silence of all shows that all have.
bool LossMeter::end_epoch(bool is_full) {
  double loss = 0;
  for (std::size_t i = 0; i < means_.size(); ++i) {
    loss = std::max(loss, means_[i].lost / std::max(means_[i].due, 1.0));
    means_[i] = {kMemories[i] * means_[i].lost, kMemories[i] * means_[i].due};
  }
  silent_epochs_ = messages_ > 0 ? 0 : silent_epochs_ + 1;
  if (messages_ > 0) messages_per_epoch_ = (messages_per_epoch_ + messages_) / 2;
  messages_ = 0;
  const double due_in_silence = silent_epochs_ * messages_per_epoch_ / (1 - kEnvelope.witness_loss);
  const bool have_all_gone = silent_epochs_ >= (is_full ? kFullLinkEpochs : kEnvelope.later_inquiry_s) &&
                             std::pow(kEnvelope.witness_loss, due_in_silence) < kSilenceChance;
  return !have_all_gone && std::pow(loss, kEnvelope.later_inquiry_s) >= kLostChance;
}

}  // namespace canopy::integrity
