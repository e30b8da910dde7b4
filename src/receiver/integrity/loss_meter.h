// Measures the link's loss from the gaps between each neighbour's messages, to tell the census what a silence
// proves.
#pragma once

#include <array>
#include <optional>

namespace canopy::integrity {

class LossMeter {
 public:
  // A message has come, this many epochs after its sender's last one.
  void hear(std::optional<int> gap_epochs);
  // Ends an epoch. True if neighbours that are not heard may only have lost their last messages. The link
  // `is_full` if it has no room for all of them.
  bool end_epoch(bool is_full);

 private:
  struct Mean {
    double lost = 0;
    double due = 0;
  };

  std::array<Mean, 2> means_{};    // over a long and a short time
  double messages_per_epoch_ = 0;  // lately, while any came
  int messages_ = 0;               // in this epoch
  int silent_epochs_ = 0;          // since the last message from anyone
};

}  // namespace canopy::integrity
