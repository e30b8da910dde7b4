#include "coherent/sheet.h"

#include "base/bytes.h"
#include "coherent/knob.h"

namespace canopy::coherent {
// Prototype: depth bits for each part.
Bytes encode_sheet(Sheet sheet) {
  const int rows = KNOB("ROWS", 12), depth = KNOB("DEPTH", 2);
  std::ranges::sort(sheet, std::greater(), &Row::level);
  sheet.resize(std::min<std::size_t>(sheet.size(), rows));
  Bytes bytes;
  ByteWriter out(bytes);
  auto q = [&](float x) {
    x *= std::sqrt(2.F);
    float y = x;
    if (depth == 2) y = std::copysign(1.F, x);
    if (depth == 3) y = std::abs(x) < 0.612 ? 0 : std::copysign(1.224F, x) / std::sqrt(0.81F);
    if (depth == 4) y = std::copysign(std::abs(x) < 0.9816 ? 0.4528F : 1.51F, x) / std::sqrt(0.8825F);
    return y / std::sqrt(2.F);
  };
  for (const Row& row : sheet) {
    out.put(row.prn);
    out.put(row.level * (depth == 2 ? 0.637F : depth == 3 ? 0.81F : depth == 4 ? 0.8825F : 1.F));
    for (auto z : row.prompts) {
      out.put(q(z.real()));
      out.put(q(z.imag()));
    }
  }
  return bytes;
}
std::optional<Sheet> decode_sheet(ByteView payload) {
  ByteReader in(payload);
  Sheet sheet;
  while (in.remaining()) {
    Row& row = sheet.emplace_back();
    row.prn = in.get<int>();
    row.level = in.get<float>();
    for (auto& z : row.prompts) {
      float re = in.get<float>();
      z = {re, in.get<float>()};
    }
  }
  return sheet;
}
}  // namespace canopy::coherent
