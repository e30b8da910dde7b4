// How late an answer may come, by how late the last ones came.
#pragma once

#include <algorithm>
#include <array>

namespace canopy::device {

class Lateness {
 public:
  // No host sends earlier for a guest, so a margin costs it grids for as long as it lasts. It therefore soon
  // forgets a spell of lateness that has come only once.
  explicit Lateness(bool is_guest) : memory_(is_guest ? kShortMemory : kMemory) {}

  // The share of its lateness that a device remembers from one epoch to the next. A slow processor's lasts.
  // After a passing delay, a margin costs grids for nothing.
  static constexpr double kMemory = 0.97;
  static constexpr double kFreeMemory = 0.88;

  // Once an epoch.
  void add(double late_s, double memory = kMemory) {
    before_spell_s_ = std::max(before_spell_s_ * memory, spell_s_.back());
    std::shift_right(spell_s_.begin(), spell_s_.end(), 1);
    spell_s_.front() = late_s;
    repeated_s_ = std::max(repeated_s_ * memory, std::min(late_s, before_spell_s_));
    worst_s_ = std::max({worst_s_ * std::min(memory_, memory), late_s, repeated_s_});
  }
  void forget() { *this = Lateness(memory_ == kShortMemory); }
  double worst_s() const { return worst_s_; }

 private:
  static constexpr double kShortMemory = 0.6;

  double memory_;
  std::array<double, 2> spell_s_{};  // the last epochs, whose lateness may be of the same spell as the next
  double before_spell_s_ = 0;
  double repeated_s_ = 0;
  double worst_s_ = 0;
};

}  // namespace canopy::device
