#include "link/sections.h"

namespace canopy::link {
namespace {

// A section's first byte has half for the type and half for the length. This value in a half says that a
// varint follows with the excess.
constexpr std::uint32_t kExtended = 15;

}  // namespace

void put_varint(ByteWriter& out, std::uint32_t value) {
  for (; value >= 0x80; value >>= 7U) out.put(static_cast<std::uint8_t>(value | 0x80U));
  out.put(static_cast<std::uint8_t>(value));
}

std::uint32_t get_varint(ByteReader& in) {
  std::uint32_t value = 0;
  for (unsigned shift = 0; shift < 32; shift += 7) {
    const auto byte = in.get<std::uint8_t>();
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

void put_section(Bytes& out, SectionType type, ByteView content) {
  const auto number = static_cast<std::uint32_t>(type);
  const auto length = static_cast<std::uint32_t>(content.size());
  ByteWriter writer(out);
  writer.put(static_cast<std::uint8_t>(std::min(number, kExtended) << 4U | std::min(length, kExtended)));
  for (const std::uint32_t value : {number, length}) {
    if (value >= kExtended) put_varint(writer, value - kExtended);
  }
  writer.put_bytes(content);
}

Section get_section(ByteReader& in) {
  const auto extend = [&](std::uint32_t half) { return half < kExtended ? half : half + get_varint(in); };
  const auto first = in.get<std::uint8_t>();
  const auto type = static_cast<SectionType>(extend(first >> 4U));
  return {type, in.get_bytes(extend(first & 0xFU))};
}

}  // namespace canopy::link
