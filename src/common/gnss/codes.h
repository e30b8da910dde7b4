// The spreading codes of every satellite, without their subcarriers.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gnss/signal.h"

namespace canopy::gnss {

// One period of a code, at one bit a chip.
class Code {
 public:
  Code() = default;
  // `bit(k)` is called for each chip in order, and gives its logical value.
  template <typename Bit>
  Code(int chips, Bit bit) : size_(chips), words_((chips + 63) / 64) {
    for (int k = 0; k < chips; ++k) words_[k / 64] |= static_cast<std::uint64_t>(bit(k) ? 1 : 0) << (k % 64);
  }

  int size() const { return size_; }
  bool bit(int chip) const { return (words_[chip / 64] >> (chip % 64) & 1) != 0; }
  // +1 for a logical 0, and -1 for a logical 1.
  std::int8_t operator[](int chip) const { return bit(chip) ? -1 : 1; }
  // Chip k is bit k % 64 of word k / 64. Bits past the end are zero.
  std::span<const std::uint64_t> words() const { return words_; }

  friend bool operator==(const Code&, const Code&) = default;

 private:
  int size_ = 0;
  std::vector<std::uint64_t> words_;
};

enum class Component : std::uint8_t { kData, kPilot };

// Galileo's secondary code CS25, which all its satellites share. The first chip is the highest of 25 bits.
inline constexpr std::uint32_t kGalileoSecondary = 0x380AD90 >> 3;

// As long as CS25: the symbols that start a page, and then zeros.
Code page_sync_code();

// Galileo's primary codes, which have no formula. Element `prn - 1` is for each PRN up to Signal::max_prn.
struct GalileoTable {
  std::vector<Code> data;   // E1-B
  std::vector<Code> pilot;  // E1-C

  friend bool operator==(const GalileoTable&, const GalileoTable&) = default;
};

// Makes each code when it is asked, in some 50 microseconds, so callers keep the few that they use. Copies
// are cheap, and any thread may ask.
class CodeBook {
 public:
  // GPS and BeiDou.
  CodeBook() = default;
  // Galileo too.
  explicit CodeBook(GalileoTable galileo);

  // Without the systems that are not in `wanted`.
  CodeBook only(SystemSet wanted) const;

  SystemSet systems() const { return systems_; }
  bool has(SatelliteId satellite) const;
  // Null without Galileo.
  const GalileoTable* galileo() const { return galileo_.get(); }

  // These throw std::invalid_argument unless has(satellite). A signal without a pilot has an empty code for
  // it, and for its secondary code.
  Code primary(SatelliteId satellite, Component component) const;
  Code secondary(SatelliteId satellite) const;

 private:
  void require(SatelliteId satellite) const;

  SystemSet systems_{System::kGps, System::kBeidou};
  std::shared_ptr<const GalileoTable> galileo_;
};

// A table's text has lines of a component (E1B or E1C), a PRN and the chips in hexadecimal, the first in the
// top bit. Both throw InputError. `name` stands for the text in messages.
CodeBook read_galileo_codes(const std::filesystem::path& path);
GalileoTable parse_galileo_codes(std::string_view text, std::string_view name);
std::string to_text(const GalileoTable& table);

}  // namespace canopy::gnss
