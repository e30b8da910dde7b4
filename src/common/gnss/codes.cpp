#include "gnss/codes.h"

#include <algorithm>

namespace canopy::gnss {
namespace {

// IS-GPS-200, table 3-Ia.
constexpr std::array<int, signal_of(System::kGps).max_prn> kG2DelayChips = {
    5,   6,   7,   8,   17,  18,  139, 140, 141, 251, 252, 254, 255, 256, 257, 258,
    469, 470, 471, 472, 473, 474, 509, 512, 513, 514, 515, 516, 859, 860, 861, 862};

// The output of a ten-stage shift register that starts at all ones.
Code register_sequence(std::initializer_list<int> feedback_stages) {
  unsigned stages = 0x3ff;
  return {kCodeChips, [&](int) {
            const bool output = (stages >> 9 & 1) != 0;
            unsigned feedback = 0;
            for (const int stage : feedback_stages) feedback ^= stages >> (stage - 1) & 1;
            stages = stages << 1 | feedback;
            return output;
          }};
}

Code gold_code(int prn) {
  static const Code g1 = register_sequence({3, 10});
  static const Code g2 = register_sequence({2, 3, 6, 8, 9, 10});
  const int delay = kG2DelayChips.at(prn - 1);
  return {kCodeChips,
          [&](int chip) { return g1.bit(chip) != g2.bit((chip + kCodeChips - delay) % kCodeChips); }};
}

// BDS-SIS-ICD-B1C, section 5.2: each code is cut from a Weil code, the sum of two Legendre sequences.
struct Weil {
  std::int16_t phase_difference;
  std::int16_t truncation_point;
};
using WeilTable = std::array<Weil, signal_of(System::kBeidou).max_prn>;
constexpr int kPrimaryWeilChips = 10243;
constexpr int kSecondaryWeilChips = 3607;
constexpr WeilTable kDataWeil = {
    {{2678, 699},  {4802, 694},   {958, 7318},  {859, 2127},  {3843, 715},  {2232, 6682}, {124, 7850},
     {4352, 5495}, {1816, 1162},  {1126, 7682}, {1860, 6792}, {4800, 9973}, {2267, 6596}, {424, 2092},
     {4192, 19},   {4333, 10151}, {2656, 6297}, {4148, 5766}, {243, 2359},  {1330, 7136}, {1593, 1706},
     {1470, 2128}, {882, 6827},   {3202, 693},  {5095, 9729}, {2546, 1620}, {1733, 6805}, {4795, 534},
     {4577, 712},  {1627, 1929},  {3638, 5355}, {2553, 6139}, {3646, 6339}, {1087, 1470}, {1843, 6867},
     {216, 7851},  {2245, 1162},  {726, 7659},  {1966, 1156}, {670, 2672},  {4130, 6043}, {53, 2862},
     {4830, 180},  {182, 2663},   {2181, 6940}, {2006, 1645}, {1080, 1582}, {2288, 951},  {2027, 6878},
     {271, 7701},  {915, 1823},   {497, 2391},  {139, 2606},  {3693, 822},  {2054, 6403}, {4342, 239},
     {3342, 442},  {2592, 6769},  {1007, 2560}, {310, 2502},  {4203, 5072}, {455, 7268},  {4318, 341}}};
constexpr WeilTable kPilotWeil = {
    {{796, 7575},  {156, 2369},  {4198, 5688},  {3941, 539},   {1374, 2270}, {1338, 7306}, {1833, 6457},
     {2521, 6254}, {3175, 5644}, {168, 7119},   {2715, 1402},  {4408, 5557}, {3160, 5764}, {2796, 1073},
     {459, 7001},  {3594, 5910}, {4813, 10060}, {586, 2710},   {1428, 1546}, {2371, 6887}, {2285, 1883},
     {3377, 5613}, {4965, 5062}, {3779, 1038},  {4547, 10170}, {1646, 6484}, {1430, 1718}, {607, 2535},
     {2118, 1158}, {4709, 526},  {1149, 7331},  {3283, 5844},  {2473, 6423}, {1006, 6968}, {3670, 1280},
     {1817, 1838}, {771, 1989},  {2173, 6468},  {740, 2091},   {1433, 1581}, {2458, 1453}, {3459, 6252},
     {2155, 7122}, {1205, 7711}, {413, 7216},   {874, 2113},   {2463, 1095}, {1106, 1628}, {1590, 1713},
     {3873, 6102}, {4026, 6123}, {4272, 6070},  {3556, 1115},  {128, 8047},  {1200, 6795}, {130, 2575},
     {4494, 53},   {1871, 1729}, {3073, 6388},  {4386, 682},   {4098, 5565}, {1923, 7160}, {1176, 2277}}};
constexpr WeilTable kSecondaryWeil = {
    {{269, 1889},  {1448, 1268}, {1028, 1593}, {1324, 1186}, {822, 1239},  {5, 1930},    {155, 176},
     {458, 1696},  {310, 26},    {959, 1344},  {1238, 1271}, {1180, 1182}, {1288, 1381}, {334, 1604},
     {885, 1333},  {1362, 1185}, {181, 31},    {1648, 704},  {838, 1190},  {313, 1646},  {750, 1385},
     {225, 113},   {1477, 860},  {309, 1656},  {108, 1921},  {1457, 1173}, {149, 1928},  {322, 57},
     {271, 150},   {576, 1214},  {1103, 1148}, {450, 1458},  {399, 1519},  {241, 1635},  {1045, 1257},
     {164, 1687},  {513, 1382},  {687, 1514},  {422, 1},     {303, 1583},  {324, 1806},  {495, 1664},
     {725, 1338},  {780, 1111},  {367, 1706},  {882, 1543},  {631, 1813},  {37, 228},    {647, 2871},
     {1043, 2884}, {24, 1823},   {120, 75},    {134, 11},    {136, 63},    {158, 1937},  {214, 22},
     {335, 1768},  {340, 1526},  {661, 1402},  {889, 1445},  {929, 1680},  {1002, 1290}, {1149, 1245}}};

template <int Prime>
Code weil_code(Weil weil, int chips) {
  static const auto kIsSquare = [] {
    std::array<bool, Prime> is_square{};
    for (int root = 1; root <= Prime / 2; ++root) is_square[root * root % Prime] = true;
    return is_square;
  }();
  return {chips, [&](int chip) {
            const int k = chip + weil.truncation_point - 1;
            return kIsSquare[k % Prime] != kIsSquare[(k + weil.phase_difference) % Prime];
          }};
}

}  // namespace

CodeBook::CodeBook(GalileoTable galileo)
    : systems_(SystemSet::all()), galileo_(std::make_shared<const GalileoTable>(std::move(galileo))) {}

CodeBook CodeBook::only(SystemSet wanted) const {
  CodeBook book = *this;
  for (const System system : kSystems) {
    if (!wanted.contains(system)) book.systems_.erase(system);
  }
  if (!wanted.contains(System::kGalileo)) book.galileo_.reset();
  return book;
}

bool CodeBook::has(SatelliteId satellite) const {
  return systems().contains(satellite.system) && satellite.prn >= 1 &&
         satellite.prn <= signal_of(satellite).max_prn;
}

void CodeBook::require(SatelliteId satellite) const {
  if (!has(satellite)) throw std::invalid_argument("there is no code for " + to_string(satellite));
}

Code CodeBook::primary(SatelliteId satellite, Component component) const {
  require(satellite);
  const bool data = component == Component::kData;
  if (satellite.system == System::kGps) return data ? gold_code(satellite.prn) : Code();
  if (satellite.system == System::kGalileo)
    return (data ? galileo_->data : galileo_->pilot).at(satellite.prn - 1);
  return weil_code<kPrimaryWeilChips>((data ? kDataWeil : kPilotWeil)[satellite.prn - 1],
                                      signal_of(satellite).code_chips);
}

Code CodeBook::secondary(SatelliteId satellite) const {
  require(satellite);
  const int chips = signal_of(satellite).secondary_chips;
  if (satellite.system == System::kGps) return {};
  if (satellite.system == System::kGalileo) {
    return {chips, [&](int chip) { return (kGalileoSecondary >> (chips - 1 - chip) & 1) != 0; }};
  }
  return weil_code<kSecondaryWeilChips>(kSecondaryWeil[satellite.prn - 1], chips);
}

Code page_sync_code() {
  return {signal_of(System::kGalileo).secondary_chips,
          [](int chip) { return chip < kPageSyncSymbols && page_sync_bit(chip); }};
}

const std::array<std::int8_t, kCodeChips>& ca_code(int prn) {
  static const auto kCodes = [] {
    std::array<std::array<std::int8_t, kCodeChips>, kMaxPrn> codes{};
    for (int each = 1; each <= kMaxPrn; ++each) {
      const Code code = gold_code(each);
      for (int chip = 0; chip < kCodeChips; ++chip) codes[each - 1][chip] = code[chip];
    }
    return codes;
  }();
  return kCodes.at(prn - 1);
}

}  // namespace canopy::gnss
