// Keeps a device's shelf as new as its peers'. It tells one peer at a time what it has, and either of the two
// then asks for the parts that it lacks. A short item that is new goes on to a few peers at once. A network
// that has certified no signer pays nothing.
#pragma once

#include "bulletin/fetcher.h"
#include "bulletin/server.h"

namespace canopy::bulletin {

class Relay {
 public:
  Relay(Shelf& shelf, link::ParcelPort& port, std::uint64_t entropy);

  // Call after every poll of the link. `epoch` need only be roughly right. A device that `lacks_ephemerides`
  // has no use for grids, so it gives bulletins more of its link.
  void step(LocalNs now, Epoch epoch, bool lacks_ephemerides);

  // The parts that were forged or damaged by the member that sent them.
  std::uint64_t false_parts() const { return false_parts_; }

 private:
  void hear(const link::Parcel& parcel, LocalNs now);
  void note_result(DeviceId from, Assembly::Result result, LocalNs now);
  void pass_on_news(LocalNs now);
  void query(LocalNs now, double period_s);
  double share(LocalNs now, bool lacks_ephemerides) const;
  DeviceId next_partner();

  Shelf& shelf_;
  link::ParcelPort& port_;
  std::mt19937_64 random_;
  Assembly assembly_;
  Server server_;
  Fetcher fetcher_;
  std::vector<Label> known_;        // the shelf's items, at the last step
  std::optional<LocalNs> news_at_;  // when the relay started, or the shelf last took an item
  LocalNs queried_at_ = link::kLongAgo;
  std::vector<DeviceId> round_;  // the partners that have yet to have their turn
  std::uint64_t false_parts_ = 0;
};

}  // namespace canopy::bulletin
