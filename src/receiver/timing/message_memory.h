// What a device knows of the GPS message: what its navigation file gives, and the words that it has decoded
// from earlier seconds of its own signal. A wrong word costs power and moves no peak.
#pragma once

#include <map>

#include "gnss/lnav.h"
#include "timing/word_decoder.h"

namespace canopy::device {

class MessageMemory {
 public:
  // Gives each GPS satellite its bits.
  void predict(const gnss::NavigationData& navigation, Epoch epoch, Sky& sky) const;
  // Takes in a whole window whose time was right. `grid` has its slices.
  void learn(const gnss::NavigationData& navigation, std::span<const BlockSeries> tracks, const Grid& grid);

 private:
  // The PRN, the subframe's id and the word, from 0. All satellites and subframes share the first word.
  using Place = std::array<int, 3>;
  static Place place_of(int prn, std::int64_t subframe, int word);

  std::map<Place, WordDecoder> words_;
};

}  // namespace canopy::device
