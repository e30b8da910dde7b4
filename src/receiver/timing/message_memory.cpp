#include "timing/message_memory.h"

#include "timing/bit_changes.h"

namespace canopy::device {
namespace {

constexpr std::uint32_t kWholeWord = (1U << gnss::kLnavDataBits) - 1;

struct Given {
  std::uint32_t bits = 0;
  std::uint32_t mask = 0;
};

Given given_of(const gnss::LnavData& data, int word) {
  Given given;
  for (int bit = word * gnss::kLnavDataBits; bit < (word + 1) * gnss::kLnavDataBits; ++bit) {
    given.bits = given.bits << 1U | (data.value(bit) ? 1U : 0U);
    given.mask = given.mask << 1U | (data.knows(bit) ? 1U : 0U);
  }
  return given;
}

// The pages of subframes 4 and 5 come back only after 12.5 minutes. The last two bits of words 2 and 10
// follow from the others.
bool is_worth_learning(std::int64_t subframe, int word, const Given& given) {
  return (word == 0 || gnss::subframe_id(subframe) <= 3) && (given.mask | 0b11U) != kWholeWord;
}

}  // namespace

MessageMemory::Place MessageMemory::place_of(int prn, std::int64_t subframe, int word) {
  return word == 0 ? Place{} : Place{prn, gnss::subframe_id(subframe), word};
}

void MessageMemory::predict(const gnss::NavigationData& navigation, Epoch epoch, Sky& sky) const {
  for (Satellite& satellite : sky) {
    if (satellite.id.system != gnss::System::kGps) break;
    satellite.bits = gnss::known_bits(epoch, [&](std::int64_t subframe) {
      gnss::LnavData data =
          gnss::lnav_data(gnss::record_on_air(navigation, satellite.id.prn, subframe), subframe);
      for (int word = 0; word < gnss::kWordsPerSubframe; ++word) {
        const auto found = words_.find(place_of(satellite.id.prn, subframe, word));
        const std::optional<std::uint32_t> learnt =
            found != words_.end() ? found->second.data() : std::nullopt;
        for (int k = 0; k < gnss::kLnavDataBits && learnt; ++k) {
          const int bit = (word + 1) * gnss::kLnavDataBits - 1 - k;
          if (!data.knows(bit)) data.set(bit, (*learnt >> k & 1U) != 0);
        }
      }
      return data;
    });
  }
}

void MessageMemory::learn(const gnss::NavigationData& navigation, std::span<const BlockSeries> tracks,
                          const Grid& grid) {
  const std::int64_t origin = grid.reference.epoch * gnss::kBitsPerSecond;
  std::map<Place, Given> heard;
  for (const BlockSeries& track : gps_tracks(tracks)) {
    const std::optional<double> level = level_in(grid, track.id);
    if (!level || !(*level > 0) || track.blocks.empty() || origin <= 0) continue;
    const std::int64_t last = (origin + track.blocks.back().bit) / gnss::kLnavWordBits;
    for (std::int64_t index = (origin + track.blocks.front().bit) / gnss::kLnavWordBits; index <= last;
         ++index) {
      const std::int64_t subframe = index / gnss::kWordsPerSubframe;
      const auto word = static_cast<int>(index % gnss::kWordsPerSubframe);
      const Given given =
          given_of(gnss::lnav_data(gnss::record_on_air(navigation, track.id.prn, subframe), subframe), word);
      if (!is_worth_learning(subframe, word, given)) continue;
      const Place place = place_of(track.id.prn, subframe, word);
      words_[place].add(track.blocks, static_cast<int>(index * gnss::kLnavWordBits - origin), *level);
      heard[place] = given;
    }
  }
  for (const auto& [place, given] : heard) words_[place].decode(given.bits, given.mask);
}

}  // namespace canopy::device
