// Fields of any number of bits, lowest first, for what must be small on a link.
#pragma once

#include "base/bytes.h"

namespace canopy {

// Small numbers of either sign become small unsigned ones: 0, -1, 1, -2 and so on.
constexpr std::uint64_t zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1U ^ (value < 0 ? ~std::uint64_t{0} : 0);
}
constexpr std::int64_t unzigzag(std::uint64_t code) {
  return static_cast<std::int64_t>(code >> 1U ^ (0 - (code & 1U)));
}

// Appends to `out`. The unused bits of the last byte are zero.
class BitWriter {
 public:
  explicit BitWriter(Bytes& out) : out_(out) {}

  // The low `bits` bits of the value, at most 64.
  void put(std::uint64_t value, unsigned bits) {
    while (bits > 0) {
      if (used_ == 0) out_.push_back(0);
      const unsigned count = std::min(bits, 8 - used_);
      out_.back() |= static_cast<std::uint8_t>((value & ((1U << count) - 1)) << used_);
      value >>= count;
      bits -= count;
      used_ = (used_ + count) % 8;
    }
  }
  void put_flag(bool flag) { put(flag ? 1 : 0, 1); }
  // The exponential Golomb code, for a value under 2^63. One under 2^order takes order + 1 bits, and each
  // doubling takes two more.
  void put_golomb(std::uint64_t value, unsigned order) {
    const std::uint64_t biased = value + (std::uint64_t{1} << order);
    const auto bits = static_cast<unsigned>(std::bit_width(biased)) - 1;
    put(0, bits - order);
    put_flag(true);
    put(biased, bits);
  }
  void put_signed(std::int64_t value, unsigned order) { put_golomb(zigzag(value), order); }
  // The Rice code, for a value near zero: its part above the low `order` bits in unary, and then those bits.
  // The unary part must be under BitReader::kMostPeekedBits.
  void put_rice(std::int64_t value, unsigned order) {
    const std::uint64_t code = zigzag(value);
    put(0, static_cast<unsigned>(code >> order));
    put(code << 1U | 1U, order + 1);
  }
  // For a value whose size cannot be foreseen: the number of its bits, and all of them but the highest.
  void put_sized(std::uint64_t value) {
    const auto bits = static_cast<unsigned>(std::bit_width(value));
    put(bits, 6);
    if (bits > 1) put(value, bits - 1);
  }

 private:
  Bytes& out_;
  unsigned used_ = 0;  // of the last byte
};

// Reading past the end gives zeros and clears ok(), so a parser checks once, when it is done.
class BitReader {
 public:
  static constexpr unsigned kMostPeekedBits = 56;

  explicit BitReader(ByteView in) : in_(in) {}

  // At least the next kMostPeekedBits bits.
  std::uint64_t peek() const {
    const std::size_t at = position_ / 8;
    std::uint64_t word = 0;
    if (at + sizeof word <= in_.size()) {
      std::memcpy(&word, in_.data() + at, sizeof word);
    } else if (at < in_.size()) {
      std::memcpy(&word, in_.data() + at, in_.size() - at);
    }
    return word >> position_ % 8;
  }
  void skip(unsigned bits) { position_ += bits; }

  std::uint64_t get(unsigned bits) {
    const auto take = [this](unsigned count) {
      const std::uint64_t value = peek() & ((std::uint64_t{1} << count) - 1);
      skip(count);
      return value;
    };
    if (bits <= kMostPeekedBits) return take(bits);
    const std::uint64_t low = take(kMostPeekedBits);
    return low | take(bits - kMostPeekedBits) << kMostPeekedBits;
  }
  bool get_flag() { return get(1) != 0; }
  std::uint64_t get_golomb(unsigned order) {
    unsigned bits = order;
    while (!get_flag()) {
      if (++bits < 64) continue;
      fail();
      return 0;
    }
    return (std::uint64_t{1} << bits | get(bits)) - (std::uint64_t{1} << order);
  }
  std::int64_t get_signed(unsigned order) { return unzigzag(get_golomb(order)); }
  int get_rice(unsigned order) {
    const auto high = static_cast<unsigned>(std::countr_zero(peek() | std::uint64_t{1} << kMostPeekedBits));
    if (high == kMostPeekedBits) fail();
    skip(high + 1);
    return static_cast<int>(unzigzag(high << order | get(order)));
  }
  std::uint64_t get_sized() {
    const auto bits = static_cast<unsigned>(get(6));
    return bits == 0 ? 0 : std::uint64_t{1} << (bits - 1) | get(bits - 1);
  }

  // For a parser that has read a value out of range.
  void fail() { position_ = std::max(position_, 8 * in_.size() + 1); }
  bool ok() const { return position_ <= 8 * in_.size(); }
  // The whole bytes that follow the last bit read.
  ByteView rest() const { return in_.subspan(std::min((position_ + 7) / 8, in_.size())); }
  // Whether all was read, and no byte is left over.
  bool is_done() const { return ok() && rest().empty(); }

 private:
  ByteView in_;
  std::size_t position_ = 0;
};

// A number from -most to most, in equal steps. It takes order + 1 bits within 2^(order - 1) steps of zero.
struct SteppedField {
  double step;
  unsigned order;
  double most;

  void put(BitWriter& out, double value) const {
    out.put_signed(saturate<std::int32_t>(std::clamp(value, -most, most) / step), order);
  }
  double get(BitReader& in) const {
    return std::clamp(static_cast<double>(in.get_signed(order)) * step, -most, most);
  }
};

}  // namespace canopy
