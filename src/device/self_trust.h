// Whether this device's own signal can be believed without its peers' word. Under a repeater it cannot.
#pragma once

#include "device/company.h"
#include "device/suspects.h"

namespace canopy::device {

class SelfTrust {
 public:
  explicit SelfTrust(std::uint64_t entropy = 0) : company_(entropy) {}
  void add_readings(const hal::Readings& readings) { company_.add_readings(readings); }
  // A neighbour to range with, to learn whether the device is still cut off, or 0 if that does not matter.
  DeviceId next_probe() { return is_vouched() ? 0 : company_.next_probe(); }

  // Once an epoch. `own` may be null. `heard` counts the peers whose messages came, with a grid or without.
  void assess(const NamedGrid* own, std::span<const NamedGrid* const> peers, std::size_t heard);
  // The grid was part of a fix.
  void vouch(const NamedGrid& own, const Testimony& testimony);
  // The signal is in a new place, or not where the peers put it.
  void doubt() { testimony_ = {}; }

  bool is_vouched() const { return testimony_.holds_among(company_.listed()); }
  bool is_sound() const { return is_vouched() || needs_no_witness_; }
  // How many neighbours to count the liars among. A device that may be under a repeater counts those who have
  // lately left too.
  std::size_t neighbours() const;
  // Whether a fix has enough peers in it. A device that nobody has vouched for needs theirs, unless it is
  // alone.
  bool has_company(std::size_t peers, const Testimony& testimony) const;
  // Whether its trust, or its count of liars, would still do if more neighbours had come than the list shows.
  // In a small group both rest on there being too few for the envelope to cover a repeater.
  bool stands_among_more() const {
    if (company_.listed() >= Company::kWitnesses) return !is_suspect();
    return company_.is_crowd() && testimony_.holds_among(company_.listed_lately());
  }

 private:
  bool is_suspect() const { return !is_sound() && (outshone_epochs_ > 0 || is_over_level_); }

  Company company_;
  Testimony testimony_;  // the best since the last doubt: a fade can hide a repeater that is still there
  bool needs_no_witness_ = false;

  std::optional<double> level_;  // once peers have vouched for it
  std::optional<double> last_loudness_;
  bool is_over_level_ = false;
  double prominence_ = 0;    // in this epoch, over the peers' power
  int outshone_epochs_ = 0;  // until it is forgotten that the device was far louder than a peer
};

}  // namespace canopy::device
