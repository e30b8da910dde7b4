// The half of the relay that asks for parts. It never asks for more than
// its own budget has room to receive. Nothing proves what a peer says that it has, so one that does not
// deliver is asked less often, and after the others.
#pragma once

#include <map>
#include <random>

#include "bulletin/assembly.h"
#include "link/meters.h"
#include "link/parcel_port.h"

namespace canopy::bulletin {

class Fetcher {
 public:
  Fetcher(const Assembly& assembly, link::ParcelPort& port, std::uint64_t entropy)
      : assembly_(assembly), port_(port), random_(entropy) {}

  void hear(DeviceId from, const Stock& stock, LocalNs now);
  void hear(DeviceId from, const Refusal& refusal, LocalNs now);
  // The sender has `held`, and has sent `part` of it. True if it was asked to.
  bool note_delivery(DeviceId from, const Lot& held, Parts part, LocalNs now);
  // It has sent a false part.
  void shun(DeviceId id, LocalNs now);
  bool is_shunned(DeviceId id, LocalNs now) const;

  // Call at every step. It `is_urgent` while the device lacks ephemerides, which then come first.
  void request(bool is_urgent, LocalNs now);
  // Whether a peer has said that it has something that is wanted.
  bool has_work() const;

 private:
  struct Source {
    std::uint32_t ticket = 0;  // for the next request
    std::vector<Lot> lots;     // that are wanted
    LocalNs heard_at = link::kLongAgo;
    Lot asked;  // and yet to come
    LocalNs asked_at = link::kLongAgo;
    bool has_delivered = false;  // on the last request
    int failures = 0;            // in a row
    LocalNs rests_until = link::kLongAgo;
    LocalNs shunned_until = link::kLongAgo;
  };

  int cost(Parts parts) const;
  void close_request(Source& source, LocalNs now);
  void tidy(bool is_urgent, LocalNs now);
  Parts unasked(const Lot& lot, LocalNs now) const;
  Parts draw(Parts parts, int most);
  void ask(DeviceId id, Source& source, Kind first, int& room, LocalNs now);

  const Assembly& assembly_;
  link::ParcelPort& port_;
  std::mt19937_64 random_;
  std::map<DeviceId, Source> sources_;
  double success_ = 1;  // the share of recent requests that brought something
};

}  // namespace canopy::bulletin
