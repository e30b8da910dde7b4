// Holds the bits that a navigation file predicts against those that real satellites sent.
//
// The log has a line for each subframe, as a Septentrio receiver gives them: the week, the second of the week
// at the subframe's end, the PRN, two numbers that are not used, and ten words of eight hexadecimal digits.
// The receiver has inverted each word whose predecessor ended in a one.
#include <fmt/format.h>

#include <fstream>
#include <unordered_map>

#include "gnss/lnav.h"
#include "gnss/rinex.h"

namespace canopy::gnss {
namespace {

struct Tally {
  int subframes = 0;
  int wrong_subframes = 0;
  int predicted = 0;
  int wrong = 0;
};

// A bit counts as predicted if it is known, or if it follows from an earlier one with the same unknowns.
void compare(const LnavBits& bits, const std::string& digits, Tally& tally) {
  std::unordered_map<std::uint32_t, bool> signs{{0, false}};
  std::uint64_t word = 0;
  int wrong = 0;
  for (std::size_t bit = 0; bit < bits.size(); ++bit) {
    if (bit % kLnavWordBits == 0)
      word = std::stoul(digits.substr(bit / kLnavWordBits * 8, 8), nullptr, 16) ^ ((word & 1) != 0 ? ~0U : 0);
    const bool sign = ((word >> (kLnavWordBits - 1 - bit % kLnavWordBits) & 1) != 0) != bits[bit].value;
    const auto [known, is_new] = signs.emplace(bits[bit].unknowns, sign);
    tally.predicted += is_new ? 0 : 1;
    wrong += known->second != sign ? 1 : 0;
  }
  ++tally.subframes;
  tally.wrong += wrong;
  tally.wrong_subframes += wrong > 0 ? 1 : 0;
}

void run(const NavigationData& navigation, std::ifstream log) {
  std::array<Tally, kSubframesPerFrame> tallies;
  std::int64_t week = 0;
  double end_s = 0;
  int prn = 0;
  int unused = 0;
  for (std::string digits; log >> week >> end_s >> prn >> unused >> unused >> digits;) {
    const std::int64_t subframe = (week * kSecondsPerWeek + std::llround(end_s)) / kSecondsPerSubframe - 1;
    compare(lnav_data(record_on_air(navigation, prn, subframe), subframe).encoded(), digits,
            tallies.at(subframe_id(subframe) - 1));
  }
  for (int id = 1; const Tally& tally : tallies) {
    fmt::print("subframe {}: {} sent, {} with a wrong bit; {} bits predicted, {} wrong\n", id++,
               tally.subframes, tally.wrong_subframes, tally.predicted, tally.wrong);
  }
}

}  // namespace
}  // namespace canopy::gnss

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: real_bits_bench NAVIGATION_FILE LOG\n");
    return 2;
  }
  canopy::gnss::run(vetted(canopy::gnss::read_navigation(argv[1])), std::ifstream(argv[2]));
}
