#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

using Code = std::array<std::int8_t, kCodeChips>;

// IS-GPS-200, table 3-Ia.
constexpr std::array<int, kMaxPrn> kG2DelayChips = {5,   6,   7,   8,   17,  18,  139, 140, 141, 251, 252,
                                                    254, 255, 256, 257, 258, 469, 470, 471, 472, 473, 474,
                                                    509, 512, 513, 514, 515, 516, 859, 860, 861, 862};

// The output of a ten-stage shift register that starts at all ones.
Code register_sequence(std::initializer_list<int> feedback_stages) {
  Code sequence{};
  unsigned stages = 0x3ff;
  for (std::int8_t& chip : sequence) {
    chip = (stages >> 9 & 1) != 0 ? -1 : 1;
    unsigned feedback = 0;
    for (const int stage : feedback_stages) feedback ^= stages >> (stage - 1) & 1;
    stages = stages << 1 | feedback;
  }
  return sequence;
}

std::array<Code, kMaxPrn> make_codes() {
  const Code g1 = register_sequence({3, 10});
  const Code g2 = register_sequence({2, 3, 6, 8, 9, 10});
  std::array<Code, kMaxPrn> codes{};
  for (int index = 0; index < kMaxPrn; ++index) {
    for (int chip = 0; chip < kCodeChips; ++chip) {
      const int delayed = (chip + kCodeChips - kG2DelayChips[index]) % kCodeChips;
      codes[index][chip] = static_cast<std::int8_t>(g1[chip] * g2[delayed]);
    }
  }
  return codes;
}

}  // namespace

const std::array<std::int8_t, kCodeChips>& ca_code(int prn) {
  static const std::array<Code, kMaxPrn> codes = make_codes();
  return codes.at(prn - 1);
}

std::string satellite_id(int prn) { return to_string({System::kGps, prn}); }

}  // namespace canopy::gnss
