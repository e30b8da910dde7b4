// Little-endian packing for datagrams and stored records.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <type_traits>

#include "base/types.h"

namespace canopy {

static_assert(std::endian::native == std::endian::little);

// The nearest value that T can hold. Not-a-number becomes zero.
template <typename T>
T saturate(double value) {
  static_assert(std::is_integral_v<T> && sizeof(T) <= 4);
  if (std::isnan(value)) return 0;
  return static_cast<T>(
      std::clamp<double>(std::round(value), std::numeric_limits<T>::min(), std::numeric_limits<T>::max()));
}

class ByteWriter {
 public:
  explicit ByteWriter(Bytes& out) : out_(out) {}

  template <typename T>
  requires std::is_arithmetic_v<T>
  void put(T value) {
    const std::size_t at = out_.size();
    out_.resize(at + sizeof value);
    std::memcpy(out_.data() + at, &value, sizeof value);
  }
  // Not insert(), in which GCC 12 sees a write out of bounds.
  void put_bytes(ByteView bytes) {
    const std::size_t at = out_.size();
    out_.resize(at + bytes.size());
    std::ranges::copy(bytes, out_.data() + at);
  }

 private:
  Bytes& out_;
};

// Reading past the end gives zeros and clears ok(), so a parser checks once, when it is done.
class ByteReader {
 public:
  explicit ByteReader(ByteView in) : in_(in) {}

  template <typename T>
  requires std::is_arithmetic_v<T> T get() {
    T value{};
    const ByteView bytes = get_bytes(sizeof value);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
  ByteView get_bytes(std::size_t count) {
    if (count > in_.size()) {
      ok_ = false;
      in_ = {};
      return {};
    }
    const ByteView bytes = in_.first(count);
    in_ = in_.subspan(count);
    return bytes;
  }
  std::size_t remaining() const { return in_.size(); }
  bool ok() const { return ok_; }

 private:
  ByteView in_;
  bool ok_ = true;
};

}  // namespace canopy
