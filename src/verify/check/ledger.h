// The ledger of lost seconds. Each second with signal and no good fix is charged to one cause, once by the
// strict bound and once by the sound one. docs/verification.md lists the causes.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace canopy::check {

struct Second;

struct Loss {
  std::uint64_t strict = 0;
  std::uint64_t forced = 0;  // those of `strict` that the integrity envelope leaves no receiver a way to win
  std::uint64_t sound = 0;
};

struct Ledger {
  std::map<std::string, Loss> by_cause;

  // `wait` names what the device has had no fix since, and is empty once it has had one.
  void charge(const Second& second, std::string_view wait);
  void merge(const Ledger& other);

 private:
  Loss& entry(std::string cause);
};

// What an operator can install or change against a cause. Empty if nothing is known to help.
std::string_view remedy_for(std::string_view cause);

}  // namespace canopy::check
