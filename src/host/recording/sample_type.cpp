#include "recording/sample_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>

namespace canopy::recording {
namespace {

using Coding = SampleType::Coding;

std::vector<SampleType> all_types() {
  constexpr std::array<std::pair<Coding, int>, 18> kValues = {{{Coding::kSigned, 1},
                                                               {Coding::kUnsigned, 1},
                                                               {Coding::kSigned, 2},
                                                               {Coding::kUnsigned, 2},
                                                               {Coding::kSignMagnitude, 2},
                                                               {Coding::kSigned, 4},
                                                               {Coding::kUnsigned, 4},
                                                               {Coding::kSignMagnitude, 4},
                                                               {Coding::kSigned, 8},
                                                               {Coding::kUnsigned, 8},
                                                               {Coding::kSigned, 16},
                                                               {Coding::kUnsigned, 16},
                                                               {Coding::kSigned, 24},
                                                               {Coding::kUnsigned, 24},
                                                               {Coding::kSigned, 32},
                                                               {Coding::kUnsigned, 32},
                                                               {Coding::kFloat, 32},
                                                               {Coding::kFloat, 64}}};
  std::vector<SampleType> types;
  for (const auto& [coding, bits] : kValues) {
    for (const bool complex : {true, false}) {
      types.push_back({complex, coding, bits, false});
      if (bits != 8) types.push_back({complex, coding, bits, true});
    }
  }
  return types;
}

// The levels of packed codes are odd, so that they lie evenly about zero.
float packed_level(const SampleType& type, int code) {
  const int half = 1 << (type.bits - 1);
  if (type.coding == Coding::kSignMagnitude)
    return static_cast<float>((code < half ? 1 : -1) * (2 * (code % half) + 1));
  return static_cast<float>(2 * ((type.coding == Coding::kSigned ? code ^ half : code) - half) + 1);
}

template <int Bits>
void decode_packed(const SampleType& type, ByteView bytes, std::span<float> values) {
  constexpr int kPerByte = 8 / Bits;
  std::array<std::array<float, kPerByte>, 256> table{};
  for (int byte = 0; byte < 256; ++byte) {
    for (int k = 0; k < kPerByte; ++k) {
      table[byte][type.big_endian ? kPerByte - 1 - k : k] =
          packed_level(type, byte >> Bits * k & ((1 << Bits) - 1));
    }
  }
  for (std::size_t i = 0; i < bytes.size(); ++i) std::ranges::copy(table[bytes[i]], &values[i * kPerByte]);
}

template <typename T, bool Swap>
void decode_words(ByteView bytes, std::span<float> values) {
  for (std::size_t i = 0; i < values.size(); ++i) {
    std::array<std::uint8_t, sizeof(T)> word{};
    std::copy_n(&bytes[i * sizeof(T)], sizeof(T), word.begin());
    if constexpr (Swap) std::ranges::reverse(word);
    if constexpr (std::is_unsigned_v<T>) {
      word.back() ^= 0x80;
      values[i] = static_cast<float>(std::bit_cast<std::make_signed_t<T>>(word));
    } else {
      values[i] = static_cast<float>(std::bit_cast<T>(word));
    }
  }
}

template <typename T>
void decode_words(const SampleType& type, ByteView bytes, std::span<float> values) {
  (type.big_endian ? decode_words<T, true> : decode_words<T, false>)(bytes, values);
}

template <typename T>
void decode_integers(const SampleType& type, ByteView bytes, std::span<float> values) {
  if (type.coding == Coding::kSigned) return decode_words<T>(type, bytes, values);
  decode_words<std::make_unsigned_t<T>>(type, bytes, values);
}

void decode_24_bits(const SampleType& type, ByteView bytes, std::span<float> values) {
  constexpr int kHalf = 1 << 23;
  for (std::size_t i = 0; i < values.size(); ++i) {
    const ByteView word = bytes.subspan(3 * i, 3);
    const int code = word[type.big_endian ? 0 : 2] << 16 | word[1] << 8 | word[type.big_endian ? 2 : 0];
    values[i] = static_cast<float>((type.coding == Coding::kSigned ? code ^ kHalf : code) - kHalf);
  }
}

}  // namespace

std::string type_name(const SampleType& type) {
  const std::string_view order = type.big_endian ? "_be" : "_le";
  return fmt::format("{}{}{}{}", type.complex ? 'c' : 'r', static_cast<char>(type.coding), type.bits,
                     type.bits == 8 ? "" : order);
}

SampleType parse_sample_type(std::string_view typed) {
  // As SoapySDR, UHD and NumPy name them.
  static const std::map<std::string, std::string> aliases = {
      {"cs8", "ci8"},   {"cs16", "ci16"}, {"sc8", "ci8"},        {"sc16", "ci16"},
      {"fc32", "cf32"}, {"fc64", "cf64"}, {"complex64", "cf32"}, {"complex128", "cf64"}};
  std::string name(typed);
  for (char& letter : name) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  if (aliases.contains(name)) name = aliases.at(name);
  for (const SampleType& type : all_types()) {
    // Little-endian goes without saying, but front ends with 4 bits put the first value in the high half.
    // Some writers give single bytes an order too.
    const std::string full = type_name(type);
    if (name == full || name + (type.bits == 4 ? "_be" : "_le") == full || name == full + "_le") return type;
  }
  throw InputError(fmt::format(
      "\"{}\" is no sample format. Give c (IQ) or r (real), then i8, u8, i16, u16, i24, u24, i32, u32, f32 "
      "or f64, or "
      "for packed bits i1, u1, i2, u2, s2, i4, u4 or s4, then _le or _be: for example ci8, cu8, ci16_le or "
      "cf32_le",
      typed.substr(0, 40)));
}

void decode(const SampleType& type, ByteView bytes, std::vector<float>& values) {
  values.resize(bytes.size() * 8 / type.bits);
  if (type.coding == Coding::kFloat) {
    return type.bits == 32 ? decode_words<float>(type, bytes, values)
                           : decode_words<double>(type, bytes, values);
  }
  switch (type.bits) {
    case 1:
      return decode_packed<1>(type, bytes, values);
    case 2:
      return decode_packed<2>(type, bytes, values);
    case 4:
      return decode_packed<4>(type, bytes, values);
    case 8:
      return decode_integers<std::int8_t>(type, bytes, values);
    case 16:
      return decode_integers<std::int16_t>(type, bytes, values);
    case 24:
      return decode_24_bits(type, bytes, values);
    default:
      return decode_integers<std::int32_t>(type, bytes, values);
  }
}

}  // namespace canopy::recording
