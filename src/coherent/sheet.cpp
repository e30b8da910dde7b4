#include "coherent/sheet.h"

#include <random>

#include "base/bytes.h"

namespace canopy::coherent {
namespace {

constexpr std::uint8_t kFormat = 1;
// A row's worth goes nearly as the square of its level, so the weaker half would add little.
constexpr std::size_t kMostRows = 6;
constexpr int kPromptsPerByte = 2;
static_assert(kBits % kPromptsPerByte == 0);

// The best four levels for Gaussian noise of variance 1/2, scaled to keep that variance.
constexpr float kOuterFrom = 0.694F;
constexpr std::array<float, 4> kValues = {0.341F, 1.137F, -0.341F, -1.137F};
constexpr float kEfficiency = 0.8825F;

// No sender's claim can outvote the rest: the highest level is 1.5.
constexpr float kLevelStep = 1.5F / 255;
constexpr double kSigmaStepHz = 0.05;

unsigned quantise(float value) { return (value < 0 ? 2U : 0U) | (std::abs(value) > kOuterFrom ? 1U : 0U); }
unsigned quantise(std::complex<float> prompt) {
  return quantise(prompt.real()) | quantise(prompt.imag()) << 2U;
}
std::complex<float> restore(unsigned code) { return {kValues[code & 3U], kValues[code >> 2U & 3U]}; }

// No code stands for zero, and one code for every lost bit would look like a steady carrier.
Prompts without_holes(Prompts prompts) {
  std::minstd_rand random(std::bit_cast<std::uint32_t>(prompts.sum().real()));
  for (std::complex<float>& prompt : prompts) {
    if (prompt == 0.0F) prompt = restore(random() >> 8U & 0b1010U);
  }
  return prompts;
}

}  // namespace

Bytes encode_sheet(Sheet sheet) {
  std::ranges::stable_sort(sheet.rows, std::greater(), &Row::level);
  sheet.rows.resize(std::min(sheet.rows.size(), kMostRows));
  std::ranges::sort(sheet.rows, {}, &Row::prn);
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(kFormat);
  out.put(saturate<std::uint8_t>(sheet.sigma_hz / kSigmaStepHz));
  for (const Row& row : sheet.rows) {
    out.put(static_cast<std::uint8_t>(row.prn));
    out.put(saturate<std::uint8_t>(row.level * kEfficiency / kLevelStep));
    const Prompts prompts = without_holes(row.prompts);
    for (int k = 0; k < kBits; k += kPromptsPerByte) {
      out.put(static_cast<std::uint8_t>(quantise(prompts[k]) | quantise(prompts[k + 1]) << 4U));
    }
  }
  return bytes;
}

std::optional<Sheet> decode_sheet(ByteView payload) {
  ByteReader in(payload);
  if (in.get<std::uint8_t>() != kFormat) return std::nullopt;
  Sheet sheet{in.get<std::uint8_t>() * kSigmaStepHz, {}};
  std::vector<Row>& rows = sheet.rows;
  while (in.remaining() > 0) {
    const int prn = in.get<std::uint8_t>();
    if (prn <= (rows.empty() ? 0 : rows.back().prn) || prn > gnss::kMaxPrn || rows.size() == kMostRows) {
      return std::nullopt;
    }
    Row& row = rows.emplace_back(Row{prn, static_cast<float>(in.get<std::uint8_t>()) * kLevelStep});
    for (int k = 0; k < kBits; k += kPromptsPerByte) {
      const unsigned codes = in.get<std::uint8_t>();
      row.prompts[k] = restore(codes);
      row.prompts[k + 1] = restore(codes >> 4U);
    }
  }
  if (!in.ok()) return std::nullopt;
  return sheet;
}

}  // namespace canopy::coherent
